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
const std::string kFirstSlots = "first-turns";
// Likewise, those whose last turn has not ended, or has left no time for another.
const std::string kLongSlots = "long-turns";

std::vector<std::string> namesIn(Repository& repository, const std::string& key, const Ledger::Value& value) {
  std::vector<std::string> names;
  tolerate(Fault::kDamaged, [&] { names = decode<decltype(names)>(repository.sealer().open(key, value.bytes)); });
  return names;
}

// Only an order is at stake, and a source's own turn tells of any trouble with the ledger.
void changeNames(Repository& repository, const std::string& key,
                 const std::function<void(std::vector<std::string>&)>& change) {
  constexpr Duration kPatience = 10s;
  try {
    within(kPatience, [&] {
      const Ledger::Value value = repository.ledger().get(key);
      const std::vector<std::string> before = namesIn(repository, key, value);
      std::vector<std::string> names = before;
      change(names);
      if (names != before) repository.ledger().swap(key, value.version, repository.sealer().seal(key, encode(names)));
    });
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): see above
  }
}

void orderSlots(Repository& repository, std::vector<const ConfiguredSource*>& sources) {
  changeNames(repository, kFirstSlots, [&](std::vector<std::string>& names) {
    // Their addresses are in the order of the file.
    std::ranges::sort(sources, {}, [&](const ConfiguredSource* source) {
      const auto found = std::ranges::find(names, source->name);
      return std::pair(found == names.end() ? -1 : found - names.begin(), source);
    });
    std::erase(names, sources.front()->name);
    names.push_back(sources.front()->name);
  });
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
  std::vector<std::string> took_long;
  changeNames(repository, kLongSlots, [&](const std::vector<std::string>& names) { took_long = names; });
  for (const ConfiguredSource* source : sources) {
    std::optional<SnapshotInfo> head;
    try {
      Workspace workspace = workspaceOf(repository);
      const std::optional<Run> run = findRun(workspace, backupRunName(source->name));
      if (!run || !run->live()) head = repository.head(source->name);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the source's own turn tells it
    }
    const bool is_quick =
        head && head->verdict != Verdict::kIncomplete && std::ranges::count(took_long, source->name) == 0;
    (is_quick ? quick : slow).push_back(source);
  }
  if (slow.size() > 1) orderSlots(repository, slow);
  quick.insert(quick.end(), slow.begin(), slow.end());
  return quick;
}

void timeSlot(Session& session, const Shift& shift, const ConfiguredSource& source, const std::function<void()>& turn) {
  if (!shift.is_ordered || shift.sources.size() < 2) return turn();
  const auto note = [&](const std::string& key, bool listed) {
    changeNames(session.repository(), key, [&](std::vector<std::string>& names) {
      std::erase(names, source.name);
      if (listed) names.push_back(source.name);
    });
  };
  // If it proves slow, it has had its first turn.
  if (!shift.stop_at.empty() && timeUntil(shift.stop_at) > lengthOfNight(shift.stop_at) / 2) note(kFirstSlots, true);
  // A little more than a run leaves that works until its closing.
  const Duration margin = shift.stop_at.empty() ? 0s : std::max<Duration>(timeUntil(shift.stop_at) / 8, 3s);
  note(kLongSlots, true);
  turn();
  if (shift.stop_at.empty() || timeUntil(shift.stop_at) > margin) note(kLongSlots, false);
}

}  // namespace sheaf
