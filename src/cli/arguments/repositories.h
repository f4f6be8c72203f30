#pragma once

// A [[source]] may name a repository of its own. Such a file stands for several plain ones, of one repository each.

#include <optional>

#include "cli/arguments/configuration.h"

namespace sheaf {

// The options of every command that a [[source]] may have.
bool describesRepository(std::string_view key);

// At least one. Throws Error(kUsage) if two sources describe one repository differently.
std::vector<Configuration> splitByRepository(const Configuration& configuration);

// That of the source with this name or path, if there is just one.
std::optional<Configuration> partWithSource(const std::vector<Configuration>& parts, const std::string& source);

// With all sources, as if none named a repository.
Configuration withoutOwnRepositories(Configuration configuration);

}  // namespace sheaf
