#include "posix/layouts.h"

#include <xxhash.h>

#include <cstdio>

#include "model/layout_text.h"
#include "model/native_layout.h"

namespace sheaf::posix {
namespace {

// "stripe_unit=65536 stripe_count=2 object_size=4194304 pool=data", perhaps with a pool_namespace.
class CephLayouts : public LayoutFormat {
 public:
  bool read(const Node& node, FileType type, Layout& layout) const override {
    const std::optional<Bytes> text = node.xattr(name(type));
    if (!text) return true;
    LayoutExtent& extent = layout.extents.emplace_back(LayoutExtent{.end = UINT64_MAX});
    layout.native = kTag;
    for (ByteView rest = text->c_str(); !rest.empty();) {
      const ByteView item = layout_text::take(rest, ' ');
      ByteView value = item;
      const ByteView key = layout_text::take(value, '=');
      if (key == "stripe_unit") {
        if (!layout_text::parse(value, extent.stripe_size)) refuseErrno(EPROTO);
      } else if (key == "stripe_count") {
        if (!layout_text::parse(value, extent.stripe_count)) refuseErrno(EPROTO);
      } else if (key == "pool") {
        extent.pool = value;
      } else {
        layout.native.append(" ").append(item);
      }
    }
    return true;
  }

  int write(const Node& node, FileType type, const Layout& layout) const override {
    if (layout.extents.empty()) return node.removeXattr(name(type));
    const LayoutExtent& extent = layout.extents.back();
    Bytes text = fmt::format("stripe_unit={} stripe_count={}", extent.stripe_size, extent.stripe_count);
    if (!extent.pool.empty()) text += " pool=" + extent.pool;
    if (layout.native.starts_with(kTag)) text += layout.native.substr(kTag.size());
    return node.setXattr(name(type), text);
  }

  bool owns(ByteView xattr) const override { return xattr.starts_with("ceph."); }

 private:
  static constexpr ByteView kTag = "ceph:";
  static const char* name(FileType type) {
    return type == FileType::kDirectory ? "ceph.dir.layout" : "ceph.file.layout";
  }
};

class SimfsLayouts : public LayoutFormat {
 public:
  bool read(const Node& node, FileType /*type*/, Layout& layout) const override {
    const std::optional<Layout> parsed = parseLayout(node.xattr(kSimfsLayoutXattr).value_or(""));
    if (!parsed) refuseErrno(EPROTO);
    layout = *parsed;
    return true;
  }
  int write(const Node& node, FileType /*type*/, const Layout& layout) const override {
    return node.setXattr(kSimfsLayoutXattr, formatLayout(layout));
  }
  bool inheritsExactly() const override { return true; }
  bool owns(ByteView xattr) const override { return xattr == kSimfsLayoutXattr; }

  // A directory's striping comes from its parent's default. Others may be making directories in the same parent, so it
  // is made in a temporary one and then moved. That one's name is the same in a repeat, which so removes it.
  int makeDirectory(const Node& parent, const Bytes& name, uint32_t mode, const Layout& layout) const override {
    Layout above;
    read(parent, FileType::kDirectory, above);
    if (layout.directory_stripes == 0 && above.default_directory_stripes == 0) {
      return LayoutFormat::makeDirectory(parent, name, mode, layout);
    }
    const Bytes temporary = fmt::format(".sheaf-{:016x}", XXH3_64bits(name.data(), name.size()));
    const int error = parent.open(name.c_str(), O_PATH) ? EEXIST : makeIn(parent, temporary, name, mode, layout);
    if (const Node left = parent.open(temporary.c_str(), O_PATH | O_DIRECTORY)) {
      ::unlinkat(left.fd(), name.c_str(), AT_REMOVEDIR);
      ::unlinkat(parent.fd(), temporary.c_str(), AT_REMOVEDIR);
    }
    return error != 0 && parent.open(name.c_str(), O_PATH) ? EEXIST : error;
  }

 private:
  int makeIn(const Node& parent, const Bytes& temporary, const Bytes& name, uint32_t mode, const Layout& layout) const {
    if (::mkdirat(parent.fd(), temporary.c_str(), S_IRWXU) != 0 && errno != EEXIST) return errno;
    const Node outer = parent.open(temporary.c_str(), O_RDONLY | O_DIRECTORY);
    if (!outer) return errno;
    write(outer, FileType::kDirectory, {.default_directory_stripes = layout.directory_stripes});
    if (::mkdirat(outer.fd(), name.c_str(), mode) != 0 && errno != EEXIST) return errno;
    // Its own subdirectories are not to inherit that.
    if (const Node made = outer.open(name.c_str(), O_RDONLY | O_DIRECTORY)) write(made, FileType::kDirectory, {});
    return ::renameat2(outer.fd(), name.c_str(), parent.fd(), name.c_str(), RENAME_NOREPLACE) == 0 ? 0 : errno;
  }
};

}  // namespace

int LayoutFormat::makeDirectory(const Node& parent, const Bytes& name, uint32_t mode, const Layout& /*layout*/) const {
  return ::mkdirat(parent.fd(), name.c_str(), mode) == 0 ? 0 : errno;
}

const LayoutFormat& cephLayouts() {
  static const CephLayouts format;
  return format;
}

const LayoutFormat& simfsLayouts() {
  static const SimfsLayouts format;
  return format;
}

Layout withoutServers(Layout layout) {
  for (LayoutExtent& extent : layout.extents) extent.servers.clear();
  layout.native = withoutPlacement(layout.native);
  return layout;
}

}  // namespace sheaf::posix
