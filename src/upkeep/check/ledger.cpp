#include "upkeep/check/ledger.h"

#include "store/approach.h"
#include "store/listing_lag.h"
#include "store/paths.h"
#include "upkeep/copy/copy.h"
#include "upkeep/extract/extract.h"
#include "upkeep/scratch.h"

namespace sheaf::check {
namespace {

class LedgerCheck {
 public:
  LedgerCheck(Repository& repository, const std::function<void(const Problem&)>& visit)
      : repository_(repository), store_(repository.store()), visit_(visit) {}

  LedgerRuns run() {
    checkAll();
    return runs_;
  }

 private:
  void problem(std::string_view what, std::string_view remedy) { visit_({fmt::format("{}; {}", what, remedy)}); }
  void warning(std::string_view what, std::string_view remedy) {
    visit_({.message = fmt::format("{}; {}", what, remedy), .harmless = true});
  }

  // Snapshots are whole without the ledger, so one that is lost, stale or out of reach is only a warning.
  // One on a bad medium is damage, and so is whatever the store lacks.
  void checkAll(bool is_repeat = false) {
    if (isReadThroughInventory(repository_.access().location)) return;
    std::vector<SnapshotInfo> heads;
    bool is_sound = false;
    try {
      repository_.ledger().list("");
      bool sound = checkLedgerFolder("heads/", "`sheaf rebuild-ledger` mends it");
      sound &= checkLedgerFolder("runs/", "`sheaf rebuild-ledger` mends it, and gives the run up");
      checkLedgerFolder("limits/", "the next backup replaces it");
      for (const char* folder : {"leads/", "shards/"}) checkLedgerFolder(folder, "`sheaf abort` gives the run up");
      if (!sound) return;
      is_sound = true;
      Workspace workspace = workspaceOf(repository_);
      heads = repository_.heads();
      for (const Run& run : listRuns(workspace)) {
        if (run.live()) runs_.live.insert(run.id);
        runs_.copy_publishes |= (run.kind == kCopyKind || run.kind == kExtractKind) && run.state == Run::kDecided;
      }
      runs_.are_known = true;
    } catch (const Error& error) {
      const auto* of_file = dynamic_cast<const FileError*>(&error);
      if (of_file != nullptr && isBadMedium(*of_file)) return problem(error.what(), "until then backups may fail");
      // The heads are held against a listing, whose failure is not the ledger's.
      readListing(repository_);
      if (!is_repeat && is_sound) return checkAll(/*is_repeat=*/true);
      return warning(error.what(), "until then no backup can run, and the loss of a newest snapshot would not show");
    }
    checkListed(heads);
  }

  // A run ends only after it has listed its snapshot. Those of a copy or an extract have other ids than its run.
  void checkListed(const std::vector<SnapshotInfo>& heads) {
    std::vector<Listed> unlisted;
    const auto look = [&] {
      unlisted = repository_.listingUpTo(heads);
      std::erase_if(unlisted, [&](const Listed& listed) {
        return !listed.unlisted || listed.unlisted->removed || runs_.live.contains(listed.id) || runs_.copy_publishes;
      });
      return unlisted.empty();
    };
    try {
      awaitListed(store_, "every snapshot", look);
    } catch (const Error& error) {
      if (error.fault() != Fault::kFailed) throw;
      return visit_({error.what()});
    }
    for (const Listed& listed : unlisted) {
      problem(fmt::format("snapshot {} is missing from the store's list, and only the ledger knows it", listed.id),
              "`sheaf rebuild-ledger` lists it again");
    }
  }

  bool checkLedgerFolder(const std::string& folder, std::string_view remedy) {
    bool sound = true;
    for (const auto& [key, value] : repository_.ledger().list(folder)) {
      const auto damage = damageIn([&] { repository_.sealer().open(key, value.bytes); });
      if (damage) problem(fmt::format("{} in the ledger: {}", key, *damage), remedy);
      sound &= !damage;
    }
    return sound;
  }

  Repository& repository_;
  Store& store_;
  const std::function<void(const Problem&)>& visit_;
  LedgerRuns runs_;
};

}  // namespace

LedgerRuns checkLedger(Repository& repository, const std::function<void(const Problem&)>& visit) {
  return LedgerCheck(repository, visit).run();
}

}  // namespace sheaf::check
