#include "backup/erasures.h"

#include "base/error.h"
#include "base/warnings.h"

namespace sheaf {
namespace {

void giveUp(Workspace& workspace, const std::string& name, const std::string& own_run) {
  for (auto run = findRun(workspace, name); run && run->live(); run = findRun(workspace, name)) {
    // A lead that was held up may wake after its run has ended.
    if (std::ranges::any_of(listRuns(workspace), [&](const Run& each) { return each.showsEndOf(own_run); }))
      fail(Fault::kUnavailable, "the run has ended");
    if (run->state == Run::kDecided)
      fail(Fault::kUnavailable, "{0} is publishing; if it has been stopped, `sheaf abort {0}` finishes it", name);
    if (abortRun(workspace, name, run->id))
      warnUser(fmt::format("{} has been given up for this run, and has erased nothing: repeat it", name));
  }
}

}  // namespace

void takePrecedence(Workspace& workspace, const std::string& source, const std::string& own_run) {
  if (!source.empty()) return giveUp(workspace, eraseRunName(source), own_run);
  for (const Run& run : listRuns(workspace)) {
    if (run.kind == kEraseKind) giveUp(workspace, run.name, own_run);
  }
}

}  // namespace sheaf
