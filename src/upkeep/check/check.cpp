#include "upkeep/check/check.h"

#include <algorithm>

#include "base/retry.h"
#include "engine/merge.h"
#include "format/lost.h"
#include "repository/sealed_object.h"
#include "store/approach.h"
#include "upkeep/check/audit.h"
#include "upkeep/check/notes.h"
#include "upkeep/check/records.h"
#include "upkeep/check/state.h"
#include "upkeep/joining.h"
#include "upkeep/scratch.h"
#include "upkeep/store_listing.h"
#include "upkeep/versions.h"

namespace sheaf {
namespace {

using namespace check;

// One call of Program::advance().
class Planner {
 public:
  Planner(Repository& repository, Services& services, Stage& stage, State& state)
      : repository_(repository), services_(services), stage_(stage), state_(state) {}

  void advance() {
    if (state_.phase == Phase::kStart) return verifyCatalogs();
    if (state_.phase == Phase::kCatalogs) {
      noteUnreadable();
      return audit();
    }
    const bool reaching = state_.phase == Phase::kAudit && planReach(services_.cache, stage_);
    for (const TableId table : {kPacks, kProblems, kLostBlocks, kAffected, kTotals, kBundles, kDigests, kPlaces})
      planMerge(stage_, table, kMostScratchDepth);
    if (reaching || !stage_.tasks.empty()) return;
    storePlaces(repository_, services_.cache, stage_, kPlaces);
    if (state_.phase == Phase::kAudit) {
      judgeSnapshots();
      enter(Phase::kPacks, "packs");
      if (hasRows(stage_.tables, kPacks)) stage_.tasks.push_back(makeTask(kCheckPacks, KeyRange(), kPackWeight));
    } else if (state_.phase == Phase::kPacks && hasRows(stage_.tables, kLostBlocks)) {
      enter(Phase::kBlame, "find damaged files");
      scanVersions({{kBlame, kObjectsTable}, {kBlame, kLostObjectsTable}});
    } else {
      for (const TableId table : {kPacks, kProblems, kLostBlocks, kAffected})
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
    std::map<TableId, VersionPlanner> tables;
    forEachSnapshot([&](uint32_t place, const Snapshot& snapshot) {
      for (const auto& [id, table] : snapshot.tables) tables[id].add(place, snapshot, id);
    });
    for (const auto& [id, versions] : tables) {
      for (const VersionRange& range : versions.finish())
        stage_.tasks.push_back(makeTask(kFindSegments, range, kPackWeight));
    }
  }

  void noteUnreadable() {
    TableReader problems(services_.cache, tableOf(stage_.tables, kProblems));
    for (Cursor rows = problems.scan({}); rows.row() != nullptr; rows.next())
      markUnreadable(parseProblemKey(rows.row()->key).second);
  }

  // The same pass lists the contents that are in use.
  void audit() {
    enter(Phase::kAudit, "audit");
    scanVersions({{kAuditNames, kNamesTable},
                  {kAuditNotes, kNotesTable},
                  {kAuditObjects, kObjectsTable},
                  {kMarkLost, kLostObjectsTable}});
    for (const ObjectKind& kind : {stored::kPacks, stored::kLargeBundles})
      stage_.tasks.push_back(makeTask(kListBundles, FolderPart{kind.folder()}, kPackWeight));
  }

  void judgeSnapshots() {
    TableReader problems(services_.cache, tableOf(stage_.tables, kProblems));
    for (Cursor rows = problems.scan({}); rows.row() != nullptr; rows.next())
      state_.unsound.insert(parseProblemKey(rows.row()->key).second);
    std::map<uint32_t, Totals> totals = readTotals(services_.cache, stage_.tables);
    for (uint32_t place = 0; place < state_.snapshots.size(); ++place) {
      const SnapshotInfo& info = state_.snapshots[place];
      std::string wrong = judgeTotals(totals[place], info);
      if (const uint32_t with_lost = state_.placeWithLost(place); wrong.empty() && state_.roots.contains(with_lost)) {
        wrong = judgeShape(totals[with_lost]);
        if (!wrong.empty()) wrong += ", in ~lost";
      }
      if (!wrong.empty() && state_.unsound.insert(place).second)
        state_.problems.emplace(fmt::format("the catalog of snapshot {} {}", info.id, wrong), place);
    }
    stage_.counters[std::string(kUnaudited)] = state_.unsound.size();
    stage_.tables.erase(kTotals);
  }

  void scanVersions(const std::multimap<TaskKind, TableId>& tables) {
    std::map<TaskKind, VersionPlanner> planners;
    forEachSnapshot([&](uint32_t place, const Snapshot& snapshot) {
      state_.roots[place] = snapshot.root;
      for (const auto& [kind, table] : tables) planners[kind].add(place, snapshot, table);
      const auto isUsed = [&](TableId table) { return hasRows(snapshot.tables, table); };
      if (state_.phase != Phase::kAudit || std::ranges::none_of(kLostTables, isUsed)) return;
      const Snapshot whole = withLost(snapshot);
      state_.roots[state_.placeWithLost(place)] = snapshot.root;
      for (const auto& [kind, table] : tables) {
        if (kind != kMarkLost) planners[kind].add(state_.placeWithLost(place), whole, table);
      }
    });
    for (const auto& [kind, planner] : planners) {
      for (const VersionRange& range : planner.finish()) stage_.tasks.push_back(makeTask(kind, range, kScanWeight));
    }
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
    other.started = parameters_.started;
    other.skip_offline = parameters_.skip_offline;
    return {encode(other) == encode(parameters_) ? Resumption::kResume : Resumption::kReplace};
  }

  void advance(Stage& stage) override {
    auto state = stage.state.empty() ? State() : decode<State>(stage.state);
    Planner(repository_, services_, stage, state).advance();
    if (stage.last) state.carried = parameters_.carried;
    if (stage.last && leavesSuspects()) {
      state.carried.insert(
          {fmt::format("an earlier check has found more than the {} damaged packs that it can note. `sheaf "
                       "check --read-data` finds the others, and `--repair --from` mends them",
                       kMostSuspects),
           kUnlisted});
    }
    stage.state = encode(state);
  }

  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return check::makeWorker(repository_, parameters_, stage, services_, sink);
  }

  void conclude(const Stage& last) override {
    if (isReadThroughInventory(repository_.access().location)) return;
    CheckFindings findings(repository_, services_.cache, last.state);
    const std::vector<std::string> reports = listKeys(repository_.store(), stored::kDamageReports.folder());
    const bool noted = tryWriting("the damage", [&] { findings.tellBackups(); });
    if (noted && parameters_.isInstalment()) {
      tryWriting("where to go on", [&] { saveCheckPlace(repository_, parameters_.read_from + parameters_.read_size); });
    }
    CheckRecord record{parameters_.started};
    const auto count = [&](const Problem& problem) { record.problems += problem.harmless ? 0 : 1; };
    checkRecords(repository_, findings, count);
    findings.forEachProblem(count);
    findings.visitDoubt(count);
    findings.forEachFile([&](const DamagedFile&) { ++record.damaged_files; });
    std::set<PackId> suspects = findings.damagedPacks();
    // Then a block that no catalog has led to may yet be in use.
    const bool is_blind = record.problems > 0 && findings.isBlind(last.counters);
    const std::set<PackId> read = is_blind ? std::set<PackId>() : parameters_.suspects;
    const bool stays_cut = leavesSuspects(is_blind);
    record.is_cut = suspects.size() == kMostSuspects || stays_cut;
    if (stays_cut || read != parameters_.suspects) {
      CheckRecord last = loadCheckRecord(repository_).value_or(CheckRecord{});
      record.stretches = std::move(last.stretches);
      record.sequences = std::move(last.sequences);
    }
    findings.describeSnapshots(record);
    for (const PackId& pack : unreadSuspects(repository_, read)) {
      if (suspects.insert(pack).second) record.untraced_packs.insert(pack);
    }
    record.damaged_packs.assign(suspects.begin(), suspects.end());
    tryWriting("the result", [&] { saveCheckRecord(repository_, record); });
    if (noted && !record.is_cut && record.untraced_packs.empty())
      tryWriting("what is mended", [&] { findings.endEarlierReports(reports, parameters_.suspects); });
  }

 private:
  // Another check may have cut its list meanwhile.
  bool leavesSuspects(bool is_blind = false) {
    return (is_blind || parameters_.read_size < kRingSize) &&
           loadCheckRecord(repository_).value_or(CheckRecord{}).is_cut;
  }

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

std::unique_ptr<Program> makeCheck(Repository& repository, ByteView parameters, Services& services) {
  return std::make_unique<Check>(repository, parameters, services);
}

}  // namespace sheaf
