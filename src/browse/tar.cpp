#include "browse/tar.h"

#include <archive.h>
#include <archive_entry.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.h"
#include "browse/file_reader.h"
#include "browse/tree_walk.h"
#include "table/loading_cache.h"

namespace sheaf {
namespace {

// Members go out in name order, but a batch of them is read in the order of the store.
constexpr size_t kBatchBytes = 128 * kMiB;
constexpr size_t kReadsInFlight = 8;
constexpr size_t kLinkCacheBytes = 16 * kMiB;
constexpr size_t kZeroBytes = kMiB;
constexpr int kBlockBytes = 120 * kKiB;

struct Member {
  Bytes path;
  ObjectId id;
  ObjectRecord record;
  Bytes first_name;  // if it is a later name of a file
  Contents contents;
};

struct FirstName {
  size_t memoryBytes() const { return path.size(); }
  Bytes path;
};

bool walkedBefore(ByteView a, ByteView b) { return splitPath(a) < splitPath(b); }

int archiveTag(uint16_t tag) {
  switch (tag) {
    case ACL_USER_OBJ:
      return ARCHIVE_ENTRY_ACL_USER_OBJ;
    case ACL_USER:
      return ARCHIVE_ENTRY_ACL_USER;
    case ACL_GROUP_OBJ:
      return ARCHIVE_ENTRY_ACL_GROUP_OBJ;
    case ACL_GROUP:
      return ARCHIVE_ENTRY_ACL_GROUP;
    case ACL_MASK:
      return ARCHIVE_ENTRY_ACL_MASK;
    default:
      return ARCHIVE_ENTRY_ACL_OTHER;
  }
}

void addAcl(archive_entry* header, int type, ByteView acl) {
  posix_acl_xattr_entry entry{};
  for (size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= acl.size(); at += sizeof entry) {
    std::memcpy(&entry, acl.data() + at, sizeof entry);
    archive_entry_acl_add_entry(header, type, le16toh(entry.e_perm), archiveTag(le16toh(entry.e_tag)),
                                static_cast<int>(le32toh(entry.e_id)), nullptr);
  }
}

void describe(archive_entry* header, const Member& member) {
  const Attributes& attributes = member.record.attributes;
  archive_entry_copy_pathname(header, member.path.empty() ? "." : member.path.c_str());
  archive_entry_set_mode(header, typeBits(attributes.type) | attributes.mode);
  archive_entry_set_uid(header, attributes.uid);
  archive_entry_set_gid(header, attributes.gid);
  archive_entry_set_mtime(header, attributes.mtime.seconds, attributes.mtime.nanoseconds);
  archive_entry_set_rdev(header, attributes.device);
  archive_entry_set_size(header, member.first_name.empty() ? static_cast<int64_t>(attributes.size) : 0);
  if (!member.first_name.empty()) return archive_entry_copy_hardlink(header, member.first_name.c_str());
  if (attributes.type == FileType::kSymlink) archive_entry_copy_symlink(header, attributes.link_target.c_str());
  for (const auto& [name, value] : attributes.xattrs) {
    if (name == "system.posix_acl_access") {
      addAcl(header, ARCHIVE_ENTRY_ACL_TYPE_ACCESS, value);
    } else if (name == "system.posix_acl_default") {
      addAcl(header, ARCHIVE_ENTRY_ACL_TYPE_DEFAULT, value);
    } else {
      archive_entry_xattr_add_entry(header, name.c_str(), value.data(), value.size());
    }
  }
}

class TarWriter {
 public:
  TarWriter(SnapshotReader& snapshot, ContentReader& contents, Bytes top, std::function<void(ByteView)> write)
      : snapshot_(snapshot), contents_(contents), top_(std::move(top)), write_(std::move(write)) {
    check(archive_write_set_format_pax(archive_.get()));
    check(archive_write_set_options(archive_.get(), "xattrheader=SCHILY"));
    check(archive_write_set_bytes_per_block(archive_.get(), kBlockBytes));
    check(archive_write_set_bytes_in_last_block(archive_.get(), 10 * kKiB));
    check(archive_write_open(archive_.get(), this, nullptr, &TarWriter::takeOutput, nullptr));
  }

  void add(const Bytes& path, const SnapshotEntry& entry) {
    Member member{path, entry.id, entry.record};
    if (!entry.isDirectory() && entry.record.attributes.links > 1) member.first_name = firstName(entry.id);
    if (member.first_name == path) member.first_name.clear();
    batch_bytes_ += sizeof member + path.size() + entry.record.content.size;
    for (const Xattr& xattr : entry.record.attributes.xattrs) batch_bytes_ += xattr.name.size() + xattr.value.size();
    batch_.push_back(std::move(member));
    if (batch_bytes_ >= kBatchBytes) writeBatch();
  }

  void finish() {
    writeBatch();
    check(archive_write_close(archive_.get()));
  }

 private:
  // No exception may pass through libarchive, so the output is written once it has returned.
  static la_ssize_t takeOutput(archive* /*archive*/, void* self, const void* bytes, size_t size) {
    static_cast<TarWriter*>(self)->output_.append(static_cast<const char*>(bytes), size);
    return static_cast<la_ssize_t>(size);
  }

  // A warning means that a name is not UTF-8, and went in as bytes.
  void check(la_ssize_t status) {
    if (status < ARCHIVE_WARN)
      fail(Fault::kFailed, "cannot write the archive: {}", archive_error_string(archive_.get()));
    if (!output_.empty()) write_(output_);
    output_.clear();
  }

  Bytes firstName(ObjectId id) {
    const auto find = [&] {
      auto first = std::make_shared<FirstName>();
      snapshot_.forEachPlace(id, [&](const Place& place) {
        Bytes path = snapshot_.pathOf(place);
        if (pathWithin(path, top_) && (first->path.empty() || walkedBefore(path, first->path))) first->path = path;
        return true;
      });
      return first;
    };
    return first_names_.get(idKey(id), find)->path;
  }

  void writeBatch() {
    std::vector<Member*> small;
    for (Member& member : batch_) {
      if (member.record.data == ObjectRecord::kWhole && member.first_name.empty()) small.push_back(&member);
    }
    std::ranges::sort(small, {}, [](const Member* member) { return member->record.content; });
    parallelFor(kReadsInFlight, kReadsInFlight, [&](size_t lane) {
      for (size_t i = small.size() * lane / kReadsInFlight; i < small.size() * (lane + 1) / kReadsInFlight; ++i) {
        small[i]->contents = readWhole(contents_, small[i]->record);
      }
    });
    for (const Member& member : batch_) writeMember(member);
    batch_.clear();
    batch_bytes_ = 0;
  }

  void describeHoles(archive_entry* header, const Member& member) {
    const uint64_t size = member.record.attributes.size;
    uint64_t data = 0;
    // libarchive joins spans that touch.
    forEachPiece(snapshot_, member.id, member.record, {0, size}, [&](FilePiece piece) {
      if (piece.chunk.spans.empty()) piece.chunk.spans.push_back({piece.offset, piece.chunk.size});
      for (const Span& span : piece.chunk.spans) {
        archive_entry_sparse_add_entry(header, static_cast<int64_t>(span.offset), static_cast<int64_t>(span.size));
        data += span.size;
      }
      return true;
    });
    if (data == size) archive_entry_sparse_clear(header);
    if (data == 0 && size > 0) archive_entry_sparse_add_entry(header, static_cast<int64_t>(size), 0);
  }

  void writeMember(const Member& member) {
    const std::unique_ptr<archive_entry, void (*)(archive_entry*)> header(archive_entry_new(), archive_entry_free);
    const bool has_data = member.record.attributes.size > 0 && member.first_name.empty();
    describe(header.get(), member);
    if (has_data) describeHoles(header.get(), member);
    check(archive_write_header(archive_.get(), header.get()));
    if (!has_data) return;

    uint64_t written = 0;
    const auto put = [&](uint64_t offset, ByteView bytes) {
      for (; written < offset; written += std::min<uint64_t>(offset - written, kZeroBytes)) {
        check(archive_write_data(archive_.get(), zeros_.data(), std::min<uint64_t>(offset - written, kZeroBytes)));
      }
      if (!bytes.empty()) check(archive_write_data(archive_.get(), bytes.data(), bytes.size()));
      written += bytes.size();
    };
    if (member.record.data == ObjectRecord::kWhole) {
      forEachSpan(member.contents, put);
    } else {
      streamFile(snapshot_, contents_, member.id, member.record, put);
    }
    put(member.record.attributes.size, {});
  }

  // Failing it first keeps libarchive from padding a member that was cut short.
  static void abandon(archive* unfinished) {
    archive_write_fail(unfinished);
    archive_write_free(unfinished);
  }

  SnapshotReader& snapshot_;
  ContentReader& contents_;
  Bytes top_;
  std::function<void(ByteView)> write_;
  Bytes output_;
  const Bytes zeros_ = Bytes(kZeroBytes, '\0');
  std::unique_ptr<archive, void (*)(archive*)> archive_{archive_write_new(), abandon};
  LoadingCache<FirstName> first_names_{kLinkCacheBytes};
  std::vector<Member> batch_;
  size_t batch_bytes_ = 0;
};

}  // namespace

uint32_t typeBits(FileType type) {
  constexpr std::array<uint32_t, 8> kBits{0, S_IFREG, S_IFDIR, S_IFLNK, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK};
  return kBits.at(static_cast<size_t>(type));
}

void writeTar(SnapshotReader& snapshot, ContentReader& contents, const Bytes& path,
              const std::function<void(ByteView)>& write, const std::function<void(const Bytes&)>& left_out) {
  const SnapshotEntry top = snapshot.resolve(path);
  TarWriter writer(snapshot, contents, path, write);
  const auto add = [&](const Bytes& below, const SnapshotEntry& entry) {
    if (entry.record.attributes.type == FileType::kSocket) {
      left_out(below);
    } else {
      writer.add(below, entry);
    }
    return true;
  };
  add(path, top);
  if (top.isDirectory()) walkTree(snapshot, top.id, path, {}, add);
  writer.finish();
}

}  // namespace sheaf
