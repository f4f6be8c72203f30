#pragma once

// The change-log side of a backup. It is used only while `state.logged`, and keeps its own state in
// `state.catch_up`, its tasks from kFirstCatchUpKind and its tables from kFirstCatchUpTable.

#include "backup/visitor.h"

namespace sheaf {

// Opens the run, or opens it anew after a gap: registers and notes the positions. `resume` is the
// base's BackupResume::logs, or empty if the run walks anyway. True if the logs continue from there.
bool openLogs(BackupContext& context, BackupState& state, ByteView resume);
// Whether anything was logged since the position at which they were opened.
bool logsHaveGrown(BackupContext& context, const BackupState& state);

enum class CatchUp : uint8_t {
  kWorking,  // `stage` has its name and tasks; with no tasks it is called again at once
  kDone,     // the catalog is a tree, once what dropIfNameless() was given has been dropped
  kGap,      // the run starts over as a rescan, without the catch-up's tables
};

// Called once the walk, if any, is over, and again after each of its stages.
CatchUp advanceCatchUp(BackupContext& context, Stage& stage, BackupState& state);

// Runs the catch-up's tasks. Its width is not asked: weigh tasks against SourceInfo::width.
std::unique_ptr<Worker> makeCatchUpWorker(BackupContext& context, const Stage& stage, const BackupState& state,
                                          Visitor& visitor, ObjectSink& sink);

// Program::accompany(), for every stage.
void accompanyLogs(BackupContext& context, const Stage& stage, const BackupState& state);
// BackupResume::logs of the new snapshot.
Bytes resumeLogs(BackupContext& context, const BackupState& state);
// Once the snapshot is published. Bears repeating.
void concludeLogs(BackupContext& context, const BackupState& state);

}  // namespace sheaf
