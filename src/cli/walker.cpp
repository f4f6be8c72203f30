#include "engine/walker.h"

#include "cli/command.h"
#include "cli/launch.h"
#include "engine/frame.h"

namespace sheaf {
namespace {

const Command kCommand("walker", "", [](CLI::App& app) -> Action {
  app.add_option("job", "Its job, for the list of processes");
  return [](Session&) {
    const std::unique_ptr<Stream> daemon = parentStream();
    Site site(decode<SiteAddress>(FrameStream(*daemon).receive().record));
    runWalker(*daemon, site.workspace().store, site.workspace().sealer, site.factory());
    return Exit::kComplete;
  };
});

}  // namespace
}  // namespace sheaf
