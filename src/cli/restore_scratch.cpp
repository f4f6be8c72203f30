#include "cli/restore_scratch.h"

#include <unistd.h>

#include <filesystem>

#include "base/location.h"
#include "base/retry.h"
#include "cli/output/output.h"
#include "runner/own_directories.h"
#include "runner/runner.h"

namespace sheaf {
namespace {

// Empty if there is no place for it.
std::string defaultScratchIfAny(Session& session) {
  std::string scratch;
  tolerate(Fault::kUsage, [&] { scratch = defaultScratch(session); });
  return scratch;
}

}  // namespace

EarlierRun findEarlierRun(Session& session, const RunnerOptions& options, const std::string& name) {
  RunnerOptions looking = options;
  if (looking.scratch.empty()) {
    looking.scratch = defaultScratchIfAny(session);
    if (looking.scratch.empty() || ::access((looking.scratch + "/ledger").c_str(), W_OK) != 0) return {};
  }
  Runner runner(session, looking);
  const std::optional<Run> run = findRun(runner.workspace(), name);
  EarlierRun earlier{run && run->live(), run && run->state == Run::kAborted};
  for (const Run& other : listRuns(runner.workspace())) {
    if (other.kind != kRestoreKind || other.name == name || !other.live() || !other.legible()) continue;
    tolerate(Fault::kNotFound, [&] {
      earlier.others.push_back(decode<RestoreParameters>(loadParameters(runner.workspace(), other)).target.location);
    });
  }
  if (earlier.open && run->legible()) {
    // Opening it tells what is wrong with one that has lost them.
    tolerate(Fault::kNotFound, [&] {
      earlier.parameters = decode<RestoreParameters>(withParameters(runner.workspace(), *run).parameters);
    });
  }
  return earlier;
}

std::vector<Bytes> sparedPaths(Session& session, const RunnerOptions& options, const std::string& target) {
  // The cache serves other repositories too. A scratch that the user has named may hold other things.
  std::vector<std::string> scratch{std::filesystem::path(defaultScratchIfAny(session)).parent_path()};
  if (!options.scratch.empty() && parseLocation(options.scratch).isPath()) {
    scratch.push_back(options.scratch + "/ledger");
    for (const ObjectKind& kind : stored::kAll) {
      if (kind.by_run) scratch.push_back(options.scratch + '/' + kind.folder());
    }
  }
  std::vector<Bytes> spared;
  const auto spare = [&](const std::vector<std::string>& places, const char* whose) {
    for (Bytes& path : ownDirectoriesIn(target, places)) {
      if (path.empty()) fail(Fault::kUsage, "the target {} is part of {}", sheaf::quoted(target), whose);
      spared.push_back(std::move(path));
    }
  };
  spare({session.access().location, session.access().ledger}, "the repository");
  spare(scratch, "Sheaf's cache, or of the --scratch");
  return spared;
}

}  // namespace sheaf
