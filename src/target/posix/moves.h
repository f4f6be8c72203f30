#pragma once

// Giving a file a name without taking that from anybody's work. These block, and return 0 or an errno.

#include <absl/functional/function_ref.h>

#include "posix/node.h"

namespace sheaf::posix {

inline int errorOf(int result) { return result == 0 ? 0 : errno; }

// EEXIST if the name is taken.
int moveIfFree(const Node& from, const char* name, const Node& to, const char* new_name);

// EEXIST unless what holds the name may go. With `exchanges` that is asked again once it has been moved out,
// or else the result is ENOTSUP.
using MayGo = absl::FunctionRef<bool(const Status& holder, bool was_moved)>;
int moveOverIf(const Node& from, const char* name, const Node& to, const char* new_name, bool exchanges, MayGo may_go);

}  // namespace sheaf::posix
