#include "source/view.h"

#include "base/error.h"
#include "base/fiber.h"
#include "base/site_command.h"
#include "source/posix/views.h"

namespace sheaf {

View makeView(const ViewCommands& commands, const std::string& source) {
  const Time began = wallClock();
  Bytes output = runSiteCommand({"the command of --make-view", commands.make, {"SHEAF_SOURCE_PATH=" + source}});
  output.erase(output.find_last_not_of("\r\n") + 1);
  std::string path = output.substr(output.rfind('\n') + 1);
  if (!path.starts_with('/')) {
    fail(Fault::kFailed, "the command of --make-view must print the view's absolute path as its last line");
  }
  View view{std::move(path), began};
  posix::describeView(view, source);
  return view;
}

void releaseView(const ViewCommands& commands, const std::string& source, const View& view) {
  if (commands.release.empty()) return;
  runSiteCommand(
      {"the command of --release-view", commands.release, {"SHEAF_SOURCE_PATH=" + source, "SHEAF_VIEW=" + view.path}});
}

bool areSnapshotsOfOneTree(ByteView identity, ByteView other) {
  const size_t mark = identity.find(kInstanceMark);
  return mark != ByteView::npos && other.starts_with(identity.substr(0, mark + kInstanceMark.size()));
}

}  // namespace sheaf
