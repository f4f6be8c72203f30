#pragma once

#include "posix/node.h"

namespace sheaf::posix {

// One filesystem's way to show and take layouts. Calls block, and throw Refusal.
class LayoutFormat {
 public:
  virtual ~LayoutFormat() = default;

  // False if the file's contents are on tape.
  virtual bool read(const Node& node, FileType type, Layout& layout) const = 0;
  // For a file that was never opened, or a directory's defaults. Returns 0 or an errno; 0 proves nothing.
  virtual int write(const Node& node, FileType type, const Layout& layout) const = 0;
  // Its own striping is fixed when it is made. If that is refused, it is made without. Returns 0 or an errno.
  virtual int makeDirectory(const Node& parent, const Bytes& name, uint32_t mode, const Layout& layout) const;
  // Whether a new file gets exactly its directory's default, for fewer requests than write() takes.
  virtual bool inheritsExactly() const { return false; }
  // Whether some of a file's copies lack its contents, as after a write. completeCopies() mends that. It needs the file
  // to be open nowhere, so `path` is opened with O_PATH.
  virtual bool hasStaleCopies(const Node& /*node*/) const { return false; }
  virtual void completeCopies(const Node& /*path*/) const {}
  // Whether the xattr is the filesystem's own bookkeeping, which is neither saved nor restored.
  virtual bool owns(ByteView xattr) const = 0;
  // Whether a directory without a default shows that of the mount's root.
  virtual bool showsRootDefault() const { return false; }
  // Takes that out of a directory's layout, unless it is its own.
  virtual void dropInherited(const Node& /*directory*/, Layout& /*layout*/, const Layout& /*root*/) const {}
};

const LayoutFormat& cephLayouts();
const LayoutFormat& simfsLayouts();

Layout withoutServers(Layout layout);

}  // namespace sheaf::posix
