#include "backup/erasures.h"

#include "base/error.h"
#include "base/warnings.h"

namespace sheaf {
namespace {

void giveUp(Workspace& workspace, const std::string& name) {
  for (auto run = findRun(workspace, name); run && run->live(); run = findRun(workspace, name)) {
    if (run->state == Run::kDecided)
      fail(Fault::kUnavailable, "{0} is publishing; if it has been stopped, `sheaf abort {0}` finishes it", name);
    if (abortRun(workspace, name, run->id))
      warnUser(fmt::format("{} has been given up for this run, and has erased nothing: repeat it", name));
  }
}

}  // namespace

void takePrecedence(Workspace& workspace, const std::string& source) {
  if (!source.empty()) return giveUp(workspace, eraseRunName(source));
  for (const Run& run : listRuns(workspace)) {
    if (run.kind == kEraseKind) giveUp(workspace, run.name);
  }
}

}  // namespace sheaf
