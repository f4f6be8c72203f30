// An entry is listed as closed just until a night has read its true rights.

#include <sys/stat.h>

#include "backup/night.h"
#include "model/posix_acl.h"

namespace sheaf {
namespace {

using testing::Contains;
using testing::Field;
using testing::IsEmpty;

// In the second of two nights, the project goes into a private home late, and changes there.
void closeByALateMove(MemorySite& site, ObjectId project, const std::function<void()>& change) {
  MemoryFilesystem& filesystem = site.filesystem;
  const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 0);
  filesystem.chmod(home, 0700);
  backUp(site);
  filesystem.chgrp(project);
  change();
  site.before_stage = [&, done = false](const Stage& stage) mutable {
    if (stage.name != "refreshing" || std::exchange(done, true)) return;
    filesystem.rename({kRoot, "project"}, {home, "project"});
    change();
  };
  EXPECT_THAT(reasons(site, backUp(site)), Contains(Note::kClosed));
  site.before_stage = [](const Stage&) {};
}

void expectTrueRightsUnlisted(MemorySite& site, ObjectId id) {
  for (int night = 0; night < 2; ++night) {
    const SnapshotRows rows(site.repository, site.backUp().info);
    EXPECT_EQ(rows.records.at(id).attributes, site.filesystem.find(id)->attributes);
    EXPECT_THAT(rows.notes, IsEmpty());
  }
}

TEST(ClosedOnce, AFileThatLostOnlyItsAcl) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId project = makeFiles(filesystem, {kRoot, "project"}, 1);
    const ObjectId file = filesystem.at({project, "0"});
    const Bytes acl = encodeAcl({{ACL_USER_OBJ, 6}, {ACL_USER, 4, 1000}, {ACL_GROUP_OBJ}, {ACL_MASK}, {ACL_OTHER}});
    filesystem.setXattrs(file, {{"system.posix_acl_access", acl}});
    filesystem.chmod(file, 0600);
    closeByALateMove(site, project, [&] { filesystem.write(file); });
    expectTrueRightsUnlisted(site, file);
  });
}

// Lustre and simfs count ctimes in whole seconds.
TEST(ClosedOnce, AFileThatItsOwnerClosesWithinTheSameTick) {
  for (const bool all_recent : {false, true}) {
    onSite(1, {.all_recent = all_recent}, [](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId project = makeFiles(filesystem, {kRoot, "project"}, 1);
      const ObjectId file = filesystem.at({project, "0"});
      closeByALateMove(site, project, [&] { filesystem.write(file); });
      const_cast<Attributes&>(filesystem.find(file)->attributes).mode &= S_IRWXU;
      expectTrueRightsUnlisted(site, file);
    });
  }
}

TEST(ClosedOnce, ACopyStaysListedUnderTheFileThatInheritsIt) {
  onSite(1, {}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId project = makeFiles(filesystem, {kRoot, "project"}, 1);
    closeByALateMove(site, project, [&] { filesystem.write(filesystem.at({project, "0"})); });
    const ObjectId heir = filesystem.make({project, "draft"}, FileType::kRegular);
    filesystem.rename({project, "draft"}, {project, "0"});
    filesystem.failing = [&](ObjectId id) { return id == heir; };
    for (int night = 0; night < 2; ++night) {
      const SnapshotRows rows(site.repository, site.backUp().info);
      EXPECT_EQ(rows.records.at(heir).attributes.mode & 077, 0);
      EXPECT_THAT(rows.notes, Contains(testing::AllOf(Field(&Note::reason, Note::kClosed), Field(&Note::id, heir))));
    }
    filesystem.failing = [](ObjectId) { return false; };
    expectTrueRightsUnlisted(site, heir);
  });
}

}  // namespace
}  // namespace sheaf
