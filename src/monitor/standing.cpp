#include "monitor/standing.h"

#include "base/codec.h"
#include "base/retry.h"
#include "repository/asides.h"
#include "repository/places.h"

namespace sheaf {
namespace {

const std::string kFailures = "failures/";
constexpr size_t kLongestMessage = 2000;
constexpr Duration kPatienceWithStore = 1s;

// The id of the source's newest snapshot at that time, if any; the time; and the message, or its key
// (repository/asides.h).
using FailureRecord = std::pair<std::string, std::pair<Time, std::string>>;

std::string idOf(const std::optional<SnapshotInfo>& head) { return head ? head->id : ""; }

// The failure counts, whatever becomes of its message.
std::string unlessStoreFails(const std::function<std::string()>& call) try {
  std::string text;
  if (within(kPatienceWithStore, [&] { text = call(); })) return text;
  return "see the backup's log, since the store was too slow for its message";
} catch (const Error& error) {
  return fmt::format("see the backup's log, since the store has not kept its message: {}", error.what());
}

}  // namespace

void noteFailedBackup(Repository& repository, const std::string& source, bool is_expected, const std::string& message) {
  const std::optional<SnapshotInfo> head = repository.newest(source);
  if (!head && !is_expected) return;
  repository.requireOwnLedger();
  refuseIfCopy(repository);
  const std::string key = kFailures + source;
  Ledger& ledger = repository.ledger();
  std::string text = message.substr(0, kLongestMessage);
  if (ledger.keepsOldValues()) text = unlessStoreFails([&] { return putAside(repository, source, text); });
  const FailureRecord record{idOf(head), {wallClock(), text}};
  ledger.swap(key, ledger.get(key).version, repository.sealer().seal(key, encode(record)));
}

void eraseMessageOfFailure(Repository& repository, const std::string& source) {
  const std::string key = kFailures + source;
  const auto stored = repository.ledger().get(key);
  if (stored.bytes.empty()) return;
  FailureRecord record;
  tolerate(Fault::kDamaged, [&] { record = decode<FailureRecord>(repository.sealer().open(key, stored.bytes)); });
  record.second.second = "an erasure has removed the message";
  repository.ledger().swap(key, stored.version, repository.sealer().seal(key, encode(record)));
}

std::vector<std::string> unsavedSources(const ExpectedSources& expected, const std::vector<SnapshotInfo>& newest) {
  std::vector<std::string> names;
  for (const auto& source : expected) {
    const auto is_its = [&](const SnapshotInfo& info) {
      return info.source == source.first || info.location == source.second;
    };
    if (std::ranges::none_of(newest, is_its)) names.push_back(source.first);
  }
  return names;
}

bool isScheduled(const ExpectedSources& expected, const SnapshotInfo& newest) {
  return expected.empty() || unsavedSources(expected, {newest}).size() < expected.size();
}

std::vector<SourceStanding> sourceStandings(Repository& repository, const ExpectedSources& expected) {
  std::vector<SnapshotInfo> heads = repository.newestFor(repository.heads());
  std::erase_if(heads, [](const SnapshotInfo& head) { return head.removed || !head.extract_of.empty(); });
  std::map<std::string, SourceStanding> by_name;
  for (const std::string& name : unsavedSources(expected, heads)) by_name[name] = {name};
  for (const SnapshotInfo& head : heads) by_name[head.source] = {head.source, head};
  for (const auto& entry : repository.ledger().list(kFailures)) {
    const auto standing = by_name.find(entry.first.substr(kFailures.size()));
    if (standing == by_name.end()) continue;
    tolerate(Fault::kDamaged, [&] {
      const auto [after, failure] = decode<FailureRecord>(repository.sealer().open(entry.first, entry.second.bytes));
      if (after != idOf(standing->second.newest)) return;
      std::string text = failure.second;
      if (isAsideKey(text)) text = unlessStoreFails([&] { return getAside(repository, text); });
      standing->second.failure = {failure.first, text};
    });
  }
  std::vector<SourceStanding> standings;
  standings.reserve(by_name.size());
  for (auto& [name, standing] : by_name) standings.push_back(std::move(standing));
  return standings;
}

}  // namespace sheaf
