#include "runner/restore_scratch.h"

#include <unistd.h>

#include <filesystem>

#include "base/location.h"
#include "base/retry.h"
#include "runner/own_directories.h"
#include "runner/runner.h"

namespace sheaf {
namespace {

// Empty if there is no place for it.
std::string defaultScratchIfAny(Caller& caller) {
  std::string scratch;
  tolerate(Fault::kUsage, [&] { scratch = defaultScratch(caller); });
  return scratch;
}

}  // namespace

std::string cacheFolder(Caller& caller) { return std::filesystem::path(defaultScratchIfAny(caller)).parent_path(); }

EarlierRun lookIntoScratch(Caller& caller, RunnerOptions options, const std::string& name, bool dry_run) {
  std::string& scratch = options.scratch;
  const bool may_make = !scratch.empty() && (!dry_run || !parseLocation(scratch).isPath());
  if (scratch.empty()) scratch = defaultScratchIfAny(caller);
  if (!may_make && (scratch.empty() || ::access((scratch + "/ledger").c_str(), W_OK) != 0)) return {};
  return findEarlierRun(Runner(caller, std::move(options)).workspace(), name);
}

std::vector<Bytes> sparedPaths(Caller& caller, const RunnerOptions& options, const std::string& target) {
  // The cache serves other repositories too. A scratch that the user has named may hold other things.
  std::vector<std::string> scratch{cacheFolder(caller)};
  if (!options.scratch.empty() && parseLocation(options.scratch).isPath()) {
    scratch.push_back(options.scratch + "/ledger");
    for (const ObjectKind& kind : stored::kAll) {
      if (kind.by_run) scratch.push_back(options.scratch + '/' + kind.folder());
    }
  }
  std::vector<Bytes> spared;
  const auto spare = [&](const std::vector<std::string>& places, const char* whose) {
    for (Bytes& path : ownDirectoriesIn(target, places)) {
      if (path.empty()) fail(Fault::kUsage, "the target {} is part of {}", target, whose);
      spared.push_back(std::move(path));
    }
  };
  spare({caller.access().location, caller.access().ledger}, "the repository");
  spare(scratch, "Sheaf's cache, or of the --scratch");
  return spared;
}

}  // namespace sheaf
