#include "engine/program.h"

namespace sheaf {

void Worker::salvage(const Task& task, Step& /*step*/) {
  fail(Fault::kFailed, "a task of kind {} keeps killing its walker", task.kind);
}

void advanceStage(Program& program, Stage& stage) {
  ++stage.stamp;
  do {
    program.advance(stage);
  } while (stage.tasks.empty() && !stage.last);
}

}  // namespace sheaf
