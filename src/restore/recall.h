#pragma once

// The one place that recalls bundles from tape. It runs in the command that was given --recall, and in no job.

#include "engine/run.h"

namespace sheaf {

struct RecallOptions {
  uint64_t window_bytes = 0;  // that may be asked for and not yet read; 0 for defaultRecallWindow()
  RecallTier tier = RecallTier::kStandard;
  std::string command;  // takes the place of the store's own call, and gets the bundles' names on its input
  // A request may be lost, or its bundle come and go unseen. S3's slowest tier takes two days.
  Duration patience = 72h;
};

uint64_t defaultRecallWindow(Store& store);

// Asks for each bundle that enters the window of the restore of that name. It ends only by an exception.
[[noreturn]] void keepRecalling(Store& store, Workspace& workspace, const std::string& name,
                                const RecallOptions& options);

// Tells a run that began with a recall whether its present command recalls.
void noteWhetherRecalling(Workspace& workspace, const Run& run, bool recalls);

}  // namespace sheaf
