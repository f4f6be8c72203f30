#include "engine/program.h"

namespace sheaf {

void Worker::salvage(const Task& task, Step& step) { run(task, step); }

void advanceStage(Program& program, Stage& stage) {
  ++stage.stamp;
  do {
    program.advance(stage);
  } while (stage.tasks.empty() && !stage.last);
}

}  // namespace sheaf
