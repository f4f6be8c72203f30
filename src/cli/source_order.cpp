#include "cli/source_order.h"

#include <algorithm>

#include "base/retry.h"
#include "runner/backup_run.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

// In the ledger: the names of the sources that have gone first, the last one last.
const std::string kFirstTurns = "first-turns";

void takeTurns(Repository& repository, std::vector<const ConfiguredSource*>& sources) {
  const Ledger::Value value = repository.ledger().get(kFirstTurns);
  std::vector<std::string> names;
  tolerate(Fault::kDamaged,
           [&] { names = decode<decltype(names)>(repository.sealer().open(kFirstTurns, value.bytes)); });
  // Their addresses are in the order of the file.
  std::ranges::sort(sources, {}, [&](const ConfiguredSource* source) {
    const auto found = std::ranges::find(names, source->name);
    return std::pair(found == names.end() ? -1 : found - names.begin(), source);
  });
  std::erase(names, sources.front()->name);
  names.push_back(sources.front()->name);
  repository.ledger().swap(kFirstTurns, value.version, repository.sealer().seal(kFirstTurns, encode(names)));
}

}  // namespace

std::vector<const ConfiguredSource*> quickOnesFirst(Session& session,
                                                    const std::vector<const ConfiguredSource*>& sources) {
  std::vector<const ConfiguredSource*> quick;
  std::vector<const ConfiguredSource*> slow;
  Repository& repository = session.repository();
  for (const ConfiguredSource* source : sources) {
    std::optional<SnapshotInfo> head;
    try {
      Workspace workspace = workspaceOf(repository);
      const std::optional<Run> run = findRun(workspace, backupRunName(source->name));
      if (!run || !run->live()) head = repository.head(source->name);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the source's own turn tells it
    }
    (head && head->verdict != Verdict::kIncomplete ? quick : slow).push_back(source);
  }
  try {
    if (slow.size() > 1) takeTurns(repository, slow);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): likewise
  }
  quick.insert(quick.end(), slow.begin(), slow.end());
  return quick;
}

}  // namespace sheaf
