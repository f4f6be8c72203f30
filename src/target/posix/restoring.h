#pragma once

// Giving an object in the target its attributes and its layout. Calls block. Those that return an
// int give 0, or the errno of the first thing that the target would not take.

#include "posix/volume.h"

namespace sheaf::posix {

// What an object may already have, which decides what need not be done.
struct Start {
  std::optional<std::pair<uint32_t, uint32_t>> owner;  // if known
  bool may_have_acl = true;
  bool may_have_xattrs = false;
};

int setTime(const Node& node, Time mtime);
// All but the layout, in the one order in which nothing undoes what came before.
int applyAttributes(const Node& node, const Volume& volume, const Attributes& attributes, const Start& start);

// Asks for the saved servers, and then for any.
void requestLayout(const Node& node, const Volume& volume, const Attributes& attributes, bool any_servers);

struct LayoutCheck {
  int error = 0;
  bool placed_anew = false;
};
LayoutCheck checkLayout(const Node& node, const Volume& volume, const Attributes& attributes);

// Whether the object has the attributes, as far as this user could have given them. Layouts don't count.
bool hasAttributes(const Node& node, const Status& status, const Volume& volume, const Attributes& attributes);
// Whether the file, of `size` bytes, holds `contents` and otherwise zeros.
bool hasContents(const Node& node, uint64_t size, const Contents& contents);

}  // namespace sheaf::posix
