#include "engine/program.h"

namespace sheaf {

void Worker::salvage(const Task& task, Step& step) { run(task, step); }

void advanceStage(Program& program, Stage& stage) {
  ++stage.stamp;
  do {
    program.advance(stage);
    SHEAF_ASSERT(stage.background_tasks != BackgroundTasks::kSent || !stage.tasks.empty());
  } while (!stage.hasWork() && !stage.last);
  if (stage.last) stage.background_tasks = BackgroundTasks::kNone;
}

}  // namespace sheaf
