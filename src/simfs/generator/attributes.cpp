// The generator's attributes and layouts.

#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "base/error.h"
#include "simfs/generator/mix.h"

namespace sheaf::simfs {
namespace {

constexpr int64_t kOldestTime = 1'420'070'400;  // 2015
constexpr int64_t kTimeSpan = 9 * 365 * 86'400;
constexpr uint64_t kWideFileBytes = 16 * kMiB;
constexpr uint32_t kWidestStripes = 8;
constexpr std::array<uint32_t, 8> kFileModes{0644, 0644, 0644, 0664, 0640, 0600, 0755, 0444};
constexpr std::array<uint32_t, 4> kDirectoryModes{0755, 0750, 02770, 0700};

// In the kernel's xattr form, with one named user, and agreeing with the mode.
Bytes makeAcl(uint32_t mode, uint32_t user) {
  struct AclEntry {
    uint16_t tag;
    uint16_t permissions;
    uint32_t id = UINT32_MAX;
  };
  const auto bits = [mode](int shift) { return static_cast<uint16_t>(mode >> shift & 7); };
  const std::array<AclEntry, 5> entries{{{1, bits(6)}, {2, 4, user}, {4, bits(3)}, {0x10, bits(3)}, {0x20, bits(0)}}};
  return Bytes("\2\0\0\0", 4).append(reinterpret_cast<const char*>(entries.data()), sizeof entries);
}

}  // namespace

// The size of an object's one ordinary xattr; 0 if it has none.
uint32_t Generator::noteBytes(uint64_t number, FileType type) const {
  if (type == FileType::kRegular && shape_.xattr_bytes > 0) return shape_.xattr_bytes;
  if (number == 0 || (type != FileType::kRegular && type != FileType::kDirectory)) return 0;
  const uint64_t random = draw(Draw::kXattr, number);
  return below(random, 50) == 0 ? 8 + random % 64 : 0;
}

void Generator::layOut(Id id, Layout& layout) const {
  const uint64_t random = draw(Draw::kLayout, serialOf(id));
  const uint64_t lot = static_cast<uint32_t>(random) % 1000;
  uint32_t server = below(random, shape_.data_servers);
  size_t count = 0;
  const auto add = [&](uint64_t end, uint64_t stripe_size, uint32_t stripes, ByteView pool = {}) {
    if (layout.extents.size() == count) layout.extents.emplace_back();
    LayoutExtent& extent = layout.extents[count++];
    extent.end = end;
    extent.stripe_size = stripe_size;
    extent.stripe_count = std::min(stripes, shape_.data_servers);
    extent.pool = pool;
    extent.servers.resize(extent.stripe_count);
    for (uint32_t& stripe : extent.servers) stripe = server++ % shape_.data_servers;
  };
  const bool huge = shape_.huge_file_bytes > 0 && serialOf(id) == directories();
  const bool may_be_wide = shape_.sizes == Sizes::kReal || shape_.sizes == Sizes::kLarge;
  if (huge) {
    add(UINT64_MAX, 4 * kMiB, kMaxServers);
  } else if (lot == 0 || (may_be_wide && size(id) > kWideFileBytes)) {
    add(4 * kMiB, 1 * kMiB, 1, "flash");
    add(256 * kMiB, 1 * kMiB, 4);
    add(UINT64_MAX, 4 * kMiB, kWidestStripes, "capacity");
  } else if (lot < 10) {
    add(UINT64_MAX, kStripeAlignment, 2, "flash");
  } else {
    add(UINT64_MAX, 1 * kMiB, 1);
  }
  layout.extents.resize(count);
}

void Generator::describe(Id id, Inode& inode) const {
  const uint64_t number = serialOf(id);
  const bool is_directory = number < directories();
  // Owners and times go by the directory, as one job made its files.
  const uint64_t owner = draw(Draw::kOwner, is_directory ? number : placeOf(number).first);
  const uint64_t own = draw(Draw::kAttributes, number);
  Attributes& out = inode.attributes;
  inode.id = id;
  out.type = is_directory ? FileType::kDirectory : typeOf(number - directories());
  out.mode = is_directory ? kDirectoryModes[owner % 4] : kFileModes[(own % 8 == 0 ? own >> 3 : owner) % 8];
  if (out.type == FileType::kSymlink) out.mode = 0777;
  const uint32_t user = (owner >> 8) % 2000;
  out.uid = 1000 + user;
  out.gid = 500 + user / 20;
  out.project = user % 4 == 0 ? out.gid : 0;
  if (number == 0) std::tie(out.mode, out.uid, out.gid, out.project) = std::tuple(0755U, 0U, 0U, 0U);
  out.links = secondName(id) ? 2 : 1;
  const bool is_device = out.type == FileType::kCharacter || out.type == FileType::kBlock;
  out.device = is_device ? makedev(240, own >> 8 & 0xff) : 0;
  out.mtime.seconds = kOldestTime + static_cast<int64_t>(below(owner, kTimeSpan) + (own >> 16) % 3600);
  out.ctime.seconds = out.mtime.seconds + ((own >> 32) % 8 == 0 ? static_cast<int64_t>(own >> 44) : 0);
  out.xattrs.clear();
  if (number > 0 && below(own, 100) == 0 && (is_directory || out.type == FileType::kRegular)) {
    out.xattrs.push_back({Bytes(kAccessAcl), makeAcl(out.mode, out.uid + 1)});
  }
  inode.more_xattrs = noteBytes(number, out.type) > 0;

  out.layout.directory_stripes = stripesOf(id) > 1 ? stripesOf(id) : 0;
  if (out.type == FileType::kRegular) return layOut(id, out.layout);
  out.layout.extents.clear();
  if (is_directory && number > 0 && below(draw(Draw::kLayout, number), 100) == 0) {
    out.layout.extents.push_back({UINT64_MAX, 1 * kMiB, std::min(2U, shape_.data_servers), "flash"});
  }
}

Attributes Generator::attributes(Id id) const {
  Inode inode;
  describe(id, inode);
  Attributes& out = inode.attributes;
  if (out.type == FileType::kRegular) out.size = size(id);
  if (out.type == FileType::kSymlink) out.link_target = "../" + name(serialOf(id) - 1).name;
  if (const uint32_t bytes = noteBytes(serialOf(id), out.type)) {
    Bytes note(bytes, '\0');
    fill(id, {kMaxFileBytes, bytes}, note.data());
    out.xattrs.push_back({"user.provenance", std::move(note)});
  }
  return std::move(out);
}

}  // namespace sheaf::simfs
