#include <fmt/ranges.h>

#include "cli/arguments/criteria.h"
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

constexpr const char* kCapacity = "capacity";

void change(Session& session, const Options& options) {
  if (options.setting == kCapacity) {
    const uint64_t bytes = options.value == "off" ? 0 : parseSize(options.value);
    return changeCapacity(session.repository(), bytes);
  }
  if (options.value != "on" && options.value != "off")
    fail(Fault::kUsage, "{} takes on or off, not {}", options.setting, sheaf::quoted(options.value));
  changeSetting(session.repository(), options.setting, options.value == "on");
}

void showCapacity(const Session& session, uint64_t bytes) {
  if (session.json) return printJson({{"type", "setting"}, {"name", kCapacity}, {"on", bytes > 0}, {"bytes", bytes}});
  fmt::print("{} is {}\n", kCapacity, bytes > 0 ? formatBytes(bytes) : "off");
}

Exit set(Session& session, const Options& options) {
  if (!options.value.empty()) change(session, options);
  Repository& repository = session.repository();
  for (const char* setting : kSettings) {
    if (!options.setting.empty() && options.setting != setting) continue;
    const bool on = isSet(repository.store(), setting);
    if (session.json) {
      printJson({{"type", "setting"}, {"name", setting}, {"on", on}});
    } else {
      fmt::print("{} is {}\n", setting, on ? "on" : "off");
    }
  }
  const uint64_t capacity = readConfig(repository.store()).value_or(Config{}).capacity;
  if (options.setting.empty() ? capacity > 0 : options.setting == kCapacity) showCapacity(session, capacity);
  return Exit::kComplete;
}

const Command kCommand("set", "Show or change the repository's settings", [](CLI::App& app) -> Action {
  auto options = std::make_shared<Options>();
  std::vector<std::string> names(kSettings.begin(), kSettings.end());
  names.emplace_back(kCapacity);
  app.add_option("setting", options->setting, fmt::format("{}", fmt::join(names, " or ")))
      ->check(CLI::IsMember(names).description(""));
  app.add_option("value", options->value, "on or off; for the capacity, a size or off");
  return [options](Session& session) { return set(session, *options); };
});

}  // namespace
}  // namespace sheaf
