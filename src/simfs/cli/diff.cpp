#include "simfs/survey/diff.h"

#include "base/process.h"
#include "simfs/cli/command.h"
#include "simfs/cli/part_option.h"

namespace sheaf::simfs {
namespace {

struct Options : DiffOptions {
  std::string first_url;
  std::string second_url;
};

const Command kCommand("diff", "Compare two trees in bytes, metadata and layouts", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  options->threads = usableCores();
  app.add_option("first", options->first_url, "simfs://host:port/path")->required();
  app.add_option("second", options->second_url, "simfs://host:port/path")->required();
  app.add_flag("--any-servers", options->any_servers, "Let stripes lie on other data servers");
  addThreadsOption(app, options->threads);
  return [options] {
    options->first = parseUrl(options->first_url);
    options->second = parseUrl(options->second_url);
    Findings findings;
    const uint64_t entries = diffTrees(*options, findings);
    return findings.conclude({{"entries", entries}});
  };
});

}  // namespace
}  // namespace sheaf::simfs
