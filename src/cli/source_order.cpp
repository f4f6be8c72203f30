#include "cli/source_order.h"

#include <algorithm>
#include <map>

#include "base/retry.h"
#include "runner/backup_run.h"
#include "runner/stopping.h"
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

std::string stopAtOf(const Session& session, const Configuration& configuration, const ConfiguredSource& source) {
  if (session.typed_options.contains("stop-at")) return session.typed_options.at("stop-at").front();
  const std::string own = Configuration{source.settings}.value("backup", "stop-at");
  return own.empty() ? configuration.value("backup", "stop-at") : own;
}

}  // namespace

bool Shift::hasTime() const { return stop_at.empty() || timeUntil(stop_at) > 0s; }

Shift overtimeAfter(const Shift& last) {
  return {last.stop_at.empty() ? "" : fmt::format("{}s", (lengthOfNight(last.stop_at) + kOvertime) / 1s)};
}

std::vector<Shift> shiftsOf(const Session& session, const Configuration& configuration,
                            const std::vector<const ConfiguredSource*>& sources) {
  std::map<Duration, Shift> by_end;
  for (const ConfiguredSource* source : sources) {
    const std::string stop_at = stopAtOf(session, configuration, *source);
    Shift& shift = by_end[stop_at.empty() ? Duration::max() : lengthOfNight(stop_at)];
    shift.stop_at = stop_at;
    shift.sources.push_back(source);
  }
  std::vector<Shift> shifts;
  shifts.reserve(by_end.size());
  for (auto& [end, shift] : by_end) shifts.push_back(std::move(shift));
  return shifts;
}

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
