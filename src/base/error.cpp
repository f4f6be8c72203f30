#include "base/error.h"

#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace sheaf {

void failSystem(const std::string& what, int code) {
  Fault fault = Fault::kFailed;
  if (code == ENOSPC || code == EDQUOT) fault = Fault::kNoSpace;
  if (lacksDescriptors(code)) fault = Fault::kUnavailable;
  if (code == ENOENT) fault = Fault::kNotFound;
  fail(fault, "{}: {}", what, std::generic_category().message(code));
}

void brokenInvariant(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", file, line, condition);
  std::abort();
}

}  // namespace sheaf
