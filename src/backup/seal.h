#pragma once

// The end of a run: its notes are swept, its rows audited, and its manifest written.

#include "backup/context.h"
#include "catalog/audit.h"

namespace sheaf {

void planAudit(BackupContext& context, Stage& stage, BackupState& state);
// After that stage. False if the audit goes on, or the catalog is being mended for another. Throws
// Error(kDamaged) if it cannot be a snapshot.
bool acceptAudit(BackupContext& context, Stage& stage, BackupState& state);
// Stores the manifest, and sets `state.result`.
void stageSnapshot(BackupContext& context, const Stage& stage, BackupState& state);

// Runs the tasks of planAudit().
class Sealing {
 public:
  Sealing(BackupContext& context, const Stage& stage, const BackupState& state, CatalogView& catalog);
  void run(const Task& task, Step& step);

 private:
  void sweepNotes(const KeyRange& range, Step& step);
  bool holds(const Note& note, uint64_t stamp, const std::optional<ObjectRecord>& record);

  BackupContext& context_;
  const BackupState& state_;
  CatalogView& catalog_;
  Auditor auditor_;
  Reach reach_;
  TableReader notes_;
};

}  // namespace sheaf
