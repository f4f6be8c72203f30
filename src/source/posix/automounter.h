#pragma once

// The top directory of an automounter lists only what is mounted, unless the automounter browses. Its map has the rest.

#include <set>

#include "source/posix/tree.h"

namespace sheaf::posix {

// For Capture::lacks.
constexpr int kUnlistedMounts = ENOMEDIUM;

struct AutomountMap {
  std::set<Bytes> names;
  bool is_whole = false;        // it is a plain file that includes no other map
  bool takes_any_name = false;  // so not even browsing shows all
};

// Whether it is the top of an automounter whose mounts the source crosses.
bool isAutomounter(const Tree& tree, const Found& directory);

// These calls block. The map of a mount that stands for one place has no names.
AutomountMap mapOf(const Mount& mount);

// Whether there may be names in `top` that neither its listing nor its map has.
bool mayHideNames(const Node& top, const Mount& mount);

}  // namespace sheaf::posix
