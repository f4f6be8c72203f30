#pragma once

#include "cli/command.h"

namespace sheaf {

// Runs `body`, and turns what it throws into a message and an exit code.
Exit guarded(const Session& session, const CLI::App& app, const std::function<Exit()>& body);
Exit worseOf(Exit one, Exit other);

}  // namespace sheaf
