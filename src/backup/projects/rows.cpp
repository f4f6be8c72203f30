#include "backup/projects/rows.h"

#include "backup/projects/tops.h"
#include "backup/relist/project_proofs.h"
#include "backup/run/project_patterns.h"
#include "backup/walk/look_entries.h"
#include "engine/merge.h"

namespace sheaf {
namespace {

// A task holds some hundred bytes for each of these, and for each directory above them.
constexpr uint64_t kLeastPostings = 8192;
constexpr uint64_t kMostPostings = 131072;
// What is left by then lies in long chains, which one task climbs faster than a stage for each level.
constexpr uint32_t kMostClimbs = 64;

// The one row of kProjectCountsTable.
struct ProjectTotals {
  ProjectCounts counts;
  Sums root;
};

// The tasks of a night each fetch the rows of the upper directories, so they are few. A first backup fetches none.
Partitioning climbing(const Tables& tables, size_t width) {
  const uint64_t rows = std::clamp(rowCount(tableOf(tables, kSumsTable)), kLeastPostings, kMostPostings);
  return {BackupTask::kClimb, rows, kIdBytes, shareOf(width, 2)};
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
  const Partitioning how = climbing(walk.tables, walk.source.info().width);
  if (!spawnPartitions(walk.table(inputOf(kPostingsTable)), range, how, step))
    Climb(walk.cache, walk.tables, walk.state, walk.catalog.root, range).run(step);
}

class RowWriter {
 public:
  RowWriter(BackupContext& context, Walk& walk, const NightClaim& claim, Step& step)
      : context_(context), walk_(walk), claim_(claim), step_(step) {}

  void run() {
    const ObjectId root = walk_.catalog.root;
    Climb climb(walk_.cache, walk_.tables, walk_.state, root, {});
    climb.run(step_);
    std::vector<ProjectTop> tops = findProjects(walk_, projectRules(context_.parameters.projects), [&](ObjectId id) {
      return climb.sumsOf({id})[0].sums.directories > 0;
    });
    addOwnNotes(walk_, tops);
    readLastRows();
    std::vector<ObjectId> ids;
    ids.reserve(tops.size());
    for (const ProjectTop& top : tops) ids.push_back(top.id);
    const std::vector<DirectorySums> below = climb.sumsOf(ids);
    DirectorySums rest = climb.sumsOf({root})[0];
    totals_.root = rest.sums;
    for (size_t i = 0; i < tops.size(); ++i, yieldIfBusy()) {
      write(tops[i], below[i]);
      rest = {root, rest.sums - below[i].sums, rest.marks - below[i].marks};
    }
    write({.id = root}, rest);
    step_.put(kProjectCountsTable, "totals", encode(totals_));
  }

 private:
  void readLastRows() {
    const bool same_patterns = walk_.handover().projects == projectPatterns(context_.parameters.projects);
    TableReader table(walk_.cache, tableOf(context_.base(walk_.state).tables, kProjectsTable));
    for (Cursor rows = table.scan({}); rows.row(); rows.next(), yieldIfBusy()) {
      const auto row = decode<ProjectRow>(rows.row()->value);
      if (rows.row()->key == "/") history_is_lost_ = row.lacks_history;
      // The rest may have gained a project that was not saved.
      if (same_patterns || rows.row()->key != "/") last_rows_.emplace(row.id, row);
    }
  }

  // Whether all that the look sees of the project, it sees tonight or later.
  bool beginsTurn(const ProjectTop& top, bool is_new) {
    if (!walk_.state.closing.goes_on || !claim_.saved || walk_.state.closing.look.undated || top.path.empty())
      return false;
    const Bytes key = idKey(top.id);
    if (is_new) return !walk_.base().record(top.id);
    if (hasRow(walk_, kLastUnlookedTable, key)) return true;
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
    // Earlier nights of the look have left their marks on the row that it then belonged to.
    const bool was_disturbed =
        walk_.state.closing.goes_on && (is_new ? walk_.base().record(top.id).has_value() : row.disturbed);
    const bool begins_turn = beginsTurn(top, is_new);
    row.disturbed = marks.disturbed > 0 || (!begins_turn && (was_disturbed || marks.earlier > 0));
    const uint64_t errors = std::max<uint64_t>(marks.errors, top.is_unlisted);
    const bool advances =
        claim_.saved && marks.pending + top.above.errors == 0 && !top.is_unlisted && !top.is_kept && !top.was_not_found;
    // What could not be read stays a lack until it has been tried again.
    row.errors = advances ? errors : std::max(row.errors, errors);
    row.lacks_history = (is_new ? history_is_lost_ : row.lacks_history) && !(advances && errors == 0);
    const bool had_instant = (claim_.by_instant && marks.restless == 0) || (marks.moved == 0 && wasPinned(top.id));
    row.proved = advances && (had_instant || (claim_.by_stillness && !row.disturbed));
    if (!walk_.state.closing.goes_on) row.turn_began.reset();
    if (begins_turn) row.turn_began = claim_.tonight;
    if (advances)
      row.saved = walk_.state.closing.goes_on ? std::max({row.saved, claim_.saved, row.turn_began}) : claim_.saved;
    if (row.proved && row.errors == 0) {
      row.last_proved = row.saved;
      row.last_proved_in = context_.services.run;
    }
    step_.put(kProjectsTable, '/' + top.path, encode(row));
    totals_.counts.add(top.path, stateOf(row));
  }

  BackupContext& context_;
  Walk& walk_;
  const NightClaim& claim_;
  Step& step_;
  std::unordered_map<ObjectId, ProjectRow, IdHash> last_rows_;
  // For a project that has no row yet.
  bool history_is_lost_ = !walk_.state.base && walk_.state.result.sequence > 1;
  ProjectTotals totals_;
};

}  // namespace

void mergeSums(Planner& run) {
  if (!run.has(kSumsTable)) run.stage.tables[kSumsTable] = run.handover().tables.sums;
  // It has every row that there is, so deletions can go.
  if (run.has(kSumsTable)) planMerge(run.stage, kSumsTable, kWorkingDepth, Deletions::kHide);
}

bool auditPosts(BackupContext& context, const BackupState& state) {
  return !state.base || !context.handover(state).tables.sums.empty();
}

void planPostings(Planner& run) {
  for (const TableId table :
       {TableId{kPostingsTable}, TableId{kNewSumsTable}, TableId{kProjectCountsTable}, kProjectsTable})
    run.stage.tables.erase(table);
  run.state.climbs = 0;
  if (!auditPosts(run.context, run.state)) run.partition(kObjectsTable, postingAll(run.width));
  planMarks(run);
}

bool hasManyPostings(Planner& run) {
  const uint64_t postings = rowCount(tableOf(run.stage.tables, kPostingsTable));
  return run.state.climbs < kMostClimbs && postings > 2 * climbing(run.stage.tables, run.width).rows;
}

void planClimbing(Planner& run) {
  ++run.state.climbs;
  run.partition(inputOf(kPostingsTable), climbing(run.stage.tables, run.width));
}

void planProjectRows(Planner& run, Time time) {
  run.stage.tasks.push_back(makeTask(BackupTask::kWriteProjects, claimOf(run, time)));
}

void takeProjectRows(Planner& run, const Sums& totals) {
  Tables& tables = run.stage.tables;
  const auto written = decode<ProjectTotals>(TableReader(run.cache, tables[kProjectCountsTable]).get("totals").value());
  run.state.projects = written.counts;
  // The rows' grades do not rest on the sums, so the snapshot is good. The next night counts anew.
  tables[kSumsTable] = written.root == totals ? allSums(tables) : Table{};
  tables.erase(kNewSumsTable);
}

void addProjectTasks(TaskKinds& kinds, BackupContext& context, Walk& walk) {
  addMarkTasks(kinds, walk);
  kinds.add(BackupTask::kPostAll, walk, postAll);
  kinds.add(BackupTask::kClimb, walk, climb);
  kinds.add(BackupTask::kWriteProjects, [&](const Task& task, Step& step) {
    const auto claim = decode<NightClaim>(task.state);
    RowWriter(context, walk, claim, step).run();
  });
}

}  // namespace sheaf
