// The hidden commands by which Sheaf starts its own processes.

#include "runner/processes.h"

#include "cli/command.h"

namespace sheaf {
namespace {

template <void (*kBody)()>
Action defineProcess(CLI::App& app) {
  app.add_option("job", "The job's name, for the list of processes");
  return [](Session&) {
    kBody();
    return Exit::kComplete;
  };
}

const Command kJob("job", "", defineProcess<runJobProcess>);
const Command kWalker("walker", "", defineProcess<runWalkerProcess>);

}  // namespace
}  // namespace sheaf
