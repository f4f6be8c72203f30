#pragma once

// The rolling rescan. Logs and lists leave things out, so each run that follows one also looks at a share of the tree
// (rescan_schedule.h, sweep.h). Changed objects are stored, and names are only compared, since the other end of a
// rename may lie outside the share. A name that differs with no record to explain it is a gap.

#include "backup/walk/plan.h"

namespace sheaf {

// Objects that had changed, and names that differed, though neither the log nor the list said so.
constexpr std::string_view kMissedChangesCounter = "missed_changes";
// Findings of a sweep beside the night that no record explains (beside.h). They are not in its snapshot.
constexpr std::string_view kFindingsLeftCounter = "findings_left";

// When the run is opened.
void openRolling(Planner& run);
// The rows in the table of stages. A log must be read to its end between the review and its judging.
bool hasShare(Planner& run);
void planShare(Planner& run);
void endShare(Planner& run);
void planJudgingShare(Planner& run);
bool missedAName(Planner& run);
// When the run starts over.
void giveUpShare(Planner& run);
// For the new snapshot.
RescanSchedule rescanScheduleAfter(const BackupState& state);
uint64_t findingsLeftAfter(const BackupState& state);
void handOnRescanSchedule(const BackupState& state, Handover& next);

// Sets what is due tonight, and what of that goes by status.
void chooseShare(Planner& run);
Duration periodOf(const Planner& run);

void addShareTasks(TaskKinds& kinds, Walk& walk);

}  // namespace sheaf
