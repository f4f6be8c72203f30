#include "backup/seal/late_loss.h"

#include "backup/seal/stored_objects.h"
#include "backup/seal/tally.h"
#include "base/retry.h"
#include "repository/sealed_object.h"
#include "repository/segments.h"
#include "store/layout.h"
#include "table/buffered_sink.h"
#include "table/writer.h"

namespace sheaf {
namespace {

constexpr std::string_view kLateLossCounter = "late_loss";

Note lateLoss(ObjectId root) { return {.reason = Note::kUnreadable, .id = root, .error = Note::kDamagedCopyErrno}; }

// False if the store lacks something that the call reads.
bool canRead(const std::function<void()>& call) {
  bool found = false;
  return tolerate(Fault::kDamaged, [&] { found = tolerate(Fault::kNotFound, call); }) && found;
}

SnapshotInfo storeWithLateLoss(Repository& repository, Snapshot snapshot) {
  const Note note = lateLoss(snapshot.root);
  RowBuffer rows;
  rows.add({noteKey(note), encode(note), snapshot.stamp});
  BufferedSink sink(snapshot.info.id);
  const Tables added{{kNotesTable, rows.drain(repository.sealer(), sink)}};
  sink.storeIn(repository.store());
  completeSegments(repository.store(), repository.sealer(), {.info = snapshot.info, .tables = added});
  addTables(snapshot.tables, added);
  // It was complete, so all its other notes are of skipped files.
  Tally tally;
  tally.add(Lack::kSkipped, snapshot.info.skipped);
  tally.add(lackOf(note).why, 1);
  tally.describe(snapshot.info);
  snapshot.info.manifest.clear();
  SnapshotInfo info = snapshot.info;
  info.manifest = stored::kManifests.folder(info.id) + randomName();
  putSealed(repository.store(), repository.sealer(), info.manifest, snapshot);
  return info;
}

}  // namespace

SnapshotInfo snapshotAfterPause(Planner last) {
  Repository& repository = last.context.repository;
  const SnapshotInfo& staged = last.state.result;
  // What stands in for a lost plan has no tables.
  if (staged.verdict != Verdict::kComplete || last.stage.tables.empty()) return staged;
  if (repository.newestByLedger(staged.source).value_or(SnapshotInfo{}).sequence >= staged.sequence) return staged;
  bool is_sound = false;
  canRead([&] { is_sound = !hasLostSegment(repository, last.stage.tables, staged.id) && !hasNewDamageOrLoss(last); });
  Snapshot snapshot;
  if (is_sound || !canRead([&] { snapshot = repository.load(staged); })) return staged;
  return storeWithLateLoss(repository, std::move(snapshot));
}

void noteLateLoss(Stage& stage) { stage.counters[std::string(kLateLossCounter)] = 1; }

void forgetLateLoss(Stage& stage) { stage.counters.erase(std::string(kLateLossCounter)); }

bool hasLateLoss(Planner& run) { return counter(run.stage.counters, kLateLossCounter) > 0; }

void planListingLateLoss(Planner& run) { run.stage.tasks.push_back(makeTask(BackupTask::kListLateLoss, true)); }

void addLateLossTasks(TaskKinds& kinds, BackupContext& context, const Stage& stage, Walk& walk) {
  kinds.add(BackupTask::kListLateLoss, [&context, &stage, &walk](const Task& /*task*/, Step& step) {
    const Note note = lateLoss(walk.catalog.root);
    // One that is there has been counted, and keeps the snapshot from being complete too.
    if (walk.table(kNotesTable).get(noteKey(note))) return;
    putNote(step, note);
    NoteCounter(context, stage).add(note, 0, step);
  });
}

}  // namespace sheaf
