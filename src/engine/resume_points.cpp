#include "engine/resume_points.h"

#include <charconv>
#include <ranges>

#include "base/warnings.h"
#include "engine/losses.h"
#include "engine/run_clock.h"
#include "engine/shard_tracker.h"
#include "repository/fences.h"
#include "repository/listing.h"
#include "store/listing_lag.h"
#include "store/side_by_side.h"
#include "store/write_blocked.h"

namespace sheaf {
namespace {

constexpr size_t kProbesAtOnce = 16;
constexpr int kAttemptsAtFirstPoint = 3;
constexpr Duration kPatienceAtFirstPoint = 10s;

// The oldest first.
std::vector<std::string> keysIn(Store& store, const std::string& folder) {
  std::vector<std::string> keys;
  store.list(folder, [&](const Store::Entry& entry) { keys.push_back(entry.key); });
  std::ranges::sort(keys);
  return keys;
}

void removeIfAllowed(Store& store, const std::vector<std::string>& keys) {
  if (!keys.empty()) tolerate(Fault::kDenied, [&] { store.remove(keys); });
}

// Where nothing may be deleted, an empty object whose key ends so makes all before it void.
constexpr const char* kVoidMark = "-void";

std::vector<std::string> pointsOf(Store& store, const std::string& name) {
  std::vector<std::string> keys = keysIn(store, stored::kResumePoints.folder(name));
  const auto is_mark = [](const std::string& key) { return key.ends_with(kVoidMark); };
  keys.erase(keys.begin(), std::find_if(keys.rbegin(), keys.rend(), is_mark).base());
  return keys;
}

void retire(Store& store, const std::vector<std::string>& keys) {
  removeIfAllowed(store, keys);
  if (keys.empty() || keys.back().ends_with(kVoidMark)) return;
  // A backup's store does not tell that a deletion was denied.
  if (tolerate(Fault::kNotFound, [&] { store.size(keys.back()); })) store.put(keys.back() + kVoidMark, {});
}

struct Point {
  std::string key;
  Run run;
  std::map<std::string, Bytes> terms;  // values of the ledger
};

std::optional<Point> readPoint(Workspace& workspace, const std::string& key) {
  try {
    const Bytes bytes = workspace.sealer.open(key, workspace.store.get(key));
    Decoder in(bytes);
    Point point{key, in.get<Run>()};
    if (!in.done()) in.get(point.terms);
    return point.run.legible() ? std::optional(point) : std::nullopt;
  } catch (const Error& error) {
    if (!isLoss(error)) throw;
    return std::nullopt;
  }
}

std::optional<Point> newestOf(Workspace& workspace, const std::vector<std::string>& keys) {
  for (const std::string& key : keys | std::views::reverse) {
    if (std::optional<Point> point = readPoint(workspace, key)) return point;
  }
  return std::nullopt;
}

std::map<std::string, Bytes> readTerms(Ledger& ledger, const Run& run) {
  const std::array keys{limitsKey(run.name), askedKey(run.name), deadlineKey(run.id)};
  std::map<std::string, Bytes> terms;
  parallelFor(keys.size(), keys.size(), [&](size_t i) { terms.emplace(keys[i], ledger.get(keys[i]).bytes); });
  return terms;
}

void writeTerms(Ledger& ledger, const Point& point) {
  for (const auto& [key, bytes] : point.terms) {
    const Ledger::Value found = ledger.get(key);
    if (found.bytes != bytes) bytes.empty() ? ledger.remove(key) : void(ledger.swap(key, found.version, bytes));
  }
}

// It sorts after `newest`, whatever the clocks say.
std::string keyAfter(const std::string& folder, std::string_view newest, Time time) {
  constexpr size_t kSecondDigits = 16;
  constexpr size_t kDigits = kSecondDigits + 8;
  if (newest.size() >= folder.size() + kDigits) {
    const std::string_view digits = newest.substr(folder.size(), kDigits);
    Time last;
    std::from_chars(digits.begin(), digits.begin() + kSecondDigits, last.seconds, 16);
    std::from_chars(digits.begin() + kSecondDigits, digits.end(), last.nanoseconds, 16);
    time = std::max(time, later(last, 1ns));
  }
  return fmt::format("{}{:016x}{:08x}-{}", folder, time.seconds, time.nanoseconds, randomName());
}

// A snapshot with its id or its number is listed or forgotten. A manifest proves nothing, since the ledger may be lost
// before that is listed.
bool hasSnapshot(Workspace& workspace, const Run& run, const Stage& stage) {
  std::vector<Listed> listing = parseListing(workspace.store, stage.source);
  const auto is_its = [&](const Listed& listed) {
    return listed.id == run.id || (stage.sequence > 0 && listed.sequence == stage.sequence && !listed.lost());
  };
  if (std::ranges::none_of(listing, is_its)) return false;
  takeStrays(workspace.store, workspace.sealer, listing, {});
  return std::ranges::any_of(listing, is_its);
}

bool hasSnapshot(Workspace& workspace, const Run& run) {
  Stage stage;
  tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, [&] { stage = loadStage(workspace, run); }); });
  return hasSnapshot(workspace, run, stage);
}

// That, or a prune has taken it for dead.
bool storeShowsEnd(Workspace& workspace, const Run& run) {
  return isFenced(workspace.store, run.id) || hasSnapshot(workspace, run);
}

// The ledger names each point before the store has it. So one that lacks it has been put back from a copy.
bool ledgerKnows(Workspace& workspace, const Run& latest, const Point& point) {
  if (latest.id != point.run.id) return false;
  if (latest.state != Run::kOpen) return true;
  std::string newest;
  const std::string key = RunRecords(workspace, latest).newestPointKey();
  tolerate(Fault::kDamaged, [&] { newest = readRecord<std::string>(workspace, key).record; });
  return newest >= point.key;
}

bool lacksACheckpoint(RunRecords& records, const ShardTracker& shards) {
  std::vector<std::string> keys;
  for (const auto& [id, shard] : shards.open()) keys.push_back(records.objectKey(shard.state.record.checkpoint));
  bool lacks = false;
  parallelFor(keys.size(), kProbesAtOnce, [&](size_t i) {
    if (!tolerate(Fault::kNotFound, [&] { records.workspace().store.size(keys[i]); })) lacks = true;
  });
  return lacks;
}

// One lane's stage, as the ledger has it.
struct LaneState {
  StagePlan plan;
  std::optional<ShardTracker> shards;  // none if the plan is gone

  // The records may be of different moments. A shard counts only with the one that has given its tasks away.
  void load(RunRecords& records, const std::string& object) {
    if (tolerate(Fault::kNotFound, [&] { plan = records.getPlan(object); })) shards = ShardTracker::load(records, plan);
  }

  // Stores a plan whose shards start from their present checkpoints, and renames `object` to that.
  void store(RunRecords& records, std::string& object, Time time) {
    plan.shards.clear();
    for (const auto& [id, shard] : shards->open()) plan.shards.push_back(shard.state.record.checkpoint);
    for (const auto& [id, shard] : shards->finished()) plan.shards.push_back(shard.record.checkpoint);
    plan.planned = std::max(plan.planned, time);
    if (!object.empty()) object = records.put(encode(plan));
  }
};

// The swap of the run's record does it all at once.
bool goBack(Workspace& workspace, Point point, const std::string& newest, Ledger::Version version, bool with_terms) {
  Run& run = point.run;
  if (workspace.ledger.get(runKey(run.name)).version != version) return false;
  run.epoch = randomNumber() | 1;
  RunRecords records(workspace, run);
  const std::vector<std::string> outdated = records.listShardKeys();
  noteRunName(workspace, run.name);
  if (with_terms) writeTerms(workspace.ledger, point);
  writeRecord(workspace, records.newestPointKey(), newest);
  if (!prepareSwap(workspace, runKey(run.name), version, run)()) return false;
  records.removeKeys(outdated);
  return true;
}

std::optional<PointShards> tryStoringPoint(Workspace& workspace, Run run, Time time) {
  RunRecords records(workspace, run);
  const std::string folder = stored::kResumePoints.folder(run.name);
  const auto [newest, version] = readRecord<std::string>(workspace, records.newestPointKey());
  LaneState stage;
  LaneState background_tasks;
  std::vector<std::string> older;
  std::map<std::string, Bytes> terms;
  Group reads;
  reads.spawn([&] { stage.load(records, run.stage_object); });
  reads.spawn([&] { background_tasks.load(records, run.background_tasks_object); });
  reads.spawn([&] { older = keysIn(workspace.store, folder); });
  reads.spawn([&] { terms = readTerms(workspace.ledger, run); });
  reads.spawn(workspace.require_ledger);
  reads.wait();
  // A lead may outlast a ledger that is put back, and must not store that in place of good points.
  if (!stage.shards || !background_tasks.shards || (!older.empty() && resumeFromPoint(workspace, run.name)))
    return std::nullopt;
  // The lead of a later stage removes the keys of this one.
  if (!records.isAt(run.stage_object)) return std::nullopt;
  // It may have done so in a ledger that had just gone back, and those shards then seem to be at their beginning.
  if (!older.empty() &&
      (lacksACheckpoint(records, *stage.shards) || lacksACheckpoint(records, *background_tasks.shards))) {
    resumeFromPoint(workspace, run.name, /*is_broken=*/true);
    return std::nullopt;
  }

  stage.store(records, run.stage_object, time);
  background_tasks.store(records, run.background_tasks_object, time);
  const std::string key = keyAfter(folder, older.empty() ? newest : std::max(newest, older.back()), stage.plan.planned);
  // One that has been put back meanwhile refuses this, and so still shows as old.
  if (!prepareSwap(workspace, records.newestPointKey(), version, key)()) return std::nullopt;
  workspace.store.put(key, workspace.sealer.seal(key, encode(run) + encode(terms)));
  if (!older.empty()) older.pop_back();
  removeIfAllowed(workspace.store, older);
  return PointShards{std::move(*stage.shards), std::move(*background_tasks.shards)};
}

}  // namespace

std::optional<PointShards> storeResumePoint(Workspace& workspace, const Run& run, Time time) {
  return underNewKeys([&] { return tryStoringPoint(workspace, run, time); });
}

bool hasCurrentResumePoint(Workspace& workspace, const Run& run) {
  // The ledger names each point before the store has it.
  const std::string key = readRecord<std::string>(workspace, RunRecords(workspace, run).newestPointKey()).record;
  if (key.empty()) return false;
  std::optional<Point> point;
  std::map<std::string, Bytes> terms;
  askAtOnce({[&] { point = readPoint(workspace, key); }, [&] { terms = readTerms(workspace.ledger, run); }});
  return point && point->terms == terms;
}

bool ensureResumePoint(Workspace& workspace, const Run& run) {
  // The store may sit on a key. Or a lead is in the way, which stores one itself.
  for (int attempt = 0; attempt < kAttemptsAtFirstPoint; ++attempt) {
    // The ledger names each point before the store has it.
    if (workspace.ledger.get(RunRecords(workspace, run).newestPointKey()).version != Ledger::kAbsent) {
      const std::optional<Point> point = newestOf(workspace, pointsOf(workspace.store, run.name));
      if (point && point->run.id == run.id) break;
    }
    const Run latest = findRun(workspace, run.name).value_or(Run{});
    if (latest.id != run.id) return latest.showsEndOf(run.id);
    bool is_done = latest.state != Run::kOpen;
    if (!is_done) within(kPatienceAtFirstPoint, [&] { is_done = storeResumePoint(workspace, latest, {}).has_value(); });
    if (is_done) break;
  }
  return true;
}

void renewResumePoint(Workspace& workspace, const std::string& name) {
  if (workspace.is_scratch || pointsOf(workspace.store, name).empty()) return;
  // If this fails, a lead is at work, and stores one itself.
  if (const auto run = findRun(workspace, name); run && run->state == Run::kOpen && !run->stage_object.empty())
    storeResumePoint(workspace, *run, {});
}

void removeResumePoints(Workspace& workspace, const Run& latest) {
  if (workspace.is_scratch) return;
  const std::vector<std::string> keys = keysIn(workspace.store, stored::kResumePoints.folder(latest.name));
  const std::optional<Point> newest = newestOf(workspace, keys);
  if (!newest || latest.showsEndOf(newest->run.id)) retire(workspace.store, keys);
}

void removeVoidResumePoints(Store& store) {
  const std::vector<std::string> keys = keysIn(store, stored::kResumePoints.folder());
  for (auto mark = keys.begin(); mark != keys.end(); ++mark) {
    if (!mark->ends_with(kVoidMark)) continue;
    store.remove(std::vector(std::ranges::lower_bound(keys, mark->substr(0, mark->rfind('/') + 1)), mark));
    // Last, or an interruption would bring them back.
    store.remove({*mark});
  }
}

std::set<std::string> runsWithResumePoints(Store& store, const std::string& only) {
  const std::string folder = stored::kResumePoints.folder();
  std::set<std::string> names;
  for (const std::string& key : keysIn(store, only.empty() ? folder : stored::kResumePoints.folder(only)))
    names.insert(key.substr(folder.size(), key.rfind('/') - folder.size()));
  return names;
}

std::vector<Run> runsOpenInStore(Workspace& workspace) {
  std::vector<Run> runs;
  for (const std::string& name : runsWithResumePoints(workspace.store)) {
    const std::optional<Point> point = newestOf(workspace, pointsOf(workspace.store, name));
    if (!point) continue;
    const Run latest = findRun(workspace, name).value_or(Run{});
    if (latest.showsEndOf(point->run.id)) continue;
    if (latest.id == point->run.id || !storeShowsEnd(workspace, point->run)) runs.push_back(point->run);
  }
  return runs;
}

bool ledgerLags(Workspace& workspace, const std::string& name) {
  const std::optional<Point> point = newestOf(workspace, pointsOf(workspace.store, name));
  return point && !ledgerKnows(workspace, findRun(workspace, name).value_or(Run{}), *point);
}

bool standsAsItIs(Workspace& workspace, const Run& run, const std::function<const Stage&()>& load_stage) {
  bool is_published = false;
  bool is_at_newest = false;
  const auto askSnapshots = [&] {
    const Stage& stage = load_stage();
    is_published = stage.outlives_ledger && run.state == Run::kOpen && hasSnapshot(workspace, run, stage);
  };
  const auto askPoints = [&] {
    std::string named;
    const std::string key = RunRecords(workspace, run).newestPointKey();
    tolerate(Fault::kDamaged, [&] { named = readRecord<std::string>(workspace, key).record; });
    if (named.empty()) return;
    const std::vector<std::string> keys = pointsOf(workspace.store, run.name);
    is_at_newest = !keys.empty() && keys.back() == named;
  };
  askAtOnce({askSnapshots, askPoints});
  return is_at_newest && !is_published;
}

bool endIfPublished(Workspace& workspace, const Run& run) {
  if (workspace.is_scratch) return false;
  const Run latest = findRun(workspace, run.name).value_or(Run{});
  if (latest.id != run.id || latest.state != Run::kOpen || !hasSnapshot(workspace, latest)) return false;
  workspace.require_ledger();
  abortRun(workspace, run.name, run.id);
  return true;
}

bool resumeFromPoint(Workspace& workspace, const std::string& name, bool is_broken) {
  if (workspace.is_scratch) return false;
  const std::vector<std::string> keys = pointsOf(workspace.store, name);
  if (keys.empty()) return false;
  const auto [latest, version] = readRecord<Run>(workspace, runKey(name));
  for (const std::string& key : keys | std::views::reverse) {
    const std::optional<Point> point = readPoint(workspace, key);
    if (!point || latest.showsEndOf(point->run.id)) continue;
    const bool is_known = ledgerKnows(workspace, latest, *point);
    // A lead that was about to publish can still do so on a ledger that has gone back.
    if (latest.id == point->run.id && latest.state == Run::kOpen && hasSnapshot(workspace, point->run))
      return abortRun(workspace, name, latest.id);
    if (is_known && (!is_broken || latest.state != Run::kOpen)) return false;
    // Its keys go when it ends.
    if (workspace.ledger.get(runKey(name)).version != version) return resumeFromPoint(workspace, name);
    if (storeShowsEnd(workspace, point->run)) continue;
    const auto isWhole = [&] { return !findLoss(workspace, point->run, /*as_planned=*/true); };
    if (!awaitListed(workspace.store, "a part of the open run", isWhole)) continue;
    if (!goBack(workspace, *point, keys.back(), version, /*with_terms=*/!is_known))
      return resumeFromPoint(workspace, name);
    warnUser(is_known ? "the open run has lost a part of its work, and goes on from its last resume point"
                      : fmt::format("the ledger has been lost or put back from a copy, so the open run {} goes on from "
                                    "its last resume point",
                                    name));
    return true;
  }
  if ((version == Ledger::kAbsent || !latest.live()) && newestOf(workspace, keys)) retire(workspace.store, keys);
  return false;
}

}  // namespace sheaf
