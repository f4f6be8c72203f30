// A night with a deadline sets aside the small files that an earlier night left unread, and comes back to them.

#include "backup/night.h"

namespace sheaf {
namespace {

bool isUnread(const SnapshotRows& rows, const std::vector<Bytes>& path) {
  return rows.at(path) && !rows.contents.contains(rows.at(path));
}

TEST(SetAside, ANameIsLookedAtThoughItsOutstandingFileTurnsUpElsewhere) {
  for (const Trust::Ids ids : {Trust::Ids::kStable, Trust::Ids::kOpenable}) {
    int outstanding = 0;
    for (uint64_t calls = 0; calls < 30; ++calls) {
      onSite(calls, {.logged = false, .page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& fs) {
        const ObjectId logs = makeFiles(fs, {kRoot, "logs"}, 1);
        const ObjectId rotated = fs.at({logs, "0"});
        // Where listings tell ids, a file can get its name and stay unread.
        if (!isUnread({site.repository, Night(site, {.begin = calls}).run([] {})}, {"logs", "0"})) return;
        ++outstanding;
        mount(site, ids);
        fs.rename({logs, "0"}, {logs, "1"});
        const ObjectId fresh = fs.make({logs, "0"}, FileType::kRegular);
        sleepFor(24h);
        site.parameters.excludes = {"other rules"};  // so that a new look begins
        const SnapshotInfo info = Night(site, {.begin = 100'000}).run([] {});
        const SnapshotRows rows(site.repository, info);
        EXPECT_EQ(info.verdict, Verdict::kComplete);
        EXPECT_EQ(std::pair(rows.at({"logs", "0"}), rows.at({"logs", "1"})), std::pair(fresh, rotated));
        EXPECT_EQ(info.files, 2);
      });
    }
    EXPECT_GT(outstanding, 0);
  }
}

}  // namespace
}  // namespace sheaf
