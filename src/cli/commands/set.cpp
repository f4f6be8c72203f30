#include <fmt/ranges.h>

#include "cli/command.h"
#include "cli/output/output.h"
#include "repository/config.h"
#include "upkeep/writing.h"

namespace sheaf {
namespace {

struct Options {
  std::string setting;
  std::string value;
};

Exit set(Session& session, const Options& options) {
  Repository& repository = session.repository();
  if (!options.value.empty()) changeSetting(repository, options.setting, options.value == "on");
  for (const char* setting : kSettings) {
    if (!options.setting.empty() && options.setting != setting) continue;
    const bool on = isSet(repository.store(), setting);
    if (session.json) {
      printJson({{"type", "setting"}, {"name", setting}, {"on", on}});
    } else {
      fmt::print("{} is {}\n", setting, on ? "on" : "off");
    }
  }
  return Exit::kComplete;
}

const Command kCommand("set", "Show or change the repository's settings", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  app.add_option("setting", options->setting, fmt::format("{}", fmt::join(kSettings, " or ")))
      ->check(CLI::IsMember(std::vector<std::string>(kSettings.begin(), kSettings.end())).description(""));
  app.add_option("value", options->value, "on or off")->check(CLI::IsMember({"on", "off"}).description(""));
  return [options](Session& session) { return set(session, *options); };
});

}  // namespace
}  // namespace sheaf
