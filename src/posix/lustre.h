#pragma once

// Lustre's layouts, by the structures of its lustre_user.h. Never tried on a real Lustre.

#include "posix/layouts.h"

namespace sheaf::posix {

class LustreLayouts : public LayoutFormat {
 public:
  // With a `prefix` such as "user.", any filesystem can hold the xattrs.
  explicit LustreLayouts(const std::string& prefix = "")
      : prefix_(prefix), lov_(prefix + "lustre.lov"), lmv_(prefix + "trusted.lmv"), dmv_(prefix + "trusted.dmv") {}

  bool read(const Node& node, FileType type, Layout& layout) const override;
  int write(const Node& node, FileType type, const Layout& layout) const override;
  bool owns(ByteView xattr) const override;
  bool showsRootDefault() const override { return true; }

 private:
  std::string prefix_;
  std::string lov_;  // a file's layout, or a directory's default
  std::string lmv_;  // a directory's own striping
  std::string dmv_;  // the default for its subdirectories
};

}  // namespace sheaf::posix
