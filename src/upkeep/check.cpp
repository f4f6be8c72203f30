#include "upkeep/check.h"

#include <algorithm>

#include "base/retry.h"
#include "engine/merge.h"
#include "repository/sealed_object.h"
#include "upkeep/check_state.h"
#include "upkeep/scratch.h"
#include "upkeep/versions.h"

namespace sheaf {
namespace {

using namespace check;

const std::string kPlaces = "checks/";
constexpr size_t kSegmentsInTask = 16;
constexpr uint64_t kSegmentBytesInTask = 4 * kMiB;

// An audit of changes needs their deletions. Those are dropped only when a table is merged whole,
// which leaves no segment as it was.
bool buildsOn(const Snapshot& snapshot, const Snapshot& base) {
  const auto sharesSegment = [&](TableId id) {
    const Table older = tableOf(base.tables, id);
    return std::ranges::any_of(tableOf(snapshot.tables, id), [&](const Segment& segment) {
      return !segment.object.empty() && std::ranges::count(older, segment) > 0;
    });
  };
  return snapshot.stamp > base.stamp && sharesSegment(kNamesTable) && sharesSegment(kObjectsTable);
}

// False if it met damage, or a snapshot that has been forgotten.
bool succeeds(const std::function<void()>& call) {
  bool found = false;
  return !damageIn([&] { found = tolerate(Fault::kNotFound, call); }) && found;
}

// One call of Program::advance().
class Planner {
 public:
  Planner(Repository& repository, Services& services, Stage& stage, State& state)
      : repository_(repository), services_(services), stage_(stage), state_(state) {}

  void advance() {
    if (state_.phase == Phase::kStart) return verifyCatalogs();
    if (state_.phase == Phase::kCatalogs) {
      noteUnreadable();
      return audit(0);
    }
    if (state_.phase == Phase::kAudit) return endAudit();
    for (const TableId table : {kPacks, kProblems, kLostBlocks, kAffected}) planMerge(stage_, table, kMostScratchDepth);
    if (!stage_.tasks.empty()) return;
    if (state_.phase == Phase::kMark) {
      enter(Phase::kPacks, "packs");
      if (hasRows(stage_.tables, kPacks)) stage_.tasks.push_back(makeTask(kCheckPacks, KeyRange(), kPackWeight));
    } else if (state_.phase == Phase::kPacks && hasRows(stage_.tables, kLostBlocks)) {
      enter(Phase::kBlame, "find damaged files");
      scanVersions(kBlame);
    } else {
      for (const TableId table : {kProblems, kAffected}) state_.findings[table] = tableOf(stage_.tables, table);
      stage_.last = true;
    }
  }

 private:
  void enter(Phase phase, const char* name) {
    state_.phase = phase;
    stage_.name = name;
  }

  void markUnreadable(uint32_t place) {
    state_.unreadable.insert(place);
    state_.unsound.insert(place);
  }

  // Runs `read` unless the snapshot is known to be unreadable, and says whether it got through.
  bool reading(uint32_t place, const std::function<void()>& read) {
    if (state_.unreadable.contains(place)) return false;
    bool listed = true;
    const auto damage = damageIn([&] { listed = tolerate(Fault::kNotFound, read); });
    if (damage) state_.problems.emplace(*damage, place);
    if (damage || !listed) markUnreadable(place);
    return !damage && listed;
  }

  void forEachSnapshot(const std::function<void(uint32_t place, const Snapshot&)>& visit) {
    for (uint32_t place = 0; place < state_.snapshots.size(); ++place) {
      reading(place, [&] { visit(place, repository_.load(state_.snapshots[place])); });
    }
  }

  void verifyCatalogs() {
    enter(Phase::kCatalogs, "read catalogs");
    state_.snapshots =
        repository_.snapshots([&](const Error& damage) { state_.problems.emplace(damage.what(), kUnlisted); });
    std::ranges::sort(state_.snapshots, {},
                      [](const SnapshotInfo& info) { return std::tie(info.source, info.sequence); });
    std::map<std::string, HeldSegment> segments;
    forEachSnapshot([&](uint32_t place, const Snapshot& snapshot) {
      for (const auto& [id, table] : snapshot.tables) {
        for (const Segment& segment : table) {
          if (!segment.object.empty())
            segments.try_emplace(segment.object, segment).first->second.places.push_back(place);
        }
      }
    });
    std::vector<HeldSegment> batch;
    uint64_t bytes = 0;
    for (auto next = segments.begin(); next != segments.end();) {
      batch.push_back(std::move(next->second));
      bytes += batch.back().segment.size;
      if (++next != segments.end() && batch.size() < kSegmentsInTask && bytes < kSegmentBytesInTask) continue;
      stage_.tasks.push_back(makeTask(kVerifySegments, std::exchange(batch, {}), kPackWeight));
      bytes = 0;
    }
  }

  void noteUnreadable() {
    TableReader problems(services_.cache, tableOf(stage_.tables, kProblems));
    for (Cursor rows = problems.scan({}); rows.row() != nullptr; rows.next())
      markUnreadable(parseProblemKey(rows.row()->key).second);
  }

  // The first and the newest of a source are audited whole, and those between by their changes.
  bool mayAuditChanges(uint32_t place) {
    const std::vector<SnapshotInfo>& all = state_.snapshots;
    if (place == 0 || place + 1 == all.size() || all[place - 1].source != all[place + 1].source) return false;
    bool builds = false;
    return !state_.unsound.contains(place - 1) && !state_.unsound.contains(place) &&
           succeeds([&] { builds = buildsOn(repository_.load(all[place]), repository_.load(all[place - 1])); }) &&
           builds;
  }

  void audit(uint32_t place, bool whole = false) {
    SegmentCache cache(repository_.store(), repository_.sealer(), kCatalogCacheBytes);
    for (; place < state_.snapshots.size(); ++place) {
      enter(Phase::kAudit, "audit");
      stage_.tables.erase(kParentsTable);
      state_.audited = place;
      state_.has_base = !whole && mayAuditChanges(place);
      state_.counted = stage_.counters;
      const auto plan = [&] { stage_.tasks = makeAuditor(repository_, cache, state_)->tasks(); };
      if (state_.has_base && succeeds(plan)) return;
      state_.has_base = false;
      if (reading(place, plan)) return;
    }
    enter(Phase::kMark, "list contents");
    scanVersions(kMarkUses);
  }

  // What is wrong with the snapshot as a whole, if anything.
  std::string judgeTotals() const {
    const SnapshotInfo& info = state_.snapshots[state_.audited];
    const SnapshotInfo base = state_.has_base ? state_.snapshots[state_.audited - 1] : SnapshotInfo{};
    const AuditTotals totals = auditTotals(stage_.counters, state_.counted);
    if (totals.roots != (state_.has_base ? 0 : 1)) return "has no root directory";
    if (!totals.names_match) return "has names and objects that do not match";
    if (!totals.all_reached) return "has directories that the root does not reach";
    const uint64_t files = base.files + totals.files;
    const uint64_t directories = base.directories + totals.directories;
    if (files == info.files && directories == info.directories) return {};
    return fmt::format("has {} files and {} directories, not {} and {}", files, directories, info.files,
                       info.directories);
  }

  void endAudit() {
    const uint32_t place = state_.audited;
    const bool defects = counter(stage_.counters, kDefects) != counter(state_.counted, kDefects);
    const std::string wrong = defects ? "" : judgeTotals();
    if (!defects && wrong.empty() && planReach(services_.cache, stage_)) return;
    stage_.tables.erase(kParentsInput);
    if (!defects && wrong.empty()) return audit(place + 1);
    // An audit of changes can only acquit: the fault may be that its base has just been pruned.
    if (state_.has_base) return audit(place, true);
    if (!defects)
      state_.problems.emplace(fmt::format("the catalog of snapshot {} {}", state_.snapshots[place].id, wrong), place);
    state_.unsound.insert(place);
    audit(place + 1);
  }

  void scanVersions(TaskKind kind) {
    VersionPlanner versions;
    forEachSnapshot([&](uint32_t place, const Snapshot& snapshot) { versions.add(place, snapshot); });
    for (const VersionRange& range : versions.finish()) stage_.tasks.push_back(makeTask(kind, range, kScanWeight));
  }

  Repository& repository_;
  Services& services_;
  Stage& stage_;
  State& state_;
};

class Check final : public Program {
 public:
  Check(Repository& repository, ByteView parameters, Services& services)
      : repository_(repository), parameters_(decode<CheckParameters>(parameters)), services_(services) {}

  Resumption mayResume(ByteView begun, const Stage& /*stage*/) override {
    return {begun == encode(parameters_) ? Resumption::kResume : Resumption::kReplace};
  }

  void advance(Stage& stage) override {
    auto state = stage.state.empty() ? State() : decode<State>(stage.state);
    Planner(repository_, services_, stage, state).advance();
    stage.state = encode(state);
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& /*sink*/) override {
    return check::makeWorker(repository_, parameters_, stage, services_);
  }

 private:
  Repository& repository_;
  CheckParameters parameters_;
  Services& services_;
};

}  // namespace

Bytes check::problemKey(std::string_view message, uint32_t place) {
  Bytes key(message);
  Encoder out(key);
  out.byte(0);
  out.fixed32(place);
  return key;
}

std::pair<std::string_view, uint32_t> check::parseProblemKey(ByteView key) {
  Decoder in(key);
  const std::string_view message = in.raw(key.size() - 1 - sizeof(uint32_t));
  in.byte();
  return {message, in.fixed32()};
}

std::unique_ptr<Auditor> check::makeAuditor(Repository& repository, SegmentCache& cache, const State& state) {
  const Snapshot snapshot = repository.load(state.snapshots.at(state.audited));
  const Snapshot base = state.has_base ? repository.load(state.snapshots.at(state.audited - 1)) : Snapshot{};
  return std::make_unique<Auditor>(cache, snapshot.tables, snapshot.root, base, kPackWeight / 2);
}

std::unique_ptr<Program> makeCheck(Repository& repository, ByteView parameters, Services& services) {
  return std::make_unique<Check>(repository, parameters, services);
}

// If there are several, or it is damaged, some packs are merely read early.
uint64_t loadCheckPlace(Repository& repository) {
  uint64_t place = 0;
  for (const std::string& key : listKeys(repository.store(), kPlaces)) {
    damageIn([&] { place = getSealed<uint64_t>(repository.store(), repository.sealer(), key); });
  }
  return place;
}

void saveCheckPlace(Repository& repository, uint64_t place) {
  const std::vector<std::string> older = listKeys(repository.store(), kPlaces);
  putSealed(repository.store(), repository.sealer(), kPlaces + randomName(), place % kRingSize);
  repository.store().remove(older);
}

}  // namespace sheaf
