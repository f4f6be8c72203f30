#include "engine/walker_pool.h"

#include "engine/cache/run_cache.h"
#include "engine/costs.h"
#include "engine/merge.h"
#include "table/lists.h"

namespace sheaf {
namespace {

// A job holds no more than its link carries in this part of the time that is left.
constexpr int kUploadsBeforeDeadline = 4;
constexpr Duration kLeastTrialOfLink = 2s;
// More than a walker's buffers hold.
constexpr uint64_t kAmpleIntake = 128 * kMiB;

}  // namespace

WalkerPool::WalkerPool(const PoolSetup& setup, size_t walkers)
    : uploader_(setup.store, setup.reachability, walkers, setup.cache, [this] { renewIntake(); }),
      state_{setup, uploader_},
      ahead_(setup.cache, setup.store.requestCostBytes()) {
  state_.walker.walkers = walkers;
  state_.changed = [this] { feed(); };
  state_.renew_intake = [this] { renewIntake(); };
  while (walkers_.size() < walkers) walkers_.emplace_back(state_);
}

void WalkerPool::run() {
  Group group;
  group.spawn([this] { uploader_.awaitFailure(); });
  group.spawn([this] { ahead_.run(); });
  group.spawn([this] {
    for (;; sleepFor(kHeartbeat)) {
      renewIntake();
      dropIfTooLate();
    }
  });
  for (WalkerConnection& walker : walkers_) group.spawn([&walker] { walker.run(); });
  group.wait();
}

void WalkerPool::begin(const Stage& stage, std::vector<Task> tasks, Results results) {
  SHEAF_ASSERT(finished());
  if (state_.stamp != stage.stamp) {
    state_.stamp = stage.stamp;
    state_.stage = encode(stage);
    state_.bundles_packs = stage.bundles_packs;
    state_.is_cold = stage.is_cold;
    state_.working_tables = stage.working_tables;
    state_.blame.clear();
  }
  state_.unassigned = std::move(tasks);
  state_.results = std::move(results);
  state_.damage.reset();
  demand_ = false;
  may_have_read_ = state_.credit.limits().wind_down == WindDown::kNone;
  renewIntake();
  feed();
}

void WalkerPool::abandon() {
  for (WalkerConnection& walker : walkers_) walker.abandon();
  uploader_.discard();
  state_.rows.clear();
  state_.unassigned.clear();
  state_.stamp = 0;
  feed();
}

std::optional<Duration> WalkerPool::timeLeft() const {
  if (!state_.bundles_packs || state_.deadline == nullptr || *state_.deadline <= now()) return std::nullopt;
  return **state_.deadline - now();
}

// The link may have turned slow, or the first tasks were too much for it. The shard then goes back to its last
// checkpoint, and its tasks leave as pending what they had read.
void WalkerPool::dropIfTooLate() {
  const std::optional<Duration> left = timeLeft();
  if (!left || !may_have_read_ || state_.credit.limits().wind_down == WindDown::kNone) return;
  if (!closing_since_) closing_since_ = now();
  Uplink& link = uploader_.uplink();
  if (!uploader_.holdsPacks() || link.busyTime() < kLeastTrialOfLink) return;
  // Some stores take all bytes at once, and need their time when an upload ends.
  const bool has_had_its_half = std::min(link.busyTime(), now() - *closing_since_) > *left;
  if (has_had_its_half || link.queuedBytes() > link.bytesIn(*left / 2)) uploader_.drop();
}

void WalkerPool::renewIntake() {
  std::optional<uint64_t> room;
  if (const std::optional<Duration> left = timeLeft()) {
    const uint64_t all = uploader_.roomWithin(*left / kUploadsBeforeDeadline);
    room = (all + walkers_.size() - 1) / walkers_.size();
  }
  if (room >= kAmpleIntake) room.reset();
  for (WalkerConnection& walker : walkers_) walker.limitIntake(room);
}

void WalkerPool::sealResults(ObsoleteSegments& obsolete) {
  state_.rows.add(kPackPlacesTable, uploader_.closeBundles(state_.sealer, state_.stamp));
  state_.sealRows();
  obsolete.spare(state_.rows.gather(state_.results.tables));
  state_.sealRows();
  packTraffic(state_.results.counters, takeTraffic());
}

size_t WalkerPool::busyWalkers() const { return std::ranges::count_if(walkers_, &WalkerConnection::busy); }

uint64_t WalkerPool::spareTasks() const {
  uint64_t spare = state_.unassigned.size();
  for (const WalkerConnection& walker : walkers_) spare += walker.queued();
  return spare;
}

uint64_t WalkerPool::runningTasks() const {
  uint64_t running = 0;
  for (const WalkerConnection& walker : walkers_) running += walker.running();
  return running;
}

std::vector<const Task*> WalkerPool::tasks() const {
  std::vector<const Task*> tasks = pointersTo(state_.unassigned);
  for (const WalkerConnection& walker : walkers_) walker.listTasks(tasks);
  return tasks;
}

void WalkerPool::feed() {
  // A job that cannot reach its servers keeps unassigned tasks for a thief who may.
  const bool hoarding = demand_ && state_.reachability.impaired();
  size_t shares = walkers_.size();
  bool hungry = demand_;
  for (WalkerConnection& walker : walkers_) {
    if (!walker.ready() || walker.busy() || hoarding) continue;
    if (state_.unassigned.empty()) {
      hungry = true;
    } else {
      walker.give(takeEvery(state_.unassigned, shares--));
    }
  }
  // A walker that went idle would seal its rows, and its requests in flight would ebb away.
  for (WalkerConnection& walker : walkers_) {
    if (!walker.dry() || demand_) continue;
    if (state_.unassigned.empty()) {
      hungry = true;
    } else {
      walker.give(takeEvery(state_.unassigned, std::max<size_t>(shares--, 1)));
    }
  }
  if (hungry && state_.unassigned.empty()) askAllToShare();
  changed_.notifyAll();
}

void WalkerPool::setDemand(bool demand) {
  if (demand_ == demand) return;
  demand_ = demand;
  // What is unassigned may be next to nothing, and a steal costs the same whatever its size.
  unassigned_before_demand_ = state_.unassigned.size();
  if (demand) askAllToShare();
  feed();
}

void WalkerPool::askAllToShare() {
  for (WalkerConnection& walker : walkers_) walker.askToShare();
}

void WalkerPool::gatherShares() {
  changed_.awaitFor(kGatherShares, [this] { return std::ranges::none_of(walkers_, &WalkerConnection::asked); });
  changed_.awaitFor(kGatherKnownShares, [this] {
    return std::ranges::none_of(walkers_,
                                [](const WalkerConnection& walker) { return walker.asked() && walker.queued() > 0; });
  });
}

std::vector<Task> WalkerPool::takeStolen(size_t thieves) {
  gatherShares();
  if (thieves > 2) {
    askAllToShare();
    gatherShares();
  }
  // The walkers have kept their part of their queues. This is the job's part of what was unassigned.
  const size_t shared = state_.reachability.impaired() ? 0 : unassigned_before_demand_;
  std::vector<Task> stolen;
  size_t index = 0;
  for (Task& task : std::exchange(state_.unassigned, {})) {
    const bool stays = index < shared && index % (thieves + 1) == thieves;
    (stays ? state_.unassigned : stolen).push_back(std::move(task));
    ++index;
  }
  return stolen;
}

void WalkerPool::putBack(std::vector<Task> tasks) {
  std::ranges::move(tasks, std::back_inserter(state_.unassigned));
  feed();
}

void WalkerPool::mergeTiers(Tables durable, ObsoleteSegments& obsolete) {
  ahead_.offer(allEntries(durable), state_.stamp);
  // The first walker gets these merges, so they take turns. It also gets the first task of a stage, and should then
  // have the last stage's blocks in its cache.
  if (!finished()) walkers_.splice(walkers_.end(), walkers_, walkers_.begin());
  Tables later = state_.results.tables;
  for (const auto& [id, table] : durable) later[id].erase(later[id].begin(), later[id].begin() + std::ssize(table));
  const auto isAtWork = [](const WalkerConnection& walker) { return walker.ready() && walker.busy(); };
  const auto walker = std::ranges::find_if(walkers_, isAtWork);
  if (walker == walkers_.end()) return;
  std::vector<Task> merges = takeTierMerges(durable, mergeFanIn(state_.store));
  if (merges.empty()) return;
  addTables(durable, later);
  state_.results.tables = std::move(durable);
  // One with older rows may have been passed on by a merge, from a table that still names it.
  Table replaced = mergedSegments(merges);
  std::erase_if(replaced, [this](const Segment& segment) { return segment.min_stamp < state_.stamp; });
  obsolete.watch(replaced);
  walker->give(std::move(merges));
}

void WalkerPool::collectReports() {
  for (WalkerConnection& walker : walkers_) walker.askToReport();
  changed_.await([this] { return std::ranges::none_of(walkers_, &WalkerConnection::reporting); });
}

}  // namespace sheaf
