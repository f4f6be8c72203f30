// A lead dies after the ledger has got its snapshot, and before the store lists it. Readers find it all the same.

#include "base/retry.h"
#include "repository/holds.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

void holdBeforeTheEntry(const std::function<void(Site&, const SnapshotInfo&)>& carry_on) {
  simulate(1, [&] {
    Site site;
    site.write(0, 3000);
    const SnapshotInfo info = site.stage();
    site.store.before = [](std::string_view call, const std::string& key) {
      if (call == "put" && key.find("snapshots/home/") != std::string::npos) fail(Fault::kFailed, "the lead has died");
    };
    EXPECT_FALSE(tolerate(Fault::kFailed, [&] { site.repository.publish(info, {info.id}); }));
    site.store.before = [](std::string_view, const std::string&) {};

    holdForRun(site.repository, site.repository.findSnapshot("latest"), "restore-x", "being restored");
    carry_on(site, info);
    releaseForRun(site.repository, "restore-x");
    site.startRun(randomName());
    site.write(1, 3000);
    site.publish();
    const std::vector<Listed> listing = site.repository.listing();
    ASSERT_EQ(listing.size(), 2);
    EXPECT_EQ(listing.front().id, info.id);
  });
}

TEST(HeldHead, TheNextLeadListsIt) {
  holdBeforeTheEntry([](Site& site, const SnapshotInfo& info) { site.repository.publish(info, {info.id}); });
}

TEST(HeldHead, ARebuildOrAnAbortListsIt) {
  holdBeforeTheEntry([](Site& site, const SnapshotInfo& /*info*/) {
    site.repository.relist(site.repository.listingUpTo(site.repository.heads()));
  });
}

}  // namespace
}  // namespace sheaf
