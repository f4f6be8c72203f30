#pragma once

// Every shell command that the site supplies is run here. It gets no secret of Sheaf's. If it outlasts its limit, or
// the caller is cancelled, it is killed with all that it has started.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/time.h"

namespace sheaf {

struct SiteCommand {
  std::string what;                    // its name in messages
  std::string text;                    // for /bin/sh
  std::vector<std::string> variables;  // are added to its environment, as NAME=value
  Duration limit = 1h;                 // the user is warned after a third; none holds while one is at the terminal
  bool gets_aws_variables = false;     // only for the command that is asked for the keys
  std::optional<Bytes> input;
};

// Returns its standard output, or the last MiB of that. Throws Error(kFailed) unless it exits with 0.
Bytes runSiteCommand(const SiteCommand& command);

// Returns the next bytes of an input, and none at its end.
using ReadSome = std::function<Bytes()>;
// Of a file or a pipe, for which it waits as a fiber. Throws Error(kFailed).
Bytes readSome(const Descriptor& input);

// The same for an output of any length. If `consume` returns before the end, the command is killed.
void streamSiteCommand(const SiteCommand& command, const std::function<void(const ReadSome&)>& consume);

}  // namespace sheaf
