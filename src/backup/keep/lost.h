#pragma once

// What has lost its last name is dropped from the catalog. But unless the night has seen the whole tree, a file may
// only have moved out of sight. Its copy then goes to `~lost` (format/lost.h). It leaves when it is met, known to be
// deleted, or once a night has seen the whole tree. It is *given up* once three whole rescans and a month have passed
// without finding it. It is *let go* unproved if its old path is excluded, or after a month without such rescans. Where
// ids do not last, a file that has changed may be a new one at a moved one's name, and counts alike. A night whose ids
// are all new goes by paths: it has met the files that look the same where they were.
//
// No other stage knows of it, but that its contents serve for a file that is met again. Each night writes it anew.

#include "backup/run/planner.h"
#include "backup/walk/walk.h"
#include "engine/task_kinds.h"

namespace sheaf {

// Hidden objects that were dropped with their directories. Their last notes are in kBlindTable.
constexpr std::string_view kDroppedHiddenCounter = "hidden_dropped";

// For what tonight misses: the present, however long ago the run began. A clock that is behind cannot make it earlier
// than the last snapshot.
Time startOfWait(const BackupParameters& parameters, const SnapshotInfo& last);
// Tasks that write it.
void planLostFiles(Planner& run, LostPlan plan);
// Once they have run: the nights that the snapshot hands on.
std::vector<LostNight> nightsInLost(const Planner& run);
// But for what its log has shown to be deleted.
bool keepsAllItDropped(const Planner& run);
// If any were let go: since when all of them have waited for a proof.
std::optional<Time> lostFilesLetGoSince(const Planner& run);
void mergeLost(Planner& run);

// Whether the store still has the contents of that file of a table.
using ContentsCheck = std::function<bool(TableReader& objects, ObjectId, Step&)>;
void addLostTasks(TaskKinds& kinds, Walk& walk, const BackupParameters& parameters, const ContentsCheck& is_stored);

}  // namespace sheaf
