// A filter's lead.

#include "catalog/lineage.h"
#include "catalog/reach.h"
#include "repository/bundles.h"
#include "upkeep/check/audit.h"
#include "upkeep/filter/filter.h"
#include "upkeep/filter/tasks.h"

namespace sheaf::filter {
namespace {

// Marks are looked up one by one.
constexpr size_t kScratchDepth = 8;

struct Lead {
  Filter& filter;
  Stage& stage;
  State& state;
  StageCursor& cursor = state.cursor;

  static bool merge(std::span<const TableId> /*tables*/) { return false; }

  void scan(TableId table, TaskKind kind) const {
    if (hasRows(stage.tables, table)) stage.tasks.push_back(makeTask(kind, KeyRange(), kPackWeight));
  }

  void forEachToWrite(const std::function<void(uint32_t place)>& visit) const {
    for (uint32_t place = 0; place < state.snapshots.size(); ++place) {
      if (!state.snapshots[place].stays) visit(place);
    }
  }

  Snapshot load(size_t place) const { return filter.repository.load(state.snapshots[place].info); }

  void spawn(const VersionPlanner& versions, AnyKind kind) const {
    for (const VersionRange& range : versions.finish()) stage.tasks.push_back(makeTask(kind.value, range, kScanWeight));
  }

  void scanTrees(TableId table, TaskKind kind) const {
    VersionPlanner versions;
    for (size_t place = 0; place < state.snapshots.size(); ++place)
      versions.add(place, std::ranges::count(kLostTables, table) > 0 ? load(place) : withLost(load(place)), table);
    spawn(versions, kind);
  }
};

void findLastingMounts(Lead& run, const Snapshot& snapshot) {
  SegmentCache cache(run.filter.repository.store(), run.filter.repository.sealer());
  TableReader objects(cache, tableOf(snapshot.tables, kObjectsTable));
  for (const auto& [mount, id] : mountsIn(objects)) {
    if (isLasting(snapshot, id)) run.state.lasting_mounts.insert(mount);
  }
}

void begin(Lead& run) {
  run.filter.begin(run.state);
  std::map<std::string, uint32_t> lineages;
  Snapshot last;
  for (uint32_t place = 0; place < run.state.snapshots.size() && run.state.refusal.empty(); ++place) {
    Snapshot snapshot = run.load(place);
    Subject& subject = run.state.snapshots[place];
    const bool follows = place > 0 && isSameFilesystem(last, snapshot);
    const uint32_t number = follows ? run.state.snapshots[place - 1].lineage : place;
    subject.root = snapshot.root;
    subject.label = idKey(snapshot.root) + labelOf(snapshot);
    subject.lineage = lineages.try_emplace(subject.label, number).first->second;
    subject.has_own_ids = !isLasting(snapshot, snapshot.root);
    if (!run.filter.selection.extracts()) findLastingMounts(run, snapshot);
    last = std::move(snapshot);
  }
}

void planDescent(Lead& run) {
  const Matcher matcher(run.filter.selection, run.filter.repository.sealer());
  std::map<std::pair<ObjectId, std::optional<Bytes>>, SnapshotSet> roots;
  for (size_t place = 0; const Subject& subject : run.state.snapshots)
    roots[{subject.root, matcher.rootState(subject.info.location)}].add(place++);
  for (const auto& [root, snapshots] : roots)
    run.stage.tasks.push_back(makeTask(kDescend, Descent{{{root.first, root.second, snapshots}}}));
}

void planChoosingOwned(Lead& run) { run.scan(kOwned, kChooseOwned); }

void planRewriting(Lead& run) {
  std::map<TableId, VersionPlanner> versions;
  run.forEachToWrite([&](uint32_t place) {
    const Snapshot snapshot = run.load(place);
    for (const TreeTable table : kTreeTables) versions[table.id].add(place, snapshot, table.id);
    run.stage.tasks.push_back(makeTask(kPlanSides, place));
  });
  for (const auto& [table, planner] : versions) run.spawn(planner, kRewrite + table);
}

void planAudit(Lead& run) {
  constexpr std::array kAudits{std::pair{kNamesTable, kAuditNames}, std::pair{kObjectsTable, kAuditObjects},
                               std::pair{kNotesTable, kAuditNotes}};
  TableReader entries(run.filter.services.cache, tableOf(run.stage.tables, kEntries));
  std::map<TableId, VersionPlanner> versions;
  run.forEachToWrite([&](uint32_t place) {
    const Snapshot snapshot{.info = run.state.snapshots[place].info, .tables = tablesOf(entries, place)};
    for (const auto& [table, kind] : kAudits) {
      versions[table].add(place, snapshot, table);
      if (hasRows(snapshot.tables, kLostNamesTable))
        versions[table].add(run.state.placeWithLost(place), withLost(snapshot), table);
    }
  });
  for (const auto& [table, kind] : kAudits) run.spawn(versions[table], kind);
}

void planManifests(Lead& run) {
  const std::vector<Counts> counts = run.filter.counts(run.stage, run.state);
  auto totals = check::readTotals(run.filter.services.cache, run.stage.tables);
  run.forEachToWrite([&](uint32_t place) {
    const SnapshotInfo& original = run.state.snapshots[place].info;
    SnapshotInfo expected = run.filter.selection.extracts() ? SnapshotInfo() : original;
    expected.files += counts[place].sums.files;
    expected.directories += counts[place].sums.directories;
    std::string wrong = check::judgeTotals(totals[place], expected);
    if (const auto lost = totals.find(run.state.placeWithLost(place)); lost != totals.end() && wrong.empty())
      wrong = check::judgeTotals(lost->second, {.files = lost->second.files, .directories = lost->second.directories});
    if (!wrong.empty()) fail(Fault::kDamaged, "what is left of snapshot {} {}", original.id, wrong);
    run.stage.tasks.push_back(makeTask(kStage, place, kPackWeight));
  });
}

bool byOwner(Lead& run) { return run.filter.selection.isByOwner(); }
bool erasesAgain(Lead& run) { return run.state.mode == Mode::kEraseAgain; }
bool leavesAgain(Lead& run) { return run.state.mode == Mode::kLeaveAgain; }
bool selects(Lead& run) { return run.state.mode == Mode::kSelect; }
bool hasSelection(Lead& run) { return selects(run) || leavesAgain(run); }
bool erases(Lead& run) { return !run.filter.selection.extracts(); }

void planFollowingTrails(Lead& run) {
  for (const std::string& key : run.state.trails) run.stage.tasks.push_back(makeTask(kFollowTrail, key));
}

void planOwnTrail(Lead& run) {
  run.scan(kMet, kStoreIds);
  run.scan(kContents, kStoreContents);
}

void planRecalling(Lead& run, const std::vector<std::string>& keys) {
  for (const std::string& key : keys) run.stage.tasks.push_back(makeTask(kRecall, key));
}

// It is not chosen yet, since it may be new.
void setSelectedAside(Lead& run) {
  moveTable(run.stage.tables, byOwner(run) ? kOwned : kMet, kInside);
  run.stage.tables.erase(kChosenNames);
}

void planFindingTraces(Lead& run) {
  if (hasRows(run.stage.tables, kContents)) run.scanTrees(kObjectsTable, kFindSharers);
  if (!hasRows(run.stage.tables, kErasedNames)) return;
  run.scanTrees(kObjectsTable, kFindDeletedBacklinks);
  run.scanTrees(kNamesTable, kFindDeletedNames);
}

void planFindingMentions(Lead& run) {
  run.forEachToWrite([&](uint32_t place) { run.stage.tasks.push_back(makeTask(kFindMentions, place, kPackWeight)); });
}

bool remembers(Lead& run) { return run.state.remembers_all; }
bool leavesNames(Lead& run) { return run.filter.selection.elsewhere == Selection::Elsewhere::kLeave; }

// A file that shares some contents may have more. And nights that come late may keep what the erasure had taken.
void planAllContents(Lead& run) {
  run.scan(kMet, kNoteContents);
  planRecalling(run, run.state.erased);
}

void planRemembering(Lead& run) {
  if (selects(run) && !run.state.own_erased.empty()) run.scan(kChosenNames, kRememberTops);
  if (!remembers(run)) return;
  if (run.state.stores_selection) run.stage.tasks.push_back(makeTask(kRememberSelection, Bytes()));
  run.scan(kMet, leavesNames(run) ? kRememberVersions : kRememberRows);
  run.scan(kContents, kRememberContents);
  run.scan(kSpared, kRememberSpared);
}

bool mayLeaveOnTape(Lead& run) {
  return run.state.names_cold_bundles && hasLargeBundles(run.filter.repository.store());
}

void planPackUses(Lead& run) {
  // A large file that shares some contents may have more.
  if (run.filter.selection.elsewhere == Selection::Elsewhere::kChoose) run.scan(kMet, kNoteContents);
  run.scanTrees(kObjectsTable, kMarkPackUses);
}

bool hasWidened(Lead& run) {
  return run.filter.selection.elsewhere == Selection::Elsewhere::kChoose &&
         counter(run.stage.counters, kWidened) > counter(run.cursor.counted, kWidened);
}

template <TableId kTable>
bool has(Lead& run) {
  return hasRows(run.stage.tables, kTable);
}

template <TableId kTable, TaskKind kKind>
void scan(Lead& run) {
  run.scan(kTable, kKind);
}

template <TableId kTable, TaskKind kKind>
void scanTrees(Lead& run) {
  run.scanTrees(kTable, kKind);
}

std::span<const StageRow<Lead>> stages() {
  static const std::vector<StageRow<Lead>> kRows{
      {.id = "begin", .shown = "find", .plan = begin, .jumps = {{hasSelection, "descend"}, {erasesAgain, "recall"}}},
      {.id = "spoilt", .shown = "find", .plan = scanTrees<kObjectsTable, kFindSpoilt>},
      {.id = "recount", .shown = "find", .plan = scan<kSpoilt, kCountSpoilt>, .jumps = {{nullptr, "lost"}}},
      {.id = "recall", .shown = "find", .plan = [](Lead& run) { planRecalling(run, run.state.erased); }},
      {.id = "traces", .shown = "find", .plan = planFindingTraces},
      {.id = "carried",
       .shown = "find",
       .plan = [](Lead& run) { run.scan(kShared, leavesAgain(run) ? kFindCarriedInside : kFindCarried); },
       .jumps = {{nullptr, "others"}}},
      {.id = "descend", .shown = "find", .due = [](Lead& run) { return !byOwner(run); }, .plan = planDescent},
      {.id = "owned", .shown = "find", .due = byOwner, .plan = scanTrees<kObjectsTable, kFindOwned>},
      {.id = "inside",
       .shown = "find",
       .due = leavesAgain,
       .plan = setSelectedAside,
       .jumps = {{leavesAgain, "recall"}}},
      {.id = "others", .shown = "find", .due = has<kOwned>, .plan = scanTrees<kNamesTable, kFindOthers>},
      {.id = "choose",
       .shown = "find",
       .plan = planChoosingOwned,
       .finish = [](Lead& run) { run.stage.tables.erase(kOwned); },
       .jumps = {{[](Lead& run) { return !selects(run); }, "lost"}}},
      {.id = "trails", .shown = "find", .plan = planFollowingTrails},
      {.id = "originals", .shown = "find", .due = erases, .plan = scanTrees<kLostOriginalsTable, kFindOriginals>},
      {.id = "stand-ins", .shown = "find", .due = erases, .plan = scanTrees<kLostOriginalsTable, kFindStandIns>},
      {.id = "widen", .shown = "find", .due = erases, .plan = scan<kMet, kWiden>, .jumps = {{hasWidened, "originals"}}},
      {.id = "contents", .shown = "find", .due = erases, .plan = scan<kMet, kNoteContents>},
      {.id = "sharers", .shown = "find", .due = has<kContents>, .plan = scanTrees<kObjectsTable, kFindSharers>},
      {.id = "shared", .shown = "find", .plan = scan<kShared, kWidenToSharers>},
      {.id = "lost",
       .shown = "find",
       .due = [](Lead& run) { return erases(run) && has<kMet>(run); },
       .plan = scanTrees<kLostNamesTable, kFindLost>},
      {.id = "emptied", .shown = "find", .plan = planChoosingOwned},
      {.id = "uses", .shown = "find", .due = mayLeaveOnTape, .plan = planPackUses},
      {.id = "copies", .shown = "find", .plan = scan<kPackUses, kFindColdCopies>},
      {.id = "cold", .shown = "find", .plan = scan<kColdShares, kFindCold>},
      {.id = "tops", .shown = "find", .plan = [](Lead& run) { planRecalling(run, run.state.tops); }},
      {.id = "stubs", .shown = "find", .due = has<kTops>, .plan = scanTrees<kNamesTable, kFindStubs>},
      {.id = "cut", .shown = "find", .plan = scan<kMet, kCut>},
      {.id = "mentions",
       .shown = "find",
       .due = has<kTops>,
       .plan = planFindingMentions,
       .jumps = {{[](Lead& run) { return !run.filter.approve(run.stage, run.state); }, "end"}}},
      {.id = "rewrite", .shown = "write", .plan = planRewriting},
      {.id = "gather", .shown = "write", .plan = scan<kOutput, kGather>},
      {.id = "audit", .shown = "seal", .plan = planAudit},
      {.id = "reach",
       .shown = "seal",
       .plan = [](Lead& run) { planReach(run.filter.services.cache, run.stage); },
       .repeats = true},
      {.id = "trail",
       .shown = "seal",
       .due = [](Lead& run) { return !run.state.own_trail.empty(); },
       .plan = planOwnTrail},
      {.id = "all contents", .shown = "seal", .due = remembers, .plan = planAllContents},
      {.id = "spared",
       .shown = "seal",
       .due = [](Lead& run) { return remembers(run) && leavesNames(run) && hasRows(run.stage.tables, kContents); },
       .plan = scanTrees<kObjectsTable, kFindSpared>},
      {.id = "remember", .shown = "seal", .plan = planRemembering},
      {.id = "manifests", .shown = "seal", .plan = planManifests},
      {.id = "end", .shown = "publish", .plan = [](Lead& run) { run.stage.last = true; }},
  };
  return kRows;
}

void requireNoProblem(SegmentCache& cache, const Stage& stage, const State& state) {
  TableReader problems(cache, tableOf(stage.tables, kProblems));
  const Cursor first = problems.scan({});
  if (first.row() == nullptr) return;
  const auto [message, place] = check::parseProblemKey(first.row()->key);
  if (place == check::kNoSnapshot) fail(Fault::kDamaged, "{}", message);
  fail(Fault::kDamaged, "in what is left of snapshot {}, {}", state.snapshots[place % state.snapshots.size()].info.id,
       message);
}

}  // namespace

void Filter::advance(Stage& stage) {
  State state = stage.state.empty() ? State() : decode<State>(stage.state);
  for (TableId table = kMet; table < kTableEnd; ++table) planMerges(stage, {table}, kScratchDepth);
  planMerges(stage, {kProblems, check::kTotals}, kMostScratchDepth);
  if (!stage.tasks.empty()) return;
  const auto damage = damageIn([&] {
    requireNoProblem(services.cache, stage, state);
    Lead run{*this, stage, state};
    StageDriver(stages(), run).advance();
  });
  if (damage)
    state.refusal = fmt::format("{}. `sheaf check` names the damaged snapshots: mend or forget them first", *damage);
  if (!state.refusal.empty()) {
    stage.tasks.clear();
    stage.tables.erase(kStaged);
    stage.last = true;
  }
  stage.state = stage.last ? result(stage, state) : encode(state);
}

std::string Filter::rowOf(const Stage& stage) const {
  return stage.last ? stage.name : decode<State>(stage.state).cursor.row;
}

std::vector<Counts> Filter::counts(const Stage& stage, const State& state) {
  TableReader table(services.cache, tableOf(stage.tables, kCounts));
  std::vector<Counts> all(state.snapshots.size());
  for (size_t place = 0; place < all.size(); ++place) all[place] = countsOf(table, place);
  return all;
}

void Filter::forEachPrepared(const Stage& last, const std::function<void(ByteView)>& visit) {
  TableReader table(services.cache, tableOf(last.tables, kStaged));
  for (Cursor rows = table.scan({}); rows.row(); rows.next()) visit(rows.row()->value);
}

}  // namespace sheaf::filter
