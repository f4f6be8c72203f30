#include "backup/projects/rows.h"

#include "backup/projects/tops.h"
#include "backup/relist/project_proofs.h"
#include "backup/run/project_patterns.h"
#include "backup/walk/rescan_entries.h"
#include "browse/projects.h"
#include "catalog/lineage.h"
#include "engine/merge.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

// Of one task. It holds some hundred bytes for each, and for each directory above them.
constexpr uint64_t kLeastPostings = 64;
constexpr uint64_t kMostPostings = 65536;
// Where the requests would allow fewer.
constexpr uint64_t kTasksForAllCores = 128;
// What is left by then lies in long chains, which one task climbs faster than a stage for each level.
constexpr uint32_t kMostClimbs = 64;
// Hourly runs must not push one out before the morning check has shown it.
constexpr size_t kMostVanishings = 100;

// The last row of kProjectCountsTable. The others are those of kProjectsTable that judgeEmpty() may change.
struct ProjectTotals {
  ProjectCounts counts;  // without the states of those
  Sums root;
};

// Otherwise it stays in a walker's cache, however many rows are looked up.
bool isLarge(const Table& sums) { return storedBytes(sums) > 2 * tableShape().segment_bytes; }

// So many one task climbs faster than a stage for each level would, which takes some requests in a row.
uint64_t fewPostings(SegmentCache& cache, const Tables& tables) {
  const uint64_t request = cache.state().store.requestCostBytes();
  const uint64_t by_work = request / 32;
  // It looks nothing up.
  if (countsAnew(tables)) return std::max<uint64_t>(std::min<uint64_t>(by_work, tableShape().segment_bytes / 256), 4);
  const uint64_t by_requests = isLarge(allSums(tables)) ? 32 * tableShape().segment_bytes / (request + 1) : by_work;
  return std::clamp<uint64_t>(std::min(by_work, by_requests), 4, kMostPostings);
}

Partitioning climbing(SegmentCache& cache, const Tables& tables, size_t width) {
  const Table postings = tableOf(tables, inputOf(kPostingsTable));
  Table read = countsAnew(tables) ? Table{} : allSums(tables);
  append(read, postings);
  const uint64_t few = fewPostings(cache, tables);
  const uint64_t most = std::clamp(rowCount(postings) / kTasksForAllCores, few, kMostPostings);
  return {BackupTask::kClimb, joinRows(cache, postings, read, std::min(few, kLeastPostings), most), kIdBytes,
          shareOf(width, countsAnew(tables) ? 2 : 1)};
}

Partitioning postingAll(size_t width) { return {BackupTask::kPostAll, 262144, kIdBytes, shareOf(width, 2)}; }

void postAll(Walk& walk, const KeyRange& range, Step& step) {
  if (spawnPartitions(walk.catalog.objects, range, postingAll(walk.source.info().width), step)) return;
  Postings postings(walk.catalog.root);
  const std::optional<ObjectRecord> none;
  for (Cursor rows = walk.catalog.objects.scan(range); rows.row(); yieldIfBusy()) {
    const ObjectId id = keyId(rows.row()->key);
    std::optional<ObjectRecord> record;
    std::vector<ObjectId> parents;
    for (; rows.row() && keyId(rows.row()->key) == id; rows.next()) {
      const ObjectKey key = parseObjectKey(rows.row()->key);
      if (key.part == ObjectPart::kRecord) record = decodeRecord(rows.row()->value);
      if (key.part == ObjectPart::kBacklink) parents.push_back(key.parent);
    }
    postings.addChange({id, none}, {id, record, parents});
  }
  postings.write("all" + encode(range), step);
}

void climb(Walk& walk, const KeyRange& range, Step& step) {
  const Partitioning how = climbing(walk.cache, walk.tables, walk.source.info().width);
  if (!spawnPartitions(walk.table(inputOf(kPostingsTable)), range, how, step))
    Climb(walk.cache, walk.tables, walk.catalog.root, range).run(step);
}

// By id. The row for the rest has the root's.
using LastRows = std::unordered_map<ObjectId, ProjectRow, IdHash>;

LastRows readLastRows(BackupContext& context, Walk& walk) {
  LastRows last;
  TableReader table(walk.cache, tableOf(context.base(walk.state).tables, kProjectsTable));
  for (Cursor rows = table.scan({}); rows.row(); rows.next(), yieldIfBusy()) {
    const auto row = decode<ProjectRow>(rows.row()->value);
    last.emplace(row.id, row);
  }
  return last;
}

bool hasNewPatterns(BackupContext& context, const BackupState& state) {
  return context.handover(state).projects != projectPatterns(context.parameters.projects);
}

std::vector<ProjectTop> topsOf(BackupContext& context, Walk& walk, Climb& climb, uint64_t& mounts_above) {
  return findProjects(
      walk, projectRules(context.parameters.projects),
      [&](ObjectId id) { return climb.sumsOf({{id}})[0].sums.directories > 0; }, mounts_above);
}

std::vector<WantedSums> wantedSums(const std::vector<ProjectTop>& tops, const LastRows& last_rows) {
  std::vector<WantedSums> wanted;
  wanted.reserve(tops.size());
  for (const ProjectTop& top : tops) {
    wanted.push_back({top.id});
    // A row's bytes stop at that.
    if (const auto last = last_rows.find(top.id); last != last_rows.end() && last->second.bytes < INT64_MAX)
      wanted.back().last = Sums{last->second.files, last->second.directories, ByteSum::of(last->second.bytes)};
  }
  return wanted;
}

// The sums are not final, so it may overlook some. The last task then looks those up.
void findTops(BackupContext& context, Walk& walk, Step& step) {
  Climb climb(walk.cache, walk.tables, walk.catalog.root, {});
  // The upper directories have no rows yet.
  if (Step unused(step.stamp()); countsAnew(walk.tables)) climb.run(unused);
  uint64_t mounts_above = 0;
  std::vector<WantedSums> wanted = wantedSums(topsOf(context, walk, climb, mounts_above), readLastRows(context, walk));
  std::ranges::sort(wanted, {}, &WantedSums::directory);
  for (auto first = wanted.begin(); first != wanted.end();) {
    const auto end = first + std::min<ptrdiff_t>(kLeastPostings, wanted.end() - first);
    step.spawn(makeTask(BackupTask::kFetchTops, std::vector(std::exchange(first, end), end),
                        shareOf(walk.source.info().width, 1)));
  }
}

void fetchTops(Walk& walk, const std::vector<WantedSums>& wanted, Step& step) {
  const std::vector<DirectorySums> rows = Climb(walk.cache, walk.tables, walk.catalog.root, {}).sumsOf(wanted);
  for (size_t i = 0; i < rows.size(); ++i)
    step.put(kTopSumsTable, idKey(wanted[i].directory), rows[i].parent ? encode(rows[i]) : Bytes());
}

class RowWriter {
 public:
  RowWriter(BackupContext& context, Walk& walk, const NightClaim& claim, Step& step)
      : context_(context), walk_(walk), claim_(claim), step_(step) {}

  void run() {
    const ObjectId root = walk_.catalog.root;
    Climb climb(walk_.cache, walk_.tables, root, {});
    climb.run(step_);
    std::vector<ProjectTop> tops = topsOf(context_, walk_, climb, mounts_above_);
    addOwnNotes(walk_, tops);
    noteVanished(tops);
    if (last_rows_.contains(root)) history_is_lost_ = last_rows_.at(root).lacks_history;
    // The rest may have gained a project that was not saved.
    if (hasNewPatterns(context_, walk_.state)) last_rows_.erase(root);
    const std::vector<DirectorySums> below = climb.sumsOf(wantedSums(tops, last_rows_));
    DirectorySums rest = climb.sumsOf({{root}})[0];
    totals_.root = rest.sums;
    matchByPaths(tops);
    for (size_t i = 0; i < tops.size(); ++i, yieldIfBusy()) {
      write(tops[i], below[i]);
      rest = {root, rest.sums - below[i].sums, rest.marks - below[i].marks};
    }
    std::vector<ProjectTop> own{{.id = root}};
    addOwnNotes(walk_, own);
    write({.id = root, .is_unlisted = own[0].is_unlisted}, rest);
    step_.put(kProjectCountsTable, "totals", encode(totals_));
  }

 private:
  // The next build of an image gives a directory's id to another.
  void matchByPaths(const std::vector<ProjectTop>& tops) {
    const Snapshot& base = context_.base(walk_.state);
    TableReader rows(walk_.cache, tableOf(base.tables, kProjectsTable));
    for (const ProjectTop& top : tops) {
      if (!walk_.state.base || isLasting(base, top.id)) continue;
      last_rows_.erase(top.id);
      if (const std::optional<Bytes> row = rows.get('/' + top.path))
        (last_rows_[top.id] = decode<ProjectRow>(*row)).id = top.id;
    }
  }

  void noteVanished(const std::vector<ProjectTop>& tops) {
    // Another filesystem has other ids, and its projects are then known by their paths.
    const std::optional<SnapshotInfo> former = walk_.state.former ? walk_.state.former->info : std::nullopt;
    const auto rest = last_rows_.find(context_.base(walk_.state).root);
    if (rest == last_rows_.end() && !former) return;
    if (!former) vanishings_ = rest->second.vanishings;
    const auto stayed = std::ranges::count_if(tops, [&](const ProjectTop& top) { return last_rows_.contains(top.id); });
    if (stayed + 1 == std::ssize(last_rows_)) return;
    std::vector<Project> now;
    now.reserve(tops.size());
    for (const ProjectTop& top : tops) now.push_back({top.path, {top.id}});
    SnapshotReader last(walk_.cache, former ? context_.repository.load(*former) : context_.base(walk_.state));
    const std::vector<Project> before = readProjects(last);
    if (former && !before.empty() && before.front().path.empty()) vanishings_ = before.front().row.vanishings;
    totals_.counts.vanished = vanishedOf(before, now, walk_.catalog.objects).size();
    if (totals_.counts.vanished == 0) return;
    if (vanishings_.size() == kMostVanishings) vanishings_.erase(vanishings_.begin());
    // The run may have begun days ago, and the morning check names it only for so long.
    const Time noticed = context_.parameters.date ? claim_.tonight : std::max(claim_.tonight, wallClock());
    vanishings_.push_back({noticed, last.snapshot().info.id, totals_.counts.vanished});
  }

  // Whether all that the rescan sees of the project, it sees tonight or later.
  bool beginsTurn(const ProjectTop& top, bool is_new) {
    if (!walk_.state.wind_down.goes_on || !claim_.saved || walk_.state.wind_down.rescan_progress.undated ||
        top.path.empty())
      return false;
    const Bytes key = idKey(top.id);
    if (is_new) return !walk_.base().record(top.id);
    if (hasRow(walk_, kLastUnscannedTable, key)) return true;
    return hasRow(walk_, kLastPendingTable, key) && walk_.base().names.scan(prefixRange(key)).row() == nullptr;
  }

  bool wasPinned(ObjectId project) {
    return claim_.by_pin && walk_.table(kPinnedProjectsTable).get(idKey(project)) == encode(Pinning::kPinned);
  }

  void write(const ProjectTop& top, const DirectorySums& below) {
    const auto last = last_rows_.find(top.id);
    const bool is_new = last == last_rows_.end();
    ProjectRow row = is_new ? ProjectRow{.id = top.id} : last->second;
    const Marks marks = below.marks + top.above;
    row.files = below.sums.files;
    row.directories = below.sums.directories;
    row.bytes = below.sums.bytes.value();
    row.pending = marks.pending;
    row.kept = marks.kept;
    row.gone = top.is_kept;
    if (top.path.empty()) row.vanishings = vanishings_;
    // Earlier nights of the rescan have left their marks on the row that it then belonged to.
    const bool was_disturbed =
        walk_.state.wind_down.goes_on && (is_new ? walk_.base().record(top.id).has_value() : row.disturbed);
    const bool begins_turn = beginsTurn(top, is_new);
    row.disturbed = marks.disturbed > 0 || (!begins_turn && (was_disturbed || marks.earlier > 0));
    const uint64_t errors = std::max<uint64_t>(marks.errors, top.is_unlisted);
    const bool advances =
        claim_.saved && marks.pending + top.above.errors == 0 && !top.is_unlisted && !top.is_kept && !top.was_not_found;
    // What could not be read stays a lack until it has been tried again.
    row.errors = advances ? errors : std::max(row.errors, errors);
    row.skipped = advances ? marks.skipped : std::max(row.skipped, marks.skipped);
    row.mounts = top.path.empty() ? mounts_above_ : 0;
    row.lacks_history = (is_new ? history_is_lost_ : row.lacks_history) && !(advances && errors == 0);
    const bool had_instant =
        (claim_.by_instant && marks.still_changing == 0) || (marks.moved == 0 && wasPinned(top.id));
    row.proved = advances && (had_instant || (claim_.by_stillness && !row.disturbed));
    if (!walk_.state.wind_down.goes_on) row.turn_began.reset();
    if (begins_turn) row.turn_began = claim_.tonight;
    if (advances)
      row.saved = walk_.state.wind_down.goes_on ? std::max({row.saved, claim_.saved, row.turn_began}) : claim_.saved;
    if (row.proved && row.errors + row.skipped == 0) {
      row.last_proved = row.saved;
      row.last_proved_in = context_.services.run;
    }
    step_.put(kProjectsTable, '/' + top.path, encode(row));
    if (top.path.empty() || row.files == 0) return step_.put(kProjectCountsTable, '/' + top.path, encode(row));
    totals_.counts.add(top.path, stateOf(row));
  }

  BackupContext& context_;
  Walk& walk_;
  const NightClaim& claim_;
  Step& step_;
  LastRows last_rows_ = readLastRows(context_, walk_);
  // For a project that has no row yet.
  bool history_is_lost_ = !walk_.state.base && walk_.state.result.sequence > 1;
  std::vector<Vanishing> vanishings_;
  uint64_t mounts_above_ = 0;
  ProjectTotals totals_;
};

void showNewSums(Planner& run) { run.stage.tables[inputOf(kNewSumsTable)] = tableOf(run.stage.tables, kNewSumsTable); }

}  // namespace

void mergeSums(Planner& run) {
  if (!run.has(kSumsTable)) run.stage.tables[kSumsTable] = run.handover().tables.sums;
  // It has every row that there is, so deletions can go.
  planMerge(run.stage, kSumsTable, run.stage.tasks.empty() ? kSnapshotDepth : kCatalogDepth, Deletions::kHide);
}

bool auditPosts(BackupContext& context, const BackupState& state) {
  return !state.base || !context.handover(state).tables.sums.empty();
}

void planPostings(Planner& run) {
  for (const TableId table : {TableId{kPostingsTable}, TableId{kNewSumsTable}, TableId{kTopSumsTable},
                              TableId{kProjectCountsTable}, kProjectsTable})
    run.stage.tables.erase(table);
  run.state.climbs = 0;
  if (!auditPosts(run.context, run.state)) run.partition(kObjectsTable, postingAll(run.width));
  planMarks(run);
}

bool hasManyPostings(Planner& run) {
  const uint64_t postings = rowCount(tableOf(run.stage.tables, kPostingsTable));
  return run.state.climbs < kMostClimbs && postings > 2 * fewPostings(run.cache, run.stage.tables);
}

void planClimbing(Planner& run) {
  ++run.state.climbs;
  showNewSums(run);
  run.partition(inputOf(kPostingsTable), climbing(run.cache, run.stage.tables, run.width));
  // Tonight's rows are not worth a stage of their own. Any merge of the postings takes them along.
  planMerges(run.stage, {kNewSumsTable}, kWorkingDepth);
}

bool hasScatteredTops(Planner& run) {
  const Tables& tables = run.stage.tables;
  return isLarge(hasNewPatterns(run.context, run.state) ? allSums(tables) : tableOf(tables, kNewSumsTable));
}

void planFetchingTops(Planner& run) {
  showNewSums(run);
  run.stage.tables[inputOf(kPostingsTable)] = tableOf(run.stage.tables, kPostingsTable);
  run.stage.tasks.push_back(makeTask(BackupTask::kFindTops, true));
}

void planProjectRows(Planner& run, Time time) {
  run.stage.tasks.push_back(makeTask(BackupTask::kWriteProjects, claimOf(run, time)));
  showNewSums(run);
  // Each walker has left a layer in each stage, which later nights would all have to look into.
  planMerges(run.stage, {kNewSumsTable}, 1);
}

void takeProjectRows(Planner& run, const Sums& totals) {
  Tables& tables = run.stage.tables;
  const auto written = decode<ProjectTotals>(TableReader(run.cache, tables[kProjectCountsTable]).get("totals").value());
  // The rows' grades do not rest on the sums, so the snapshot is good. The next night counts anew.
  tables[kSumsTable] = written.root == totals ? allSums(tables) : Table{};
  tables.erase(kNewSumsTable);
}

void countProjectRows(Planner& run, const Snapshot& snapshot) {
  TableReader table(run.cache, run.stage.tables[kProjectCountsTable]);
  std::vector<Project> unjudged;
  for (Cursor rows = table.scan(prefixRange("/")); rows.row(); rows.next(), yieldIfBusy())
    unjudged.push_back({Bytes(rows.row()->key.substr(1)), decode<ProjectRow>(rows.row()->value)});
  SnapshotReader reader(run.cache, snapshot);
  judgeEmpty(reader, unjudged);
  const auto totals = decode<ProjectTotals>(table.get("totals").value());
  run.state.projects = totals.counts;
  for (const auto& [path, row] : unjudged) run.state.projects.add(path, stateOf(row));
}

void addProjectRowTasks(TaskKinds& kinds, BackupContext& context, Walk& walk) {
  addMarkTasks(kinds, walk);
  kinds.add(BackupTask::kPostAll, walk, postAll);
  kinds.add(BackupTask::kClimb, walk, climb);
  kinds.add(BackupTask::kFindTops, [&](const Task&, Step& step) { findTops(context, walk, step); });
  kinds.add(BackupTask::kFetchTops, walk, fetchTops);
  kinds.add(BackupTask::kWriteProjects, [&](const Task& task, Step& step) {
    const auto claim = decode<NightClaim>(task.state);
    RowWriter(context, walk, claim, step).run();
  });
}

}  // namespace sheaf
