#pragma once

#include "backup/catchup/logs.h"
#include "backup/run/part.h"

namespace sheaf {

// A log that lasts for one run is lost whenever the run is stopped, and the walk must then start again. So a walker
// that finds it gone leaves the directories that it has yet to list pending. Files that it has begun are finished.
class LogWatch {
 public:
  LogWatch(BackupContext& context, const BackupState& state);
  // Whether the task is not worth running, which `step` then records.
  bool drops(const Task& task, Step& step);

 private:
  Logs logs_;
  bool watching_;
  bool lost_ = false;
  Instant next_check_;
};

}  // namespace sheaf
