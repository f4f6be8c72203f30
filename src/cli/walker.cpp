#include "engine/walker.h"

#include "base/retry.h"
#include "cli/command.h"
#include "cli/launch.h"
#include "engine/frame.h"

namespace sheaf {
namespace {

const Command kCommand("walker", "", [](CLI::App& app) -> Action {
  app.add_option("job", "Its job, for the list of processes");
  return [](Session&) {
    const std::unique_ptr<Stream> daemon = parentStream();
    Frame first;
    // A short run may end before all of its walkers have started.
    if (!tolerate(Fault::kUnavailable, [&] { first = FrameStream(*daemon).receive(); })) return Exit::kComplete;
    Site site(decode<SiteAddress>(first.record));
    std::string warning;
    site.onWarning([&](const std::string& message) { warning = message; });
    runWalker(*daemon, site.workspace().store, site.workspace().sealer, site.factory(), &warning);
    return Exit::kComplete;
  };
});

}  // namespace
}  // namespace sheaf
