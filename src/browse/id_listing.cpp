#include "browse/id_listing.h"

#include <fmt/compile.h>

#include <array>
#include <charconv>
#include <cstring>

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

// Far quicker than fmt with a base or padding.
void putNumber(Text& out, char before, std::integral auto number, int base = 10) {
  constexpr size_t kLongest = 24;
  out.reserve(out.size() + kLongest);
  *out.end() = before;
  out.resize(std::to_chars(out.end() + 1, out.end() + kLongest, number, base).ptr - out.data());
}

void putTime(Text& out, Time time) {
  constexpr size_t kDigits = 9;
  putNumber(out, '\t', time.seconds);
  putNumber(out, '.', uint64_t{time.nanoseconds} + 1'000'000'000);
  std::memmove(out.end() - kDigits - 1, out.end() - kDigits, kDigits);
  out.resize(out.size() - 1);
}

// A tab, then the layout.
void putLayout(Text& out, const Layout& layout) {
  if (layout == Layout{}) return out.push_back('\t');
  putNumber(out, '\t', layout.directory_stripes);
  putNumber(out, ';', layout.default_directory_stripes);
  out.push_back(';');
  putEscaped(out, layout.native);
  for (const LayoutExtent& extent : layout.extents) {
    putNumber(out, ';', extent.end);
    putNumber(out, ':', extent.stripe_size);
    putNumber(out, ':', extent.stripe_count);
    out.push_back(':');
    putEscaped(out, extent.pool);
    if (extent.servers.empty()) out.push_back(':');
    for (size_t i = 0; i < extent.servers.size(); ++i) putNumber(out, i == 0 ? ':' : ',', extent.servers[i]);
  }
}

void putObject(Text& out, ByteView key, const ObjectRecord& record) {
  const Attributes& a = record.attributes;
  out.push_back('o');
  putId(out, key);
  out.append(std::array{'\t', typeLetter(a.type), '\t'});
  out.append(stateName(record));
  putNumber(out, '\t', a.mode, 8);
  for (const uint32_t number : {a.uid, a.gid, a.links, a.project}) putNumber(out, '\t', number);
  for (const uint64_t number : {a.size, a.device}) putNumber(out, '\t', number);
  putTime(out, a.mtime);
  putTime(out, a.ctime);
  putNumber(out, '\t', record.version);
  out.push_back('\t');
  putEscaped(out, a.link_target);
  out.push_back('\t');
  for (const Xattr& xattr : a.xattrs) {
    if (&xattr != a.xattrs.data()) out.push_back(',');
    putEscaped(out, xattr.name);
    out.push_back('=');
    putEscaped(out, xattr.value);
  }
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

std::string describeLayout(const Layout& layout) {
  Text out;
  putLayout(out, layout);
  return {out.begin() + 1, out.end()};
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
