#include "upkeep/lock/lock.h"

#include <absl/cleanup/cleanup.h>

#include <filesystem>

#include "cli/arguments/criteria.h"
#include "cli/output/output.h"
#include "cli/upkeep_run.h"
#include "repository/config.h"
#include "store/approach.h"

namespace sheaf {
namespace {

constexpr int64_t kYearSeconds = 366 * 24h / 1s;

struct Options {
  std::string period;
  std::string folder = "/var/lib/sheaf";
  std::vector<std::string> forgotten;
  bool force = false;
};

// The first inventory unlocks the repository, since the one before may have only the key of an earlier password.
std::optional<InventoryCheck> checkInventory(Session& session, std::optional<RepositoryAccess>& access,
                                             const std::string& path) {
  approachTo(session.location).inventory = std::filesystem::absolute(path);
  const absl::Cleanup reset = [&] { approachTo(session.location).inventory.clear(); };
  if (!access) {
    const std::optional<Config> config = readConfig(*openStore(session.location));
    if (config && config->encrypted && session.givenPassword().empty()) return std::nullopt;
    access = unlockRepository(session.location, [&] { return session.givenPassword(); });
    access->ledger.clear();
  }
  OtherRepository caller(session, *access);
  ScratchRun scratch(caller, {}, isSmallRepository(caller.repository()));
  const RunReport report = scratch.drive({"check-inventory", kCheckKind, encode(CheckParameters{.location = path})});
  if (report.exit != Exit::kComplete)
    fail(caller.stop_requested ? Fault::kUnavailable : Fault::kFailed, "the check has not ended: {}", report.failure);
  CheckFindings findings(caller.repository(), scratch.cache(), report.run.result);
  return judgeInventory(caller.repository(), findings, report.run.counters);
}

void print(const Session& session, const LockReport& report) {
  for (const StoredVersion& version : report.overwrites)
    warn(fmt::format("{} has been {}, by version {}", version.key, version.removes ? "deleted" : "overwritten",
                     sheaf::quoted(version.id)));
  if (report.overwritten > 0) {
    warn(
        fmt::format("{} objects have changed since they were locked, which Sheaf never does. All of the last inventory "
                    "stays locked. Restore with --inventory, from one that is older than the attack",
                    report.overwritten));
  }
  for (const std::string& source : report.removed) {
    warn(fmt::format(
        "the newest snapshot of {0} has gone, which no policy does. All of the last inventory stays locked. "
        "If you have forgotten it yourself, run this once with --forgotten {0}",
        source));
  }
  for (const std::string& folder : report.emptied) {
    warn(
        fmt::format("nothing is left under {}, which a restore needs. All of the last inventory stays locked", folder));
  }
  for (const std::string& loss : report.losses) warn(loss);
  if (!report.losses.empty()) {
    warn(
        "objects have gone since the last inventory, and the repository does not pass a check without them. All of "
        "that inventory stays locked. Restore with --inventory, from one that is older than the loss");
  }
  if (report.old_problems > 0) {
    warn(fmt::format("the inventory has {} problems that the last one had too. `sheaf check` names them",
                     report.old_problems));
  }
  if (report.is_unverified) {
    warn(
        "the inventory is unverified: objects have gone since the last one, and only with the password can `lock` "
        "check that no snapshot needs them");
  }
  for (const auto& [key, reason] : report.failures) warn(fmt::format("{} could not be locked: {}", key, reason));
  if (report.failed > 0) {
    warn(
        fmt::format("{} objects could not be locked, and all others were. `sheaf check` with --inventory tells whether "
                    "a snapshot lacks one",
                    report.failed));
  }
  const std::string until = formatTime({report.heading.first_expiry});
  if (session.json) {
    Json line = {{"type", "summary"},
                 {"verdict", report.isSound() ? "complete" : "partial"},
                 {"objects", report.heading.objects},
                 {"bytes", report.bytes},
                 {"locked", report.locked},
                 {"gone", report.gone},
                 {"overwritten", report.overwritten},
                 {"failed", report.failed},
                 {"removed_sources", report.removed},
                 {"emptied_folders", report.emptied},
                 {"losses", report.losses},
                 {"old_problems", report.old_problems},
                 {"unverified", report.is_unverified}};
    if (!report.inventory.empty()) {
      line.update({{"until", until}, {"sha256", report.sha256}});
      setBytes(line, "inventory", report.inventory);
    }
    return printJson(line);
  }
  if (report.inventory.empty()) return fmt::print("There is no snapshot yet, so nothing was locked.\n");
  fmt::print("{} objects with {} are locked until {} or later. {} locks were set or renewed.\n", report.heading.objects,
             formatBytes(report.bytes), until, report.locked);
  if (report.gone > 0)
    fmt::print("{} objects have been deleted since the last inventory, and their locks will run out.\n", report.gone);
  fmt::print("Inventory: {}\nSHA-256: {}\n", sheaf::quoted(report.inventory), report.sha256);
}

Exit lock(Session& session, const Options& options) {
  const auto seconds = static_cast<int64_t>(parsePeriod("--for", options.period));
  if (seconds == 0) fail(Fault::kUsage, "--for 0 would lock nothing");
  if (seconds > kYearSeconds && !options.force)
    fail(Fault::kUsage, "nobody can shorten a lock, so one of over a year takes --force");
  const VersionedStore bucket = openVersionedStore(session.requireLocation());
  LockOptions chosen{seconds, options.folder, options.forgotten};
  std::optional<RepositoryAccess> access;
  chosen.check = [&](const std::string& path) { return checkInventory(session, access, path); };
  const LockReport report = lockRepository(*bucket.store, *bucket.versions, chosen);
  print(session, report);
  return report.isSound() ? Exit::kComplete : Exit::kPartial;
}

const Command kCommand(
    "lock", "Keep a bucket's objects from deletion, and list them in an inventory", [](CLI::App& app) -> Action {
      auto options = std::make_shared<Options>();
      app.add_option("--for", options->period, "For at least so long from now, such as 30d, and at most a third longer")
          ->type_name("PERIOD")
          ->required();
      app.add_option("--inventories", options->folder, "The folder that keeps the inventories")
          ->type_name("DIR")
          ->capture_default_str();
      app.add_option("--forgotten", options->forgotten, "Accept that this source's newest snapshot has gone")
          ->type_name("SOURCE")
          ->allow_extra_args(false);
      app.add_flag("--force", options->force, "Accept a period of over a year");
      return [options](Session& session) { return lock(session, *options); };
    });

}  // namespace
}  // namespace sheaf
