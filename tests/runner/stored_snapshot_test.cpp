#include "backup/fixture.h"
#include "runner/backup_run.h"

namespace sheaf {
namespace {

TEST(StoredSnapshot, TellsWhyItWasARescanThoughItsRunWasNotClosed) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem&) {
    backUp(site);
    const SnapshotInfo info = backUp(site).info;
    RunReport report;
    report.run.id = info.id;
    reportStoredSnapshot(site.repository, site.parameters, report);
    ASSERT_EQ(report.run.state, Run::kClosed);
    EXPECT_EQ(decode<BackupState>(report.run.result).rescan_reason, "the source has no change log");
  });
}

}  // namespace
}  // namespace sheaf
