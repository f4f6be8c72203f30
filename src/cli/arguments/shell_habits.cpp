#include "cli/arguments/shell_habits.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "cli/output/output.h"

namespace sheaf {

void refuseUnexpandedPath(std::string_view option, std::string_view value, std::string_view where) {
  constexpr std::array<std::string_view, 4> kFreeText{"exclude", "name", "reason", "suffix"};
  if (option.ends_with("-command") || option.ends_with("-view") || std::ranges::count(kFreeText, option) > 0) return;
  if (!value.starts_with('~') && !value.starts_with("$HOME") && !value.starts_with("${")) return;
  fail(Fault::kUsage, "{}: no shell expands ~ or $ here, in {}; write the whole path, or begin it with ./", where,
       sheaf::quoted(value));
}

}  // namespace sheaf
