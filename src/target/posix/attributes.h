#pragma once

// Giving an object on a mount its attributes. Calls block. Those that return an int give 0 or an errno.

#include "posix/volume.h"
#include "target/target.h"

namespace sheaf::posix {

// The free bytes of its filesystem, or none if that has no more inodes. Nothing if it does not tell.
std::optional<uint64_t> roomBeside(const Node& node);

int setTime(const Node& node, const Volume& volume, Time mtime);
// Only while it has the sticky bit: a call that comes late finds the directory finished.
void markUnfinished(const Node& directory, ByteView mark);
// Asks for the saved servers, and then for any.
int requestLayout(const Node& node, const Volume& volume, const Attributes& attributes, const TargetOptions& options);

struct Before {
  Status status;
  // A new file on Lustre, known to have neither xattrs nor a project. The answer to each change brings its status.
  bool bare = false;
  // A new file on NFSv4, which has no xattr but the ACL that the server has given it.
  bool has_only_acl = false;
  // What a new special file has inherited, where no call tells.
  std::optional<uint32_t> project;
};

// All but a file's layout, in the one order in which nothing undoes what came before.
ReadBack applyAttributes(const Node& node, const Before& before, const Volume& volume, const Attributes& wanted,
                         const TargetOptions& options);

}  // namespace sheaf::posix
