#include "engine/crew.h"

#include "engine/merge.h"

namespace sheaf {

Crew::Crew(Host& host, Store& store, Trouble& trouble, WalkerSetup setup, size_t walkers)
    : uploader_(store, trouble, walkers), floor_{host, trouble, uploader_, std::move(setup)} {
  floor_.changed = [this] { feed(); };
  while (lanes_.size() < walkers) lanes_.emplace_back(floor_);
}

void Crew::run() {
  Group group;
  group.spawn([this] { uploader_.awaitFailure(); });
  for (Lane& lane : lanes_) group.spawn([&lane] { lane.run(); });
  group.wait();
}

void Crew::begin(const Stage& stage, std::vector<Task> tasks, Results results) {
  SHEAF_ASSERT(finished());
  if (std::exchange(floor_.stamp, stage.stamp) != stage.stamp) {
    floor_.stage = encode(stage);
    floor_.blame.clear();
  }
  floor_.pool = std::move(tasks);
  floor_.results = std::move(results);
  floor_.damage.reset();
  demand_ = false;
  feed();
}

void Crew::abandon() {
  for (Lane& lane : lanes_) lane.abandon();
  uploader_.discard();
  floor_.pool.clear();
  floor_.stamp = 0;
  feed();
}

void Crew::limit(const Limits& limits) {
  if (std::exchange(floor_.limits, limits) == limits) return;
  for (Lane& lane : lanes_) lane.poke();
}

CreditRequest Crew::takeCreditRequest() {
  floor_.credit_asked = false;
  grant({});
  CreditRequest request{.returned = std::exchange(floor_.unspent, {})};
  for (Lane& lane : lanes_) addCredit(request.wanted, lane.account().wanted);
  return request;
}

void Crew::grant(const Credit& credit) {
  addCredit(floor_.unspent, credit);
  if (floor_.unspent.empty()) return;
  std::vector<Account*> accounts;
  for (Lane& lane : lanes_) accounts.push_back(&lane.account());
  dealCredit(floor_.unspent, accounts);
  for (Lane& lane : lanes_) {
    if (!lane.account().granted.empty()) lane.poke();
  }
}

size_t Crew::busyWalkers() const { return std::ranges::count_if(lanes_, &Lane::busy); }

uint64_t Crew::tasksRun() const {
  uint64_t run = floor_.tasks_reported;
  for (const Lane& lane : lanes_) run += lane.unreported();
  return run;
}

uint64_t Crew::spareTasks() const {
  uint64_t spare = floor_.pool.size();
  for (const Lane& lane : lanes_) spare += lane.queued();
  return spare;
}

std::vector<Task> Crew::tasks() const {
  std::vector<Task> tasks = floor_.pool;
  for (const Lane& lane : lanes_) lane.copyTasks(tasks);
  return tasks;
}

void Crew::feed() {
  // A job that cannot reach its servers keeps the pool for a thief who may.
  const bool hoarding = demand_ && floor_.trouble.recent();
  size_t shares = lanes_.size();
  bool hungry = demand_;
  for (Lane& lane : lanes_) {
    if (!lane.ready() || lane.busy() || hoarding) continue;
    if (floor_.pool.empty()) {
      hungry = true;
    } else {
      lane.give(takeEvery(floor_.pool, shares--));
    }
  }
  // A walker that went idle would seal its rows, and its requests in flight would ebb away.
  for (Lane& lane : lanes_) {
    if (!lane.dry() || demand_) continue;
    if (floor_.pool.empty()) {
      hungry = true;
    } else {
      lane.give(takeEvery(floor_.pool, std::max<size_t>(shares--, 1)));
    }
  }
  if (hungry && floor_.pool.empty()) askAllToShare();
  changed_.notifyAll();
}

void Crew::setDemand(bool demand) {
  if (std::exchange(demand_, demand) == demand) return;
  // What is left in the pool may be a crumb, and a steal costs the same whatever its size.
  pool_before_demand_ = floor_.pool.size();
  if (demand) askAllToShare();
  feed();
}

void Crew::askAllToShare() {
  for (Lane& lane : lanes_) lane.askToShare();
}

void Crew::gatherShares() {
  changed_.awaitFor(kGatherLoot, [this] { return std::ranges::none_of(lanes_, &Lane::asked); });
  changed_.awaitFor(kGatherSureLoot, [this] {
    return std::ranges::none_of(lanes_, [](const Lane& lane) { return lane.asked() && lane.queued() > 0; });
  });
}

std::vector<Task> Crew::takeLoot(size_t thieves) {
  gatherShares();
  if (thieves > 2) {
    askAllToShare();
    gatherShares();
  }
  // The walkers have kept their part of their queues. This is the job's part of what lay in the pool.
  const size_t shared = floor_.trouble.recent() ? 0 : pool_before_demand_;
  std::vector<Task> loot;
  size_t index = 0;
  for (Task& task : std::exchange(floor_.pool, {})) {
    const bool stays = index < shared && index % (thieves + 1) == thieves;
    (stays ? floor_.pool : loot).push_back(std::move(task));
    ++index;
  }
  return loot;
}

void Crew::putBack(std::vector<Task> tasks) {
  std::ranges::move(tasks, std::back_inserter(floor_.pool));
  feed();
}

void Crew::mergeTiers(Tables durable, Litter& litter) {
  lanes_.splice(lanes_.end(), lanes_, lanes_.begin());
  const auto lane = std::ranges::find_if(lanes_, [](const Lane& each) { return each.ready() && each.busy(); });
  if (lane == lanes_.end()) return;
  Tables later = floor_.results.tables;
  for (const auto& [id, table] : durable) later[id].erase(later[id].begin(), later[id].begin() + std::ssize(table));
  std::vector<Task> merges = takeTierMerges(durable);
  if (merges.empty()) return;
  addTables(durable, later);
  floor_.results.tables = std::move(durable);
  litter.watch(merges);
  lane->give(std::move(merges));
}

void Crew::collectReports() {
  for (Lane& lane : lanes_) lane.askToReport();
  changed_.await([this] { return std::ranges::none_of(lanes_, &Lane::reporting); });
}

}  // namespace sheaf
