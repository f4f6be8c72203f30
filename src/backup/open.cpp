#include "backup/open.h"

#include "backup/catchup/catch_up.h"
#include "backup/program.h"
#include "backup/walk/filter.h"

namespace sheaf {
namespace {

// After so many gaps in one run, the log is not worth trusting.
constexpr uint32_t kMostGaps = 3;

void startFromBase(Planner& run) {
  std::erase_if(run.stage.tables,
                [](const auto& table) { return table.first != kReusableTable && table.first != kDamagedTable; });
  // Even a rescan needs the notes, for what lies below a directory that it cannot list.
  for (const TableId id : {kNamesTable, kObjectsTable, kNotesTable}) {
    run.stage.tables[id] = tableOf(run.context.base(run.state).tables, id);
  }
  run.state.walk_began = wallClock();
}

}  // namespace

void openBackupRun(Planner& run) {
  BackupContext& context = run.context;
  BackupState& state = run.state;
  Tables& tables = run.stage.tables;
  const BackupParameters& parameters = context.parameters;
  const std::optional<SnapshotInfo> head = context.repository.head(parameters.name);
  state.result.sequence = head ? head->sequence + 1 : 1;
  tables[kDamagedTable] = context.repository.damagedFiles(parameters.name);
  // The id zero stands for the last snapshot's catalog.
  const bool catalog_damaged = TableReader(run.cache, tables[kDamagedTable]).get(idKey({})).has_value();
  state.base = head;
  BackupResume resume;
  if (head) {
    resume = resumeOf(context.repository, parameters, *head).value_or(BackupResume{});
    if (parameters.full || catalog_damaged || resume.identity != parameters.identity) state.base.reset();
  }
  const Snapshot& base = context.base(state);
  state.base_stamp = base.stamp;
  run.stage.stamp = std::max(run.stage.stamp, base.stamp + 1);

  state.logged = context.source.changeLog() != nullptr;
  const bool may_continue = state.base && !parameters.rescan && resume.rules == describeRules(parameters);
  const bool continues = state.logged && openLogs(context, state, may_continue ? resume.logs : Bytes());
  state.mode = !state.base ? BackupMode::kFull : continues ? BackupMode::kLog : BackupMode::kRescan;
  if (state.mode != BackupMode::kLog) tables[kReusableTable] = tableOf(base.tables, kObjectsTable);
  startFromBase(run);
}

void startOver(Planner& run) {
  BackupState& state = run.state;
  // The rows cannot be trusted, but the contents that they refer to need not be read again.
  moveTable(run.stage.tables, kObjectsTable, kReusableTable);
  state.logged = ++state.gaps < kMostGaps;
  if (state.logged) openLogs(run.context, state, {});
  if (state.base) state.mode = BackupMode::kRescan;
  startFromBase(run);
}

}  // namespace sheaf
