#include "backup/open.h"

#include "backup/catchup/catch_up.h"
#include "backup/catchup/log_watch.h"
#include "backup/kinship.h"
#include "backup/list/following.h"
#include "backup/night/look.h"
#include "backup/night/order.h"
#include "backup/night/reread.h"
#include "backup/program.h"
#include "backup/rolling/rolling.h"
#include "backup/run/filter.h"
#include "backup/run/marks.h"

namespace sheaf {
namespace {

// After so many, the log is not worth trusting.
constexpr uint32_t kMostRestartsWithLog = 3;
constexpr const char* kMissedName = "the rolling rescan found a name that had changed with no record of it";

std::optional<std::string> reasonToWalk(const BackupParameters& parameters, const Handover& last) {
  if (parameters.rescan) return "--rescan was given";
  if (last.rescan_cut_short) return "the last run closed before its rescan had ended";
  if (last.rules != describeRules(parameters)) return "the rules for what is left out have changed";
  return std::nullopt;
}

void startFromBase(Planner& run) {
  std::erase_if(run.stage.tables, [](const auto& table) {
    const std::initializer_list<TableId> kept{kReusableTable,    kDamagedTable,       kPackPlacesTable,
                                              kFormerNamesTable, kFormerObjectsTable, kSharedIdsTable};
    return std::ranges::count(kept, table.first) == 0;
  });
  // Even a rescan needs the notes, for what lies below a directory that it cannot list.
  for (const TableId id : {kNamesTable, kObjectsTable, kNotesTable}) {
    run.stage.tables[id] = tableOf(run.context.base(run.state).tables, id);
  }
  if (const Table unseen = run.handover().tables.unseen;
      run.state.mode == BackupMode::kLog && TableReader(run.cache, unseen).scan({}).row() != nullptr) {
    run.stage.tables[kUnseenTable] = unseen;
  }
  keepLateHints(run);
  beginOrder(run);
  run.state.walk_began = run.context.services.clock();
}

void prepareNewWalk(Planner& run, const std::string& reason) {
  BackupState& state = run.state;
  forgetSavedFiles(run.stage);
  state.rescan_reason = reason;
  state.list = {};
  state.relist = {};
  beginLook(run);
  state.rolling.due = state.rolling.reviewing = {};
  state.repairs = 0;
  state.gave_up_contents = false;
  ++state.restarts;
  if (state.mode != BackupMode::kFull) state.mode = BackupMode::kRescan;
  if (state.logged) closeLogs(run.context, state);
  state.logged = state.logged && state.restarts < kMostRestartsWithLog;
  if (!state.logged) return;
  const std::optional<std::string> no_log = openLogs(run.context, state);
  if (!state.logged) state.rescan_reason += ", and " + no_log.value_or("");
}

// Until the catch-up has touched it, a walk's catalog is as good a start for a rescan as a short night's snapshot.
// So what the run has acknowledged stays, also if it closes before the rescan gets there.
void rescanOwnCatalog(Planner& run, const std::string& reason) {
  std::erase_if(run.stage.tables, [](const auto& table) {
    const TableId id = table.first;
    return id == kUnlistedTable || id == kUnseenTable || id == kWalkedTable || id == kCarriedPlaces ||
           id >= kFirstCatchUpTable;
  });
  prepareNewWalk(run, reason);
  run.state.gap_stamp = run.stage.stamp;
  beginOrder(run);
  run.state.walk_began = run.context.services.clock();
}

}  // namespace

void openBackupRun(Planner& run) {
  BackupContext& context = run.context;
  BackupState& state = run.state;
  Tables& tables = run.stage.tables;
  const BackupParameters& parameters = context.parameters;
  const std::optional<SnapshotInfo> head = context.repository.head(parameters.name);
  state.result.sequence = context.repository.nextSequence(parameters.name);
  tables[kDamagedTable] = context.repository.damagedFiles(parameters.name);
  // The id zero stands for the last snapshot's catalog.
  const bool catalog_damaged = foundBaseDamaged(run) || TableReader(run.cache, tables[kDamagedTable]).get(idKey({}));
  state.base = head;
  Bytes last_identity;
  if (head) {
    last_identity = requireKinship(context.repository, context.source, parameters, *head);
    const bool same_ids =
        !last_identity.empty() && kinshipWith(context.repository, context.source, context.repository.load(*head),
                                              last_identity) == Kinship::kSame;
    if (catalog_damaged || !same_ids) state.base.reset();
  }
  const Handover& last = run.handover();
  const bool full = !state.base || (parameters.full && !last.full_goes_on);
  state.closing = {.has_deadline = parameters.has_deadline, .source = context.source.info()};
  const bool may_go_on =
      !full && parameters.has_deadline && last.rules == describeRules(parameters) && !last.may_lack_names;
  openLook(run, may_go_on);
  const Snapshot& base = context.base(state);
  state.base_stamp = base.stamp;
  run.stage.stamp = std::max(run.stage.stamp, base.stamp + 1);

  std::optional<std::string> reason = reasonToWalk(parameters, last);
  if (state.closing.goes_on) reason = "it goes on with the rescan of an earlier night";
  if (!reason && last.may_lack_names) reason = "the last snapshot was made by an older release, and may lack names";
  if (!reason && !full && parameters.changes) reason = flawOfList(run);
  state.list = {.in_look = state.closing.goes_on && parameters.changes && !flawOfList(run)};
  // A lasting log would fill up on the nights that follow a list.
  const ChangeLog* log = context.source.changeLog();
  const bool uses_log = !parameters.changes || ((reason || full) && log != nullptr && !log->persistent());
  const std::optional<std::string> no_log =
      uses_log && !state.closing.goes_on ? openLogs(context, state) : std::nullopt;
  if (state.logged && !no_log && !parameters.changes && goesOnFromLog(run, may_go_on)) reason.reset();
  if (state.logged && no_log && may_go_on) countGap(run);
  if (last.look.missed_name) reason = kMissedName;
  if (!reason) reason = no_log;
  const BackupMode following = parameters.changes ? BackupMode::kList : BackupMode::kLog;
  state.mode = full ? BackupMode::kFull : reason ? BackupMode::kRescan : following;
  // A first run has nothing to explain, unless a log that is there cannot be used.
  const bool keeps_log = log != nullptr || !context.source.info().log_needs.empty();
  if (full) reason = !state.logged && keeps_log ? no_log : std::nullopt;
  if (state.rescan_reason.empty()) state.rescan_reason = reason.value_or("");
  if (state.mode != BackupMode::kLog) tables[kReusableTable] = tableOf(base.tables, kObjectsTable);
  if (state.mode != BackupMode::kLog && !state.closing.goes_on) beginLook(run);
  startFromBase(run);
  openRolling(run);
  openRereading(run, full);
  state.has_more_rights = context.source.info().trust.all_xattrs && !last.saw_all_xattrs;
  if (state.base || last_identity.empty() || catalog_damaged) return;
  const Snapshot former = context.repository.load(*head);
  state.former = {former.root};
  tables[kFormerNamesTable] = tableOf(former.tables, kNamesTable);
  tables[kReusableTable] = tables[kFormerObjectsTable] = tableOf(former.tables, kObjectsTable);
}

void startOver(Planner& run, const std::string& reason) {
  BackupState& state = run.state;
  if (state.former && std::exchange(state.former->is_reusable, false)) run.stage.tables.erase(kReusableTable);
  // The rows cannot be trusted, but the contents that they refer to need not be read again.
  // A walk that was cut short has not taken over all of the walk before.
  Table& reusable = run.stage.tables[kReusableTable];
  for (const Segment& segment : run.stage.tables[kObjectsTable]) {
    if (std::ranges::count(reusable, segment) == 0) reusable.push_back(segment);
  }
  prepareNewWalk(run, reason);
  startFromBase(run);
}

void startOverAfterMiss(Planner& run) { startOver(run, kMissedName); }

void startOverAfterGap(Planner& run) {
  const CatchUpState& catch_up = run.state.catch_up;
  const bool has_only_walked = run.state.mode != BackupMode::kLog && !catch_up.arrivals_stale && catch_up.retakes == 0;
  (has_only_walked ? rescanOwnCatalog : startOver)(run, "the change log had a gap during the run");
}

void startOverAfterFailedSeal(Planner& run) {
  const std::string failure = std::exchange(run.state.seal_failure, {});
  if (++run.state.failed_seals == kMostFailedSeals) {
    fail(Fault::kDamaged,
         "the run will not become a snapshot: {}, also after new walks. Give it up with `sheaf abort`, run `sheaf "
         "check`, and back up again",
         failure);
  }
  startOver(run, failure);
}

void forgetSavedFiles(Stage& stage) {
  for (const char* name : {"files", "directories", kDroppedTasksCounter, kPendingNamesCounter.data()})
    stage.counters.erase(name);
}

}  // namespace sheaf
