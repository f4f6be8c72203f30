#include "backup/seal/late_loss.h"

#include "backup/seal/tally.h"

namespace sheaf {
namespace {

constexpr std::string_view kLateLossCounter = "late_loss";

}  // namespace

void noteLateLoss(Stage& stage) { stage.counters[std::string(kLateLossCounter)] = 1; }

void forgetLateLoss(Stage& stage) { stage.counters.erase(std::string(kLateLossCounter)); }

bool hasLateLoss(Planner& run) { return counter(run.stage.counters, kLateLossCounter) > 0; }

void planListingLateLoss(Planner& run) { run.stage.tasks.push_back(makeTask(BackupTask::kListLateLoss, true)); }

void addLateLossTasks(TaskKinds& kinds, BackupContext& context, const Stage& stage, Walk& walk) {
  kinds.add(BackupTask::kListLateLoss, [&context, &stage, &walk](const Task& /*task*/, Step& step) {
    const Note note{.reason = Note::kUnreadable, .id = walk.catalog.root, .error = Note::kDamagedCopyErrno};
    // One that is there has been counted, and keeps the snapshot from being complete too.
    if (walk.table(kNotesTable).get(noteKey(note))) return;
    putNote(step, note);
    NoteCounter(context, stage).add(note, 0, step);
  });
}

}  // namespace sheaf
