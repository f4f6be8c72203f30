#include "upkeep/check/check.h"

#include <algorithm>

#include "base/retry.h"
#include "engine/merge.h"
#include "upkeep/check/audit.h"
#include "upkeep/check/notes.h"
#include "upkeep/check/records.h"
#include "upkeep/check/state.h"
#include "upkeep/scratch.h"
#include "upkeep/store_listing.h"
#include "upkeep/versions.h"

namespace sheaf {
namespace {

using namespace check;

constexpr size_t kSegmentsInTask = 16;
constexpr uint64_t kSegmentBytesInTask = 4 * kMiB;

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
    for (const TableId table : {kPacks, kProblems, kLostBlocks, kAffected, kBundles, kDigests})
      planMerge(stage_, table, kMostScratchDepth);
    if (!stage_.tasks.empty()) return;
    if (state_.phase == Phase::kMark) {
      enter(Phase::kPacks, "packs");
      if (hasRows(stage_.tables, kPacks)) stage_.tasks.push_back(makeTask(kCheckPacks, KeyRange(), kPackWeight));
    } else if (state_.phase == Phase::kPacks && hasRows(stage_.tables, kLostBlocks)) {
      enter(Phase::kBlame, "find damaged files");
      scanVersions(kBlame);
    } else {
      for (const TableId table : {kProblems, kLostBlocks, kAffected})
        state_.findings[table] = tableOf(stage_.tables, table);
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
    std::vector<HeldSegment> held;
    for (auto& [object, segment] : segments) held.push_back(std::move(segment));
    stage_.tasks = verifyingTasks(std::move(held));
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

  enum class Scope : uint8_t { kAny, kWhole };

  bool passesHere(SegmentCache& cache, uint32_t place) {
    bool passes = false;
    succeeds([&] {
      const Snapshot base = state_.has_base ? repository_.load(state_.snapshots[place - 1]) : Snapshot{};
      passes = passesSmallAudit(repository_, cache, repository_.load(state_.snapshots[place]), base);
    });
    return passes;
  }

  void audit(uint32_t place, Scope scope = Scope::kAny) {
    SegmentCache cache(repository_.store(), repository_.sealer(), kCatalogCacheBytes);
    for (; place < state_.snapshots.size(); ++place) {
      enter(Phase::kAudit, "audit");
      stage_.tables.erase(kParentsTable);
      state_.audited = place;
      state_.has_base = scope == Scope::kAny && mayAuditChanges(place);
      scope = Scope::kAny;
      if (!state_.unreadable.contains(place) && passesHere(cache, place)) continue;
      state_.counted = stage_.counters;
      const auto plan = [&] { stage_.tasks = makeAuditor(repository_, cache, state_)->tasks(); };
      if (state_.has_base && succeeds(plan)) return;
      state_.has_base = false;
      if (reading(place, plan)) return;
    }
    enter(Phase::kMark, "list contents");
    scanVersions(kMarkUses);
    stage_.tasks.push_back(makeTask(kListBundles, FolderPart{stored::kPacks.folder()}, kPackWeight));
  }

  void endAudit() {
    const uint32_t place = state_.audited;
    const bool defects = counter(stage_.counters, kDefects) != counter(state_.counted, kDefects);
    const SnapshotInfo base = state_.has_base ? state_.snapshots[place - 1] : SnapshotInfo{};
    const AuditTotals totals = auditTotals(stage_.counters, state_.counted);
    const std::string wrong = defects ? "" : judgeTotals(totals, state_.snapshots[place], base);
    if (!defects && wrong.empty() && planReach(services_.cache, stage_)) return;
    stage_.tables.erase(kParentsInput);
    if (!defects && wrong.empty()) return audit(place + 1);
    // An audit of changes can only acquit: the fault may be that its base has just been pruned.
    if (state_.has_base) return audit(place, Scope::kWhole);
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
    // A quick check may have changed the suspects since.
    auto other = decode<CheckParameters>(begun);
    other.suspects = parameters_.suspects;
    // A run of an older release has no date, and starts anew.
    if (other.started != Time{}) other.started = parameters_.started;
    return {encode(other) == encode(parameters_) ? Resumption::kResume : Resumption::kReplace};
  }

  void advance(Stage& stage) override {
    auto state = stage.state.empty() ? State() : decode<State>(stage.state);
    Planner(repository_, services_, stage, state).advance();
    stage.state = encode(state);
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return check::makeWorker(repository_, parameters_, stage, services_, sink);
  }

  void conclude(const Stage& last) override {
    CheckFindings findings(repository_, services_.cache, last.state);
    const bool noted = tryWriting("the damage", [&] { findings.tellBackups(); });
    if (noted && parameters_.isInstalment()) {
      tryWriting("where to go on", [&] { saveCheckPlace(repository_, parameters_.read_from + parameters_.read_size); });
    }
    CheckRecord record{parameters_.started};
    const auto count = [&](const Problem& problem) { record.problems += problem.harmless ? 0 : 1; };
    checkRecords(repository_, count);
    findings.forEachProblem(count);
    findings.forEachFile([&](const DamagedFile&) { ++record.damaged_files; });
    std::set<PackId> suspects = findings.damagedPacks();
    suspects.merge(unreadSuspects(repository_, parameters_.suspects));
    record.damaged_packs.assign(suspects.begin(), suspects.end());
    tryWriting("the result", [&] { saveCheckRecord(repository_, record); });
  }

 private:
  Repository& repository_;
  CheckParameters parameters_;
  Services& services_;
};

}  // namespace

std::vector<Task> check::verifyingTasks(std::vector<HeldSegment> segments) {
  std::vector<Task> tasks;
  std::vector<HeldSegment> batch;
  uint64_t bytes = 0;
  for (auto next = segments.begin(); next != segments.end();) {
    batch.push_back(std::move(*next));
    bytes += batch.back().segment.size;
    if (++next != segments.end() && batch.size() < kSegmentsInTask && bytes < kSegmentBytesInTask) continue;
    tasks.push_back(makeTask(kVerifySegments, std::exchange(batch, {}), kPackWeight));
    bytes = 0;
  }
  return tasks;
}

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

}  // namespace sheaf
