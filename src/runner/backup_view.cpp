#include "runner/backup_view.h"

#include "base/retry.h"
#include "base/warnings.h"
#include "runner/backup_run.h"

namespace sheaf {
namespace {

struct LastRun {
  bool open = false;
  BackupParameters parameters;
};

// Nothing if it ended with a snapshot, since its command has then released its view.
std::optional<LastRun> unfinishedRun(Workspace& workspace, const std::string& source) {
  const std::optional<Run> run = findRun(workspace, backupRunName(source));
  if (!run || run->state == Run::kClosed || run->revision != kRunRevision) return std::nullopt;
  LastRun last{run->live()};
  // Long parameters go with a prune, once their run is given up.
  const auto load = [&] { last.parameters = decode<BackupParameters>(withParameters(workspace, *run).parameters); };
  return tolerate(Fault::kNotFound, load) ? std::optional(last) : std::nullopt;
}

bool hasItsView(const BackupParameters& begun) {
  bool same = false;
  if (begun.view.path.empty()) return false;
  tolerate(Fault::kNotFound, [&] {
    same = openSource({.location = begun.location, .view = begun.view})->info().identity == begun.identity;
  });
  return same;
}

View takeView(Workspace& workspace, const ViewCommands& commands, const BackupParameters& parameters) {
  if (const std::optional<LastRun> last = unfinishedRun(workspace, parameters.name);
      last && hasItsView(last->parameters)) {
    if (last->open) return last->parameters.view;
    releaseView(commands, parameters.location, last->parameters.view);
  }
  return makeView(commands, parameters.location);
}

void leaveView(Workspace& workspace, const ViewCommands& commands, const BackupParameters& parameters) {
  try {
    const std::optional<LastRun> last = unfinishedRun(workspace, parameters.name);
    if (last && last->open && last->parameters.view == parameters.view) return;
    releaseView(commands, parameters.location, parameters.view);
  } catch (const Error& error) {
    warnUser(fmt::format("the view {} is not released: {}", parameters.view.path, error.what()));
  }
}

}  // namespace

void withView(Workspace& workspace, const ViewCommands& commands, BackupParameters& parameters,
              const std::function<void()>& back_up) {
  if (!parameters.location.starts_with('/')) fail(Fault::kUsage, "--make-view needs a source that is a path");
  parameters.view = takeView(workspace, commands, parameters);
  std::exception_ptr failure;
  try {
    back_up();
  } catch (const Error&) {
    failure = std::current_exception();
  }
  leaveView(workspace, commands, parameters);
  if (failure) std::rethrow_exception(failure);
}

}  // namespace sheaf
