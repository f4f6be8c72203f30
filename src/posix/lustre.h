#pragma once

// Lustre's layouts, by the structures of its lustre_user.h.

#include "posix/layouts.h"

namespace sheaf::posix {

class LustreLayouts : public LayoutFormat {
 public:
  // With a `prefix` such as "user.", any filesystem can hold a file's layout in an xattr.
  explicit LustreLayouts(const std::string& prefix = "") : prefix_(prefix), lov_(prefix + "lustre.lov") {}

  bool read(const Node& node, FileType type, Layout& layout) const override;
  int write(const Node& node, FileType type, const Layout& layout) const override;
  int makeDirectory(const Node& parent, const Bytes& name, uint32_t mode, const Layout& layout) const override;
  bool inheritsExactly() const override { return prefix_.empty(); }
  bool hasStaleCopies(const Node& node) const override;
  void completeCopies(const Node& path) const override;
  bool owns(ByteView xattr) const override;
  bool showsRootDefault() const override { return ::geteuid() != 0; }
  void dropInherited(const Node& directory, Layout& layout, const Layout& root) const override;

 private:
  std::optional<Bytes> ownDefault(const Node& directory) const;

  std::string prefix_;
  std::string lov_;  // a file's layout, or a directory's default
};

// The generation of a file's layout, if it has mirrors. The first write after they were made equal moves it.
std::optional<uint32_t> mirroredGeneration(const Node& file);

}  // namespace sheaf::posix
