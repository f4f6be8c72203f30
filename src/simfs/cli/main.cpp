#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <csignal>

#include "base/error.h"
#include "base/fiber.h"
#include "simfs/cli/command.h"

namespace sheaf::simfs {

Command::Command(const char* name, const char* description, Action (*define)(CLI::App&), bool own_fibers) noexcept
    : name(name), description(description), define(define), own_fibers(own_fibers) {
  all().push_back(this);
}

std::vector<const Command*>& Command::all() {
  static std::vector<const Command*> commands;
  return commands;
}

namespace {

constexpr int kExitFailed = 1;
constexpr int kExitUsage = 2;

int run(int argc, char** argv) {
  CLI::App app("A simulated parallel filesystem", "simfs");
  app.set_version_flag("--version", SHEAF_VERSION);
  app.require_subcommand(1);
  int code = 0;
  std::function<void()> chosen;
  for (const Command* command : Command::all()) {
    CLI::App* subcommand = app.add_subcommand(command->name, command->description);
    const std::function<void()> body = [&code, action = command->define(*subcommand)] { code = action(); };
    subcommand->callback(
        [&chosen, command, body] { chosen = command->own_fibers ? body : [body] { runFibers(body); }; });
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  }
  chosen();
  return code;
}

}  // namespace
}  // namespace sheaf::simfs

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    return sheaf::simfs::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "simfs: {}\n", error.what());
    const auto* known = dynamic_cast<const sheaf::Error*>(&error);
    const bool usage = known != nullptr && known->fault() == sheaf::Fault::kUsage;
    return usage ? sheaf::simfs::kExitUsage : sheaf::simfs::kExitFailed;
  }
}
