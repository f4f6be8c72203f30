// A ledger that is put back shows a run as live which has ended, and which a prune may have taken for dead.

#include "backup/program.h"
#include "backup/run/state.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "engine/records.h"
#include "repository/config.h"
#include "store/forwarding.h"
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

  // As a lead does that has only the run's record.
  bool tryPublishing() {
    Services services{run, repository.sealer(), scratch_cache};
    const auto backup = openBackup(repository, encode(BackupParameters{.name = "home"}), services);
    return tolerate(Fault::kDamaged, [&] { backup->conclude({.state = encode(BackupState{.result = staged})}); });
  }

  Run opened;
  SnapshotInfo staged;
};

// The keys of one request go in no particular order.
class RemovingBackwards final : public ForwardingStore {
 public:
  using ForwardingStore::ForwardingStore;
  void remove(const std::vector<std::string>& keys) override { inner_.remove({keys.rbegin(), keys.rend()}); }
};

TEST(RevivedRun, IsWholeOrNotListedWhereverAPruneOnAFullStoreWasKilled) {
  const WarningListener quiet([](const std::string&) {});
  bool was_killed = true;
  for (int point = 0; was_killed && !HasFailure(); ++point) {
    SCOPED_TRACE(point);
    simulate(1, [&] {
      Reviving site;
      site.show(sheaf::Run::kAborted);
      site.store.before = [calls = 0, point](std::string_view call, const std::string&) mutable {
        if (calls++ >= point) fail(Fault::kExpired, "killed");
        if (call == "put") fail(Fault::kNoSpace, "full");
      };
      RemovingBackwards store(site.store);
      Repository repository(store, *site.ledger, testKey());
      Services services{randomName(), repository.sealer(), site.scratch_cache};
      was_killed = !tolerate(Fault::kExpired, [&] {
        runLocally(*makePrune(repository, encode(PruneParameters{}), services), {}, services, *site.scratch);
      });
      site.store.before = [](auto, auto&) {};
      EXPECT_TRUE(was_killed || listKeys(site.store, stored::kPacks.folder(site.run)).empty());
      site.show(sheaf::Run::kDecided);
      const bool has_published = site.tryPublishing();
      EXPECT_TRUE(has_published || point > 0);
      EXPECT_NO_THROW(site.expectAllRestore());
      admit(site.repository, "home");
      EXPECT_EQ(findRun(site.workspace, kName)->live(), has_published);
    });
  }
}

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

TEST(RevivedRun, IsWholeOrNotListedWhereverSomebodyElseHasMadeRoom) {
  const WarningListener quiet([](const std::string&) {});
  std::set<bool> outcomes;
  for (int point = 0, calls = 0; calls >= point && !HasFailure(); ++point) {
    SCOPED_TRACE(point);
    simulate(1, [&] {
      Reviving site;
      site.show(sheaf::Run::kAborted);
      calls = 0;
      site.store.before = [&](std::string_view call, const std::string&) {
        if (++calls <= point && call == "put") fail(Fault::kNoSpace, "full");
        if (calls != point + 1) return;
        site.show(sheaf::Run::kDecided);
        outcomes.insert(site.tryPublishing());
        site.show(sheaf::Run::kClosed);
      };
      tolerate(Fault::kFailed, [&] { site.prune(); });
      site.store.before = [](auto, auto&) {};
      EXPECT_NO_THROW(site.expectAllRestore());
    });
  }
  EXPECT_EQ(outcomes.size(), 2);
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
