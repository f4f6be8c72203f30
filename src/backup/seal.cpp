#include "backup/seal.h"

#include <algorithm>

#include "backup/catchup/catch_up.h"
#include "backup/tidy.h"
#include "backup/walk/filter.h"
#include "base/fiber.h"
#include "engine/partition.h"

namespace sheaf {
namespace {

constexpr std::string_view kSkipped = "audit_skipped";
constexpr std::string_view kSkippedBytes = "audit_skipped_bytes";
constexpr std::string_view kErrors = "audit_errors";
constexpr uint32_t kMostRepairs = 4;
// Each note costs lookups at random places of the catalog.
constexpr size_t kNotesAtOnce = 16;

uint32_t weightIn(const BackupContext& context) { return shareOf(context.source.info().width, 3); }

// The notes without an object all share one id, so no cut respects ids.
Partitioning sweeping(const BackupContext& context) { return {BackupTask::kSweepNotes, 256, 0, weightIn(context)}; }

Auditor makeAuditor(BackupContext& context, const Stage& stage, const BackupState& state) {
  Tables tables = stage.tables;
  moveTable(tables, kNotesInput, kNotesTable);
  const Snapshot& base = context.base(state);
  return {context.services.cache, tables, context.source.info().root.id, base, weightIn(context)};
}

// With a log, the catch-up leaves a tree. Without, an object that moved may have been met twice, as
// may one that is mounted twice.
bool mayTrim(const BackupContext& context, const BackupState& state) {
  return !state.logged || context.parameters.cross_mounts;
}

// Such a directory keeps its old names, and after a gap in the log nothing says which have left it.
bool inUnlistedDirectory(CatalogView& catalog, ObjectId id) {
  return std::ranges::any_of(catalog.places(id, SIZE_MAX),
                             [&](const Place& place) { return !catalog.fullyListed(place.parent); });
}

[[noreturn]] void refuse(const std::string& why) {
  fail(Fault::kDamaged,
       "the run fails its audit, and will not become a snapshot: {}. Earlier snapshots are not affected. Give it up "
       "with `sheaf abort`, then back up with --full",
       why);
}

}  // namespace

void planAudit(BackupContext& context, Stage& stage, BackupState& state) {
  state.counted = stage.counters;
  moveTable(stage.tables, kNotesTable, kNotesInput);
  stage.tasks = makeAuditor(context, stage, state).tasks();
  planPartitions(context.services.cache, stage.tables[kNotesInput], sweeping(context), stage.tasks);
}

bool acceptAudit(BackupContext& context, Stage& stage, BackupState& state) {
  const AuditTotals totals = auditTotals(stage.counters, state.counted);
  if (totals.roots != (state.base ? 0 : 1)) refuse("it has no root directory");
  if (totals.names_match && !hasRows(stage.tables, kLooseTable)) {
    if (!totals.all_reached) refuse("it has directories that the root does not reach");
    return !planReach(context.services.cache, stage);
  }
  stage.tables.erase(kParentsTable);
  if (state.repairs == kMostRepairs) refuse("its names and its objects do not match");
  ++state.repairs;
  state.phase = BackupState::kSeal;
  if (!totals.names_match) {
    // Which names are too many can be told only once the backlinks are true.
    stage.tables.erase(kLooseTable);
    planMending(context.services.cache, stage, state.base_stamp, context.source.info().width);
    // The passes took the losers for catalogued. Those that still exist must be found anew.
    if (!state.logged) state.phase = BackupState::kRelist;
    state.passes = state.last_miss = state.last_sure_miss = 0;
  }
  return false;
}

void stageSnapshot(BackupContext& context, const Stage& stage, BackupState& state) {
  const BackupParameters& parameters = context.parameters;
  const AuditTotals totals = auditTotals(stage.counters, state.counted);
  const auto swept = [&](std::string_view name) {
    return counter(stage.counters, name) - counter(state.counted, name);
  };
  const SnapshotInfo base = state.base.value_or(SnapshotInfo{});
  Snapshot snapshot{.root = context.source.info().root.id, .stamp = stage.stamp};
  snapshot.info = {.id = context.services.run,
                   .source = parameters.name,
                   .sequence = state.result.sequence,
                   .location = parameters.location,
                   .started = parameters.started,
                   .finished = wallClock(),
                   .verdict = swept(kErrors) == 0 ? Verdict::kComplete : Verdict::kPartial,
                   .mode = state.mode,
                   .proof = state.logged ? Proof::kLog : Proof::kRelisting,
                   .files = base.files + totals.files,
                   .directories = base.directories + totals.directories,
                   .bytes = base.bytes + totals.bytes,
                   .skipped = swept(kSkipped),
                   .skipped_bytes = swept(kSkippedBytes),
                   .errors = swept(kErrors)};
  const Bytes logs = state.logged ? resumeLogs(context, state) : Bytes();
  snapshot.resume = encode(BackupResume{parameters.identity, describeRules(parameters), logs});
  // What is carried over serves only a run that starts from the log.
  const TableId end = logs.empty() ? kRevisitTable : kFirstScratchTable;
  for (TableId id = 0; id < end; ++id) {
    if (id < kRevisitTable || hasRows(stage.tables, id)) snapshot.tables[id] = tableOf(stage.tables, id);
  }
  state.result = context.repository.stageManifest(snapshot);
}

Sealing::Sealing(BackupContext& context, const Stage& stage, const BackupState& state, CatalogView& catalog)
    : context_(context),
      state_(state),
      catalog_(catalog),
      auditor_(makeAuditor(context, stage, state)),
      reach_(context.services.cache, stage.tables),
      notes_(context.services.cache, tableOf(stage.tables, kNotesInput)) {}

void Sealing::run(const Task& task, Step& step) {
  if (Reach::runs(task)) return reach_.run(task, step);
  if (!Auditor::runs(task)) return sweepNotes(decode<KeyRange>(task.state), step);
  const auto defect = [&](const Defect& found) {
    if (found.surplus_names && (mayTrim(context_, state_) || inUnlistedDirectory(catalog_, found.id)))
      return keepOneName(step, found.id);
    refuse(fmt::format("object {} {}", formatId(found.id), found.what));
  };
  const auto doubtful = [&](ObjectId id) {
    if (!state_.logged) keepOneName(step, id);
  };
  const auto unused_chunks = [&](ObjectId id) { dropUnusedChunks(step, id); };
  auditor_.run(task, step, {.defect = defect, .doubtful = doubtful, .unused_chunks = unused_chunks});
}

// Whether a note that some stage wrote is still true of the catalog.
bool Sealing::holds(const Note& note, uint64_t stamp, const std::optional<ObjectRecord>& record) {
  if (record && explainsSkip(note.reason)) {
    // The latest reason stands for them all.
    std::pair<uint64_t, Bytes> latest;
    for (Cursor rows = notes_.scan(prefixRange(idKey(note.id))); rows.row(); rows.next()) {
      if (!explainsSkip(decode<Note>(rows.row()->value).reason)) continue;
      latest = std::max(latest, {rows.row()->stamp, Bytes(rows.row()->key)});
    }
    if (record->old || record->data == ObjectRecord::kMissing) return latest.second == noteKey(note);
    return note.reason == Note::kMountPoint;
  }
  if (note.reason == Note::kUnlisted) return record && !catalog_.fullyListed(note.id);
  if (stamp <= std::max(state_.base_stamp, note.reason == Note::kStillChanging ? state_.pass_stamp : 0)) return false;
  if (record || !note.path.empty()) return true;
  if (!note.place.parent || !catalog_.record(note.place.parent)) return false;
  return note.reason != Note::kVanished || !catalog_.name(note.place);
}

void Sealing::sweepNotes(const KeyRange& range, Step& step) {
  if (spawnPartitions(notes_, range, sweeping(context_), step)) return;
  std::vector<std::pair<Note, uint64_t>> stamped;
  for (Cursor rows = notes_.scan(range); rows.row(); rows.next()) {
    stamped.emplace_back(decode<Note>(rows.row()->value), rows.row()->stamp);
  }
  parallelFor(stamped.size(), kNotesAtOnce, [&](size_t i) {
    const auto& [note, stamp] = stamped[i];
    const std::optional<ObjectRecord> record = note.id ? catalog_.record(note.id) : std::nullopt;
    if (!holds(note, stamp, record)) return;
    putNote(step, note);
    step.count(note.isError() ? kErrors : kSkipped);
    if (record && explainsSkip(note.reason)) step.count(kSkippedBytes, record->attributes.size);
  });
}

}  // namespace sheaf
