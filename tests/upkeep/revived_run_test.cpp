// A ledger that is put back shows a run as live which has ended, and which a prune may have taken for dead.

#include "base/retry.h"
#include "engine/records.h"
#include "repository/config.h"
#include "upkeep/site.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

constexpr const char* kName = "backup-home";

class Reviving : public Site {
 public:
  explicit Reviving(const Bytes& parameters = {}) {
    createConfig(store, {.features = ownFeatures()});
    write(0, 3000);
    publish();
    openRun(workspace, kName, "backup", parameters);
    opened = findRun(workspace, kName).value();
    startRun(opened.id);
    write(1, 3000);
    staged = stage();
  }

  void show(Run::State state) {
    opened.state = state;
    prepareSwap(workspace, runKey(kName), ledger->get(runKey(kName)).version, opened)();
  }

  bool tryPublishing() {
    return tolerate(Fault::kDamaged, [&] { repository.publish(staged, {run}); });
  }

  Run opened;
  SnapshotInfo staged;
};

TEST(RevivedRun, IsWholeOrNotListedWhereverThePruneWas) {
  for (const bool is_full : {false, true}) {
    bool reached = true;
    for (int point = 0; reached && !HasFailure(); ++point) {
      SCOPED_TRACE(point);
      simulate(1, [&] {
        Reviving site;
        site.show(sheaf::Run::kAborted);
        int calls = 0;
        bool has_room = !is_full;
        reached = false;
        site.store.before = [&](std::string_view call, const std::string& key) {
          if (call == "put" && !has_room) fail(Fault::kNoSpace, "full");
          // Only a deletion makes room on a full store.
          has_room |= call == "remove" && key.starts_with("packs/");
          if (reached || !has_room || calls++ < point) return;
          if (is_full && call == "remove") return;
          reached = true;
          site.show(sheaf::Run::kDecided);
          site.tryPublishing();
          site.show(sheaf::Run::kClosed);
        };
        tolerate(Fault::kFailed, [&] { site.prune(); });
        site.expectAllRestore();
        if (reached) return;
        EXPECT_GT(point, 0);
        EXPECT_TRUE(listKeys(site.store, stored::kPacks.folder(site.run)).empty());
        EXPECT_TRUE(site.repository.fencedRuns().contains(site.run));
      });
    }
  }
}

TEST(RevivedRun, StopsAPruneThatHadNoRoomForItsFence) {
  simulate(1, [] {
    Reviving site;
    site.show(sheaf::Run::kAborted);
    int tries = 0;
    site.store.before = [&](std::string_view call, const std::string& key) {
      if (call != "put") return;
      // The first two are for the plan, without and with the reserve.
      if (key.starts_with("abandoned/") && ++tries == 3) site.show(sheaf::Run::kOpen);
      fail(Fault::kNoSpace, "full");
    };
    EXPECT_EQ(errorOf([&] { site.prune(); }).fault(), Fault::kFailed);
    site.store.before = [](auto, auto&) {};
    EXPECT_TRUE(site.tryPublishing());
    site.expectAllRestore();
  });
}

TEST(RevivedRun, ThatIsFencedIsEndedByTheNextCommand) {
  for (const sheaf::Run::State state : {sheaf::Run::kOpen, sheaf::Run::kDecided}) {
    simulate(1, [&] {
      Reviving site;
      site.show(sheaf::Run::kAborted);
      site.prune();
      site.show(state);
      admit(site.repository, "home");
      EXPECT_FALSE(findRun(site.workspace, kName)->live());
      EXPECT_EQ(site.repository.snapshots().size(), 1);
    });
  }
}

TEST(RevivedRun, ThatIsDecidedIsEndedOnceItHadASuccessor) {
  simulate(1, [] {
    const Bytes parameters(100000, 'x');
    Reviving site(parameters);
    site.tryPublishing();
    site.show(sheaf::Run::kDecided);
    admit(site.repository, "home");
    EXPECT_TRUE(findRun(site.workspace, kName)->live());
    site.show(sheaf::Run::kClosed);
    openRun(site.workspace, kName, "backup", parameters);
    site.show(sheaf::Run::kDecided);
    admit(site.repository, "home");
    EXPECT_FALSE(findRun(site.workspace, kName)->live());
    site.prune();
    EXPECT_EQ(site.repository.snapshots().size(), 2);
    site.expectAllRestore();
  });
}

}  // namespace
}  // namespace sheaf
