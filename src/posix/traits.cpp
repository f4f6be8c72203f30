#include "posix/traits.h"

#include <algorithm>

#include "posix/layouts.h"
#include "posix/lustre.h"

namespace sheaf::posix {
namespace {

std::span<const Traits> knownTraits() {
  // Kernels without fine-grained timestamps tick every 10 ms at worst.
  constexpr Duration kTick = 20ms;
  static const LustreLayouts lustre;
  static const Traits known[] = {
      {.type = "ext4",
       .handles = Traits::kExt4,
       .listing = Traits::kHashed,
       .local = true,
       .tick = kTick,
       .projects = true,
       .direct_io = true},
      {.type = "xfs",
       .handles = Traits::kXfs,
       .listing = Traits::kOffsets,
       .local = true,
       .tick = kTick,
       .projects = true,
       .direct_io = true},
      {.type = "btrfs", .handles = Traits::kBtrfs, .listing = Traits::kSaved, .local = true, .tick = kTick},
      {.type = "tmpfs",
       .handles = Traits::kTmpfs,
       .local = true,
       .tick = kTick,
       .shows_dirty_pages = false,
       .in_memory = true},
      {.type = "ramfs", .known = false, .in_memory = true, .hides_holes = true},
      {.type = "hugetlbfs", .known = false, .in_memory = true, .hides_holes = true},
      {.type = "squashfs", .image = true, .hides_holes = true},
      {.type = "erofs", .image = true, .hides_holes = true},
      {.type = "iso9660", .image = true, .hides_holes = true},
      // Its pages belong to the files beneath it, so it never shows any as dirty.
      {.type = "overlay", .handles = Traits::kOverlay, .local = true, .tick = kTick, .shows_dirty_pages = false},
      {.type = "zfs", .tick = kTick, .projects = true},
      {.type = "lustre",
       .handles = Traits::kLustre,
       .listing = Traits::kHashed,
       .data_versions = true,
       .coherent = true,
       .projects = true,
       .layouts = &lustre,
       .times = {.by_clients = true},
       .never_hides_names = true},
      {.type = "ceph",
       .listing = Traits::kCephHash,
       .hides_holes = true,
       .layouts = &cephLayouts(),
       .times = {.by_clients = true},
       .never_hides_names = true,
       .unlisted_xattrs = kCephXattrs},
      {.type = "fuse.ceph-fuse",
       .handles = Traits::kFuse,
       .listing = Traits::kCephHash,
       .hides_holes = true,
       .layouts = &cephLayouts(),
       .times = {.by_clients = true},
       .never_hides_names = true,
       .unlisted_xattrs = kCephXattrs},
      {.type = "gpfs",
       .hides_holes = true,
       .unsaved = "Storage Scale's layouts (pools and replication) and filesets",
       .has_bare_clones = true},
      {.type = "beegfs",
       .hides_holes = true,
       .finds_old_names = true,
       .unsaved = "BeeGFS's layouts (stripe patterns and pools)",
       .hides_xattrs = true},
      {.type = "panfs", .hides_holes = true, .unsaved = "PanFS's layouts"},
      // Its cookies are computable only on a good day, and the mount does not tell.
      {.type = "fuse.simfs",
       .handles = Traits::kSimfs,
       .listing = Traits::kSaved,
       .data_versions = true,
       .projects = true,
       .fresh_lookups = true,
       .layouts = &simfsLayouts()},
      // By default it keeps them for 20 whole seconds.
      {.type = "fuse.sshfs", .handles = Traits::kFuse, .known = false, .hides_holes = true, .stale_for = 21s},
      {.type = "fuse.glusterfs",
       .handles = Traits::kFuse,
       .hides_holes = true,
       .times = {.by_clients = true, .miss_attributes = true, .miss_writes = true},
       .pool = true},
      {.type = "autofs", .known = false, .hides_holes = true, .mounts_on_demand = true},
  };
  return known;
}

}  // namespace

const Traits& traitsOf(std::string_view type) {
  // Of these it is only known that their inode numbers and sizes can be believed.
  constexpr std::string_view kPlain[] = {"nfs",  "nfs4", "wekafs", "gfs2",     "ocfs2",
                                         "ext2", "ext3", "f2fs",   "bcachefs", "jfs"};
  // Unions, gateways to object stores, and views of the kernel.
  constexpr std::string_view kUndated[] = {
      "fuse.mergerfs", "fuse.mhddfs",  "fuse.unionfs", "fuse.unionfs-fuse", "fuse.fuse-overlayfs", "fuse.rclone",
      "fuse.s3fs",     "fuse.gcsfuse", "fuse.goofys",  "fuse.geesefs",      "fuse.gvfsd-fuse",     "fuse.lxcfs"};
  static const Traits undated{.type = "fuse",
                              .handles = Traits::kFuse,
                              .known = false,
                              .hides_holes = true,
                              .times = {.miss_names = true},
                              .pool = true};
  static const Traits plain{.hides_holes = true};
  static const Traits fuse{.type = "fuse", .handles = Traits::kFuse, .known = false, .hides_holes = true};
  static const Traits unknown{.known = false, .hides_holes = true};
  if (std::ranges::find(kPlain, type) != std::end(kPlain)) return plain;
  if (std::ranges::find(kUndated, type) != std::end(kUndated)) return undated;
  for (const Traits& traits : knownTraits()) {
    if (traits.type == type) return traits;
  }
  return type.starts_with("fuse") ? fuse : unknown;
}

}  // namespace sheaf::posix
