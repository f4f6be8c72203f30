#pragma once

// A log shows that a file is opened, and not the writes that follow. No rescan can tell which files are open, so that
// count has a place of its own in each log. No record is passed over or cleared before the count has it.
//
// A catch-up counts as it goes. These functions are for all other records: those before a rescan's opening, those of a
// night that does without the log, and those that a walk has copied when its catch-up does not come through.
// kKnownWriters has the count at BackupState::writers.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// `last` is of the snapshot that the logs were last read for, or null.
void openWriters(Planner& run, const Handover* last);

// For the table of stages.
// Before a walk: up to the opening, or in a night without the log to its end.
void planCountingWriters(Planner& run);
bool leftCopiesUnread(Planner& run);
void planCountingCopiedWriters(Planner& run);
// Takes kKnownWriters and what those two have put into kDirtyObjects.
void planSummingWriters(Planner& run);
// Beside the reading up to the cuts: the files that the site's command has listed count as changed, tonight and in the
// next night.
void planMarkingOpenFiles(Planner& run);
void addWriterTasks(TaskKinds& kinds, const BackupParameters& parameters, Walk& walk);

// After carryTables().
void handOnWriters(const Planner& run, Handover& next);
// Once the snapshot is published: clears each log as far as the count has got.
void clearCounted(BackupContext& context, const BackupState& state);
// Later still (kept_opens.h).
void removeCountedOpens(BackupContext& context, const BackupState& state);

}  // namespace sheaf
