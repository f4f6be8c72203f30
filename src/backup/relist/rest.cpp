// Waiting until the stamps of directories that changed just before they were listed would show another change.

#include <algorithm>

#include "backup/relist/proof_tasks.h"

namespace sheaf {
namespace {

// No source calls a stamp young for as long as this, unless its clock is ahead of ours.
constexpr Duration kLongestYouth = 35s;
// A clock that is further ahead than this is not waited for. It has moved on after the coarsest tick, which is FAT's.
constexpr int64_t kFarAheadSeconds = 60;
constexpr Duration kLongestTick = 2100ms;

struct Young {
  DirectoryVisit listed;
  Settling settling;
  bool changed = false;
};

}  // namespace

bool Settling::observe(const DirectoryVisit& met, Instant asked) {
  const bool changed = stamp_ && stamp_ != met.stamp;
  if (stamp_ != met.stamp) *this = {};
  if (!stamp_) since_ = now();
  stamp_ = met.stamp;
  const bool far_ahead = stamp_->ctime.seconds > wallClock().seconds + kFarAheadSeconds;
  settled_ |= met.settled || asked - since_ > (far_ahead ? kLongestTick : kLongestYouth);
  return changed;
}

Duration pauseAfter(Duration waited) { return std::clamp<Duration>(waited / 4, 4ms, 500ms); }

// A stamp from the cache would say nothing of the time since the last listing.
void runOutlastCache(Walk& walk, const RootTask& /*task*/, Step& /*step*/) {
  const std::optional<Bytes> seconds = walk.table(kRestedTable).get(idKey({}));
  const Instant end = now() + (seconds ? decode<uint8_t>(*seconds) : 0) * 1s;
  while (now() < end && walk.source.allows(WindDownSource::Calls::kListings)) sleepFor(100ms);
}

// One that changes is not waited for. The others may lie in projects that are still.
void runRest(Walk& walk, const KeyRange& range, Step& step) {
  std::vector<Young> young;
  forEachId(walk, walk.table(kStillChangingTable), BackupTask::kRest, range, step, [&](ObjectId id, auto) {
    const std::vector<DirectoryVisit> visits = visitsOf(walk, id);
    if (visits.size() == 1 && visits[0].stamp && !visits[0].settled) young.push_back({visits[0]});
  });
  const Instant began = now();
  while (!young.empty()) {
    parallelFor(young.size(), kRelistConcurrency, [&](size_t i) {
      Young& each = young[i];
      const Instant asked = now();
      DirectoryVisit met;
      each.changed = !meet(walk, each.listed.node, met).ok() || met.stamp != each.listed.stamp;
      if (each.changed) return;
      each.settling.observe(met, asked);
      if (each.settling.settled()) step.put(kRestedTable, idKey(met.node.handle.id), encode(*met.stamp));
    });
    std::erase_if(young, [](const Young& each) { return each.changed || each.settling.settled(); });
    if (young.empty()) return;
    sleepFor(pauseAfter(now() - began));
  }
}

}  // namespace sheaf
