#include "cli/command.h"

namespace sheaf {
namespace {

std::vector<const Command*>& registry() {
  static std::vector<const Command*> commands;
  return commands;
}

}  // namespace

Command::Command(const char* name, const char* description, Action (*define)(CLI::App&)) noexcept
    : name(name), description(description), define(define) {
  registry().push_back(this);
}

const std::vector<const Command*>& Command::all() { return registry(); }

}  // namespace sheaf
