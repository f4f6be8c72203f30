#include "monitor/space.h"

#include <algorithm>
#include <ranges>

#include "base/retry.h"
#include "engine/survey.h"
#include "repository/config.h"
#include "upkeep/check/notes.h"

namespace sheaf {
namespace {

// Some seconds of an S3 server's listings.
constexpr uint64_t kMostListed = 30'000;
constexpr size_t kRequestsAtOnce = 16;
constexpr int64_t kDaySeconds = int64_t{24} * 3600;
// The shipped timer's. No forecast counts on a prune before that.
constexpr int64_t kDaysBetweenPrunes = 7;

uint64_t perDay(uint64_t bytes, int64_t seconds) {
  return static_cast<uint64_t>(static_cast<double>(bytes) * kDaySeconds / static_cast<double>(seconds));
}

// Nothing if there are too many objects, or a folder is beyond reading.
std::optional<uint64_t> listedBytes(Store& store) {
  std::vector<std::string> prefixes;
  for (const ObjectKind& kind : stored::kAll) {
    prefixes.push_back(kind.key());
    if (kind.twinned) prefixes.push_back(twinKey(kind.prefix));
  }
  // A listing can be stopped only by an exception.
  struct TooMany {};
  uint64_t objects = 0;
  uint64_t bytes = 0;
  bool is_whole = true;
  const auto add = [&](const Store::Entry& entry) {
    bytes += entry.size;
    if (++objects > kMostListed) throw TooMany();
  };
  parallelFor(prefixes.size(), kRequestsAtOnce, [&](size_t i) {
    const auto list = [&, &prefix = prefixes[i]] {
      if (prefix.ends_with('/')) return store.list(prefix, add);
      tolerate(Fault::kNotFound, [&] { add({prefix, store.size(prefix)}); });
    };
    try {
      if (is_whole && !tolerate(Fault::kDamaged, list)) is_whole = false;
    } catch (const TooMany&) {
      is_whole = false;
    }
  });
  return is_whole ? std::optional(bytes) : std::nullopt;
}

// Nothing if some night since that prune has left no record.
std::optional<uint64_t> estimatedBytes(Repository& repository, const PruneRecord& prune, const SourceNights& sources) {
  uint64_t bytes = prune.stored_bytes;
  for (const auto& [source, nights] : sources) {
    uint64_t counted = prune.sequences.contains(source) ? prune.sequences.at(source) : 0;
    for (const NightRecord& night : nights) {
      if (night.sequence <= counted) continue;
      if (night.sequence != ++counted) return std::nullopt;
      bytes += night.bytes_added;
    }
  }
  Workspace workspace{repository.store(), repository.ledger(), repository.sealer()};
  for (const Run& run : listRuns(workspace)) {
    if (run.live()) bytes += counter(surveyRun(workspace, run).counters, "bytes_stored");
  }
  return bytes;
}

// What the first of them has freed had gathered for an unknown time.
uint64_t freedPerDay(const PruneRecord& prune) {
  if (prune.freed.empty()) return 0;
  uint64_t bytes = 0;
  for (const auto& [time, freed] : prune.freed | std::views::drop(1)) bytes += freed;
  constexpr int64_t kPeriod = kDaysBetweenPrunes * kDaySeconds;
  const int64_t end = std::max(prune.ended.seconds, wallClock().seconds - kPeriod);
  return perDay(bytes, std::max(end - prune.freed.front().first.seconds, kPeriod));
}

}  // namespace

SourceNights nightsOf(Repository& repository, const std::vector<SnapshotInfo>& snapshots) {
  std::map<std::string, std::map<uint64_t, NightRecord>> known;
  std::map<std::string, const SnapshotInfo*> by_source;
  for (const SnapshotInfo& info : snapshots) {
    if (!info.extract_of.empty()) continue;
    std::map<uint64_t, NightRecord>& nights = known[info.source];
    nights[info.sequence] = nightOf(info);
    if (nights.rbegin()->first == info.sequence) by_source[info.source] = &info;
  }
  const std::vector<std::pair<std::string, const SnapshotInfo*>> newest(by_source.begin(), by_source.end());
  SourceNights all;
  parallelFor(newest.size(), kRequestsAtOnce, [&](size_t i) {
    const auto& [source, info] = newest[i];
    std::vector<NightRecord> recorded;
    const auto read = [&] { recorded = repository.load(*newest[i].second).facts.nights; };
    tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, read); });
    for (const NightRecord& night : recorded) known[source][night.sequence] = night;
    for (const auto& [sequence, night] : known[source]) all[source].push_back(night);
  });
  return all;
}

std::optional<uint64_t> growthOf(const std::vector<NightRecord>& nights) {
  if (nights.size() < 2) return std::nullopt;
  auto start = nights.end() - 1;
  while (start != nights.begin() && nights.end() - start < ptrdiff_t{kRecordedNights} &&
         start[-1].sequence + 1 == start->sequence)
    --start;
  // A first backup of many nights tells nothing of those after it.
  const auto finished =
      std::find_if(start, nights.end(), [](const NightRecord& night) { return night.verdict != Verdict::kIncomplete; });
  if (finished != nights.end()) start = finished;
  if (start + 1 == nights.end()) return std::nullopt;
  // A source that is no longer saved counts for less and less.
  const int64_t end = std::max(nights.back().time.seconds, wallClock().seconds - kDaySeconds);
  const auto since = [&](auto first) {
    uint64_t bytes = 0;
    for (auto night = first + 1; night != nights.end(); ++night) bytes += night->bytes_added;
    return perDay(bytes, std::max(end - first->time.seconds, kDaySeconds));
  };
  // A month's mean would tell of a rise only when the store is full.
  constexpr ptrdiff_t kRecentNights = 7;
  return std::max(since(start), since(nights.end() - std::min(nights.end() - start, kRecentNights + 1)));
}

std::optional<uint64_t> Space::daysLeft() const {
  if (!free || added.value_or(0) == 0) return std::nullopt;
  if (*free / *added < kDaysBetweenPrunes) return *free / *added;
  if (freed >= *added) return std::nullopt;
  return kDaysBetweenPrunes + (*free - kDaysBetweenPrunes * *added) / (*added - freed);
}

bool Space::isShort() const {
  return free &&
         (daysLeft().value_or(kLeastDays) < kLeastDays || *free < (*free + stored.value_or(0)) / 100 * kLeastPercent);
}

Space measureSpace(Repository& repository, const SourceNights& nights) {
  Store& store = repository.store();
  Space space{.prune = loadPruneRecord(repository), .capacity = readConfig(store).value_or(Config{}).capacity};
  const PruneRecord prune = space.prune.value_or(PruneRecord{});
  // A prune may have removed many of those that it listed.
  if (prune.objects <= 2 * kMostListed) space.stored = listedBytes(store);
  space.is_estimate = !space.stored;
  if (space.is_estimate) space.stored = estimatedBytes(repository, prune, nights);
  space.free = store.freeBytes();
  if (space.capacity > 0 && space.stored)
    space.free = std::min(space.free.value_or(UINT64_MAX), space.capacity - std::min(space.capacity, *space.stored));
  for (const auto& [source, its] : nights) {
    if (const std::optional<uint64_t> growth = growthOf(its)) space.added = space.added.value_or(0) + *growth;
  }
  space.freed = freedPerDay(prune);
  return space;
}

}  // namespace sheaf
