#include "runner/slots.h"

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

void rotate(Repository& repository, std::vector<std::string>& sources) {
  changeNames(repository, kFirstSlots, [&](std::vector<std::string>& names) {
    std::multimap<ptrdiff_t, std::string> by_last_turn;
    for (const std::string& source : sources) {
      const auto found = std::ranges::find(names, source);
      by_last_turn.emplace(found == names.end() ? -1 : found - names.begin(), source);
    }
    std::ranges::transform(by_last_turn, sources.begin(), [](const auto& each) { return each.second; });
    std::erase(names, sources.front());
    names.push_back(sources.front());
  });
}

}  // namespace

std::vector<std::string> orderSlots(Repository& repository, const std::vector<std::string>& sources) {
  std::vector<std::string> quick;
  std::vector<std::string> slow;
  std::vector<std::string> took_long;
  changeNames(repository, kLongSlots, [&](const std::vector<std::string>& names) { took_long = names; });
  for (const std::string& source : sources) {
    std::optional<SnapshotInfo> head;
    try {
      Workspace workspace = workspaceOf(repository);
      const std::optional<Run> run = findRun(workspace, backupRunName(source));
      if (!run || !run->live()) head = repository.head(source);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the source's own turn tells it
    }
    const bool is_quick = head && head->verdict != Verdict::kIncomplete && std::ranges::count(took_long, source) == 0;
    (is_quick ? quick : slow).push_back(source);
  }
  if (slow.size() > 1) rotate(repository, slow);
  quick.insert(quick.end(), slow.begin(), slow.end());
  return quick;
}

void takeTimedSlot(Repository& repository, const std::string& source, const std::string& stop_at,
                   const std::function<void()>& turn) {
  const auto note = [&](const std::string& key, bool listed) {
    changeNames(repository, key, [&](std::vector<std::string>& names) {
      std::erase(names, source);
      if (listed) names.push_back(source);
    });
  };
  // If it proves slow, it has had its first turn.
  if (!stop_at.empty() && timeUntil(stop_at) > lengthOfNight(stop_at) / 2) note(kFirstSlots, true);
  // A little more than a run leaves that works until its closing.
  const Duration margin = stop_at.empty() ? 0s : std::max<Duration>(timeUntil(stop_at) / 8, 3s);
  note(kLongSlots, true);
  turn();
  if (stop_at.empty() || timeUntil(stop_at) > margin) note(kLongSlots, false);
}

}  // namespace sheaf
