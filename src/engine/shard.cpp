#include "engine/shard.h"

namespace sheaf {
namespace {

// The same in any order.
size_t digestOf(const std::vector<Task>& tasks) {
  size_t sum = 0;
  for (const Task& task : tasks) sum += std::hash<Bytes>()(task.state) * (2 * task.kind + 1);
  return sum;
}

}  // namespace

Shard::Shard(RunRecords& records, Crew& crew, Trouble& trouble, ShardWishes& wishes, Options options)
    : records_(records),
      crew_(crew),
      trouble_(trouble),
      wishes_(wishes),
      options_(std::move(options)),
      litter_(records.workspace().store, records.run()) {}

Shard::End Shard::run(const Assignment& assignment) {
  const Instant began = now();
  const std::shared_ptr<void> over(nullptr, [this](void*) { tasks_committed_.reset(); });
  begin(assignment);
  while (true) {
    std::vector<Task> loot = awaitCheckpoint();
    if (crew_.finished()) {
      crew_.changed().awaitFor(std::min(now() - began, kHeat), [this] { return wishes_.race != Race::kChasing; });
    }
    const bool stopping = wishes_.stop;
    if (stopping) crew_.collectReports();
    const std::optional<Failure> damage = crew_.damage();
    const bool may_hurry = !stopping && !damage && wishes_.race == Race::kNone && now() < commit_at_;
    std::optional<Checkpoint> rest = may_hurry ? cutFromCommitted(loot) : std::nullopt;
    if (!(rest ? swapTo(std::move(*rest), std::move(loot), 0) : commit(std::move(loot)))) return End::kLost;
    if (damage) throw Error(damage->fault, damage->message);
    if (state_.done()) return End::kDone;
    if (stopping) return End::kStopped;
  }
}

void Shard::begin(const Assignment& assignment) {
  state_ = assignment.shard;
  tasks_committed_ = crew_.tasksReported();
  litter_.forget();
  Checkpoint checkpoint;
  Group reads;
  reads.spawn(
      [&] { checkpoint = trouble_.insist([&] { return records_.get<Checkpoint>(state_.record.checkpoint); }); });
  if (stage_object_ != assignment.stage_object) {
    stage_ = trouble_.insist([&] { return records_.get<StagePlan>(assignment.stage_object).stage; });
    stage_object_ = assignment.stage_object;
  }
  reads.wait();

  history_ = std::move(checkpoint.history);
  history_.push_back({options_.job, stage_.name, assignment.origin, wallClock()});
  inherited_ = checkpoint.results.counters;
  // A successor shows that it has the shard before any upload can hold its checkpoint up.
  commit_at_ = now() + (assignment.origin == Stint::kTakenOver ? 0s : options_.checkpoint_interval);
  keep_until_ = now() + kJobKeepsWork;
  committed_ = {checkpoint.tasks, checkpoint.results, history_};
  crew_.begin(stage_, std::move(checkpoint.tasks), std::move(checkpoint.results));
}

std::vector<Task> Shard::awaitCheckpoint() {
  while (!crew_.finished() && !wishes_.stop && !crew_.damage()) {
    if (wishes_.race == Race::kAhead && now() < commit_at_) {
      crew_.collectReports();
      commit_at_ = now();
      continue;
    }
    const bool held = wishes_.race == Race::kHeld || wishes_.race == Race::kChasing;
    const bool robbed = wishes_.thieves > 0 && now() >= keep_until_ && !held;
    crew_.setDemand(robbed);
    if (robbed && crew_.hasLoot()) {
      std::vector<Task> loot = crew_.takeLoot(wishes_.thieves);
      crew_.setDemand(false);
      if (!loot.empty()) return loot;
      continue;
    }
    if (now() < commit_at_) {
      crew_.changed().waitFor((now() < keep_until_ ? std::min(keep_until_, commit_at_) : commit_at_) - now());
    } else if (held || (wishes_.race != Race::kNone && digestOf(crew_.tasks()) == digestOf(committed_.tasks))) {
      crew_.changed().wait();
    } else {
      break;
    }
  }
  return {};
}

Stint::Sample Shard::sample() const {
  const auto gained = [this](const char* name) {
    return counter(crew_.results().counters, name) - counter(inherited_, name);
  };
  return {wallClock(), gained("files_read"), gained("bytes_read")};
}

std::optional<Checkpoint> Shard::cutFromCommitted(std::vector<Task>& loot) {
  if (loot.empty()) return std::nullopt;
  std::multimap<std::tuple<ByteView, uint8_t, uint32_t>, size_t> places;
  const auto key = [](const Task& task) { return std::tuple(ByteView(task.state), task.kind, task.weight); };
  for (size_t i = 0; i < loot.size(); ++i) places.emplace(key(loot[i]), i);
  Checkpoint rest{{}, committed_.results, committed_.history};
  for (const Task& task : committed_.tasks) {
    if (!places.extract(key(task))) rest.tasks.push_back(task);
  }
  // Without tasks the shard would pass for done.
  if (2 * places.size() > loot.size() || rest.tasks.empty()) return std::nullopt;

  std::vector<bool> newer(loot.size());
  for (const auto& [unused, i] : places) newer[i] = true;
  std::vector<Task> staying;
  size_t index = 0;
  for (Task& task : std::exchange(loot, {})) (newer[index++] ? staying : loot).push_back(std::move(task));
  crew_.putBack(std::move(staying));
  return rest;
}

bool Shard::commit(std::vector<Task> loot) {
  const Instant started = now();
  const uint64_t reported = crew_.tasksReported();
  // Nothing waits until the puts are spawned, so the checkpoint shows one instant.
  addSample(history_.back(), sample());
  if (!swapTo({crew_.tasks(), crew_.results(), history_}, std::move(loot), crew_.uploader().mark())) return false;
  commit_time_.note(now() - started);
  tasks_committed_ = reported;
  litter_.remove(litter_.takeUnused(committed_.tasks, {&committed_.results.tables, &stage_.tables}));
  crew_.mergeTiers(committed_.results.tables, litter_);
  commit_at_ = started + options_.checkpoint_interval;
  return true;
}

bool Shard::swapTo(Checkpoint checkpoint, std::vector<Task> loot, uint64_t mark) {
  const Instant started = now();
  committing_since_ = started;
  const std::shared_ptr<void> over(nullptr, [this](void*) { committing_since_.reset(); });
  const bool robbed = !loot.empty();
  ShardRecord record{.writer = options_.job,
                     .generation = state_.record.generation + 1,
                     .checkpoint = randomName(),
                     .tasks = checkpoint.tasks.size(),
                     .spawned = state_.record.spawned,
                     .counters = checkpoint.results.counters};
  litter_.spare(loot);
  Group puts;
  const auto put = [&](const std::string& name, const Checkpoint& object) {
    puts.spawn([this, call = records_.preparePut(name, object)] { trouble_.insist(call); });
  };
  put(record.checkpoint, checkpoint);
  for (size_t thieves = std::max<size_t>(wishes_.thieves, 1); !loot.empty(); --thieves) {
    record.spawned.push_back(randomName());
    put(record.spawned.back(), {takeEvery(loot, thieves)});
  }
  // Nothing refers to these objects before the swap, so they may be written in any order.
  puts.wait();
  crew_.uploader().awaitDurable(mark);
  const Instant durable = now();
  const auto version = trouble_.insist(
      prepareSwap(records_.workspace(), records_.shardKey(state_.stamp, state_.id), state_.version, record));
  trouble_.ledgerTime().note(now() - durable);
  if (!version) return false;

  // Whatever is left behind here goes with the end of the run.
  if (record.tasks > 0) {
    removals_.spawn(
        [this, name = state_.record.checkpoint] { tolerate(Fault::kUnavailable, [&] { records_.remove(name); }); });
  }
  committed_ = std::move(checkpoint);
  state_.version = *version;
  state_.record = std::move(record);
  if (wishes_.race == Race::kAhead) wishes_.race = Race::kNone;
  options_.committed(state_);
  // A steal costs the thief about two checkpoints, so steals at a faster pace cannot pay.
  if (robbed) keep_until_ = now() + std::clamp<Duration>(now() - started, kJobKeepsWork, 10 * kJobKeepsWork);
  return true;
}

}  // namespace sheaf
