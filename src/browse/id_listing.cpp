#include "browse/id_listing.h"

#include <fmt/compile.h>

#include <array>

namespace sheaf {
namespace {

constexpr size_t kWriteBytes = 256 * kKiB;

using Text = fmt::memory_buffer;

void putEscaped(Text& out, ByteView bytes) {
  static constexpr std::array<bool, 256> kPlain = [] {
    std::array<bool, 256> plain{};
    for (int c = '!'; c <= '~'; ++c) plain[c] = ByteView("%,:;=/").find(static_cast<char>(c)) == ByteView::npos;
    return plain;
  }();
  for (const char c : bytes) {
    if (kPlain[static_cast<uint8_t>(c)]) {
      out.push_back(c);
    } else {
      fmt::format_to(fmt::appender(out), FMT_COMPILE("%{:02X}"), static_cast<uint8_t>(c));
    }
  }
}

// A tab, then the id that `key` starts with.
void putId(Text& out, ByteView key) {
  std::array<char, 1 + 2 * kIdBytes> field{'\t'};
  for (size_t i = 0; i < kIdBytes; ++i) {
    const auto byte = static_cast<uint8_t>(i < key.size() ? key[i] : 0);
    field[1 + 2 * i] = "0123456789abcdef"[byte >> 4];
    field[2 + 2 * i] = "0123456789abcdef"[byte & 15];
  }
  out.append(field);
}

void putLayout(Text& out, const Layout& layout) {
  if (layout == Layout{}) return;
  const auto to = fmt::appender(out);
  fmt::format_to(to, FMT_COMPILE("{};{};"), layout.directory_stripes, layout.default_directory_stripes);
  putEscaped(out, layout.native);
  for (const LayoutExtent& extent : layout.extents) {
    fmt::format_to(to, FMT_COMPILE(";{}:{}:{}:"), extent.end, extent.stripe_size, extent.stripe_count);
    putEscaped(out, extent.pool);
    out.push_back(':');
    for (size_t i = 0; i < extent.servers.size(); ++i) {
      if (i != 0) out.push_back(',');
      fmt::format_to(to, FMT_COMPILE("{}"), extent.servers[i]);
    }
  }
}

void putObject(Text& out, ByteView key, const ObjectRecord& record) {
  const Attributes& a = record.attributes;
  out.push_back('o');
  putId(out, key);
  fmt::format_to(fmt::appender(out), FMT_COMPILE("\t{}\t{}\t{:o}\t{}\t{}\t{}\t{}\t{}\t{}\t{}.{:09}\t{}.{:09}\t{}\t"),
                 typeLetter(a.type), stateName(record), a.mode, a.uid, a.gid, a.links, a.project, a.size, a.device,
                 a.mtime.seconds, a.mtime.nanoseconds, a.ctime.seconds, a.ctime.nanoseconds, record.version);
  putEscaped(out, a.link_target);
  out.push_back('\t');
  for (const Xattr& xattr : a.xattrs) {
    if (&xattr != a.xattrs.data()) out.push_back(',');
    putEscaped(out, xattr.name);
    out.push_back('=');
    putEscaped(out, xattr.value);
  }
  out.push_back('\t');
  putLayout(out, a.layout);
  out.push_back('\n');
}

void putHeader(Text& out, ObjectId root, const std::optional<KeyRange>& part) {
  out.append(ByteView("part"));
  putId(out, idKey(root));
  putId(out, part ? part->from : "");
  if (part && part->to.empty()) {
    out.append(ByteView("\t-"));
  } else {
    putId(out, part ? part->to : "");
  }
  out.push_back('\n');
}

}  // namespace

char typeLetter(FileType type) {
  constexpr ByteView kLetters = "?fdlpscb";
  return static_cast<size_t>(type) < kLetters.size() ? kLetters[static_cast<size_t>(type)] : '?';
}

std::string_view stateName(const ObjectRecord& record) {
  if (record.data == ObjectRecord::kMissing) return "missing";
  return record.old ? "old" : "ok";
}

std::string formatLayout(const Layout& layout) {
  Text out;
  putLayout(out, layout);
  return fmt::to_string(out);
}

std::optional<KeyRange> idPart(SnapshotReader& snapshot, size_t index, size_t count) {
  const std::vector<KeyRange> parts = snapshot.objects().divide({}, 1, count, kIdBytes);
  if (index >= parts.size()) return std::nullopt;
  return parts[index];
}

void listById(SnapshotReader& snapshot, const std::optional<KeyRange>& part,
              const std::function<void(ByteView)>& write) {
  Text out;
  putHeader(out, snapshot.root(), part);
  uint64_t objects = 0;
  uint64_t names = 0;
  if (part) {
    for (Cursor cursor = snapshot.objects().scan(*part); cursor.row() != nullptr; cursor.next()) {
      const Row& row = *cursor.row();
      const ObjectKey key = parseObjectKey(row.key);
      if (key.part == ObjectPart::kRecord) {
        putObject(out, row.key, decodeRecord(row.value));
        ++objects;
      } else if (key.part == ObjectPart::kBacklink) {
        out.push_back('n');
        putId(out, row.key);
        putId(out, row.key.substr(kIdBytes + 1));
        out.push_back('\t');
        putEscaped(out, key.name);
        out.push_back('\n');
        ++names;
      }
      if (out.size() >= kWriteBytes) {
        write({out.data(), out.size()});
        out.clear();
      }
    }
  }
  fmt::format_to(fmt::appender(out), "end\t{}\t{}\n", objects, names);
  write({out.data(), out.size()});
}

}  // namespace sheaf
