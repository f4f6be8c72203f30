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
#include "browse/ordered_listing.h"
#include "table/loading_cache.h"

namespace sheaf {
namespace {

// Members go out in name order, but a batch of them is read in the order of the store.
constexpr size_t kBatchBytes = 2 * kMiB;
// Smaller files are read for many batches at once, since those would all open the same blocks.
constexpr uint64_t kMostEarlyBytes = kKiB;
// A larger file is not held, but streamed when its turn comes.
constexpr uint64_t kMostHeldBytes = 12 * kMiB;
constexpr size_t kHeaderBytes = 2 * kKiB;  // with a pax header and padding, about
constexpr size_t kReadsInFlight = 4;
constexpr size_t kLinkCacheBytes = kMiB;
constexpr size_t kEndMarkBytes = kKiB;
constexpr size_t kRecordBytes = 10 * kKiB;

struct Member {
  uint64_t dataBytes() const { return first_name.empty() ? record.attributes.size : 0; }

  Bytes path;
  ObjectId id;
  ObjectRecord record;
  Bytes first_name;  // if it is a later name of a file
  Contents contents;
  size_t header_bytes = 0;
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
  archive_entry_set_size(header, static_cast<int64_t>(member.dataBytes()));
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

std::shared_ptr<FirstName> findFirstName(SnapshotReader& snapshot, const Bytes& top, ObjectId id) {
  auto first = std::make_shared<FirstName>();
  snapshot.forEachPlace(id, [&](const Place& place) {
    Bytes path = snapshot.pathOf(place);
    if (pathWithin(path, top) && (first->path.empty() || walkedBefore(path, first->path))) first->path = path;
    return true;
  });
  return first;
}

std::vector<Member> makeMembers(SnapshotReader& snapshot, const Bytes& top, std::vector<ListedEntry> entries) {
  LoadingCache<FirstName> first_names(kLinkCacheBytes);
  std::vector<Member> members;
  members.reserve(entries.size());
  for (ListedEntry& entry : entries) {
    Member& member =
        members.emplace_back(Member{std::move(entry.path), entry.listed.row.id, decodeRecord(entry.listed.record)});
    member.header_bytes = kHeaderBytes + member.path.size() + entry.listed.record.size();
    if (entry.listed.row.type == FileType::kDirectory || member.record.attributes.links <= 1) continue;
    const auto first = first_names.get(idKey(member.id), [&] { return findFirstName(snapshot, top, member.id); });
    if (first->path != member.path) member.first_name = first->path;
  }
  return members;
}

// Of the files up to that size that have yet to be read.
void readContents(ContentReader& reader, std::vector<Member>& members, uint64_t most_bytes) {
  std::vector<Member*> unread;
  for (Member& member : members) {
    if (member.record.data != ObjectRecord::kWhole || member.dataBytes() == 0) continue;
    if (member.dataBytes() <= most_bytes && member.contents.spans.empty()) unread.push_back(&member);
  }
  std::ranges::sort(unread, {}, [](const Member* member) { return member->record.content; });
  parallelFor(kReadsInFlight, kReadsInFlight, [&](size_t lane) {
    for (size_t i = unread.size() * lane / kReadsInFlight; i < unread.size() * (lane + 1) / kReadsInFlight; ++i) {
      unread[i]->contents = readWhole(reader, unread[i]->record);
    }
  });
}

// Writes some members, without an end mark.
class MemberWriter {
 public:
  explicit MemberWriter(Readers& readers) : snapshot_(readers.snapshot), contents_(readers.contents) {
    check(archive_write_set_format_pax(archive_.get()));
    check(archive_write_set_options(archive_.get(), "xattrheader=SCHILY"));
    check(archive_write_set_bytes_per_block(archive_.get(), 0));
    check(archive_write_open(archive_.get(), this, nullptr, &MemberWriter::takeOutput, nullptr));
  }

  Bytes render(std::vector<Member> members, size_t expected_bytes) {
    readContents(contents_, members, kChunkBytes);
    output_.reserve(expected_bytes);
    for (const Member& member : members) writeMember(member, {});
    return std::move(output_);
  }

  void stream(const Member& member, const Write& write) {
    writeMember(member, write);
    write(output_);
  }

 private:
  // No exception may pass through libarchive, so the output is written once it has returned.
  static la_ssize_t takeOutput(archive* /*archive*/, void* self, const void* bytes, size_t size) {
    static_cast<MemberWriter*>(self)->output_.append(static_cast<const char*>(bytes), size);
    return static_cast<la_ssize_t>(size);
  }

  // A warning means that a name is not UTF-8, and went in as bytes.
  void check(la_ssize_t status) {
    if (status < ARCHIVE_WARN)
      fail(Fault::kFailed, "cannot write the archive: {}", archive_error_string(archive_.get()));
  }

  void describeHoles(archive_entry* header, const Member& member) {
    const uint64_t size = member.record.attributes.size;
    if (member.record.data == ObjectRecord::kWhole && member.record.content.size == size) return;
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

  // The output goes to `drain` as it grows, if there is one.
  void writeMember(const Member& member, const Write& drain) {
    const std::unique_ptr<archive_entry, void (*)(archive_entry*)> header(archive_entry_new(), archive_entry_free);
    const bool has_data = member.dataBytes() > 0;
    describe(header.get(), member);
    if (has_data) describeHoles(header.get(), member);
    // libarchive takes a name that is not UTF-8 for a lack of memory, if errno still says so.
    errno = 0;
    check(archive_write_header(archive_.get(), header.get()));
    if (has_data) writeData(member, drain);
    check(archive_write_finish_entry(archive_.get()));
  }

  void writeData(const Member& member, const Write& drain) {
    DenseWriter dense([&](ByteView bytes) {
      check(archive_write_data(archive_.get(), bytes.data(), bytes.size()));
      if (!drain) return;
      drain(output_);
      output_.clear();
    });
    if (member.contents.spans.empty()) {
      streamFile(snapshot_, contents_, member.id, member.record, std::ref(dense));
    } else {
      forEachSpan(member.contents, std::ref(dense));
    }
    dense(member.record.attributes.size, {});
  }

  // Failing it first keeps libarchive from padding a member that was cut short.
  static void abandon(archive* unfinished) {
    archive_write_fail(unfinished);
    archive_write_free(unfinished);
  }

  SnapshotReader& snapshot_;
  ContentReader& contents_;
  Bytes output_;
  std::unique_ptr<archive, void (*)(archive*)> archive_{archive_write_new(), abandon};
};

// Cuts members into batches, each of which one thread reads and renders.
void planMembers(std::vector<Member> members, std::vector<Part>& out) {
  std::vector<Member> batch;
  size_t bytes = 0;
  const auto endBatch = [&] {
    if (batch.empty()) return;
    auto work = [bytes, batch = std::exchange(batch, {})](Readers& readers) mutable {
      std::vector<Part> parts(1);
      parts[0].text = MemberWriter(readers).render(std::move(batch), bytes);
      return parts;
    };
    out.push_back({.work = std::move(work), .held_bytes = std::exchange(bytes, 0)});
  };
  for (Member& member : members) {
    if (bytes + member.dataBytes() > kBatchBytes) endBatch();
    if (member.dataBytes() > kMostHeldBytes) {
      auto stream = [member](Readers& readers, const Write& write) { MemberWriter(readers).stream(member, write); };
      out.push_back({.stream = std::move(stream), .held_bytes = member.header_bytes});
    } else {
      bytes += member.header_bytes + member.dataBytes();
      batch.push_back(std::move(member));
    }
  }
  endBatch();
}

}  // namespace

uint32_t typeBits(FileType type) {
  constexpr std::array<uint32_t, 8> kBits{0, S_IFREG, S_IFDIR, S_IFLNK, S_IFIFO, S_IFSOCK, S_IFCHR, S_IFBLK};
  return kBits.at(static_cast<size_t>(type));
}

void writeTar(const Origin& origin, Readers& readers, const Bytes& path, const Write& write,
              const std::function<void(const Bytes&)>& left_out) {
  const Render render = [&](Readers& own, std::vector<ListedEntry> entries, std::vector<Part>& out) {
    std::erase_if(entries, [&](const ListedEntry& entry) {
      if (entry.listed.row.type == FileType::kSocket) left_out(entry.path);
      return entry.listed.row.type == FileType::kSocket;
    });
    std::vector<Member> members = makeMembers(own.snapshot, path, std::move(entries));
    readContents(own.contents, members, kMostEarlyBytes);
    planMembers(std::move(members), out);
  };
  const SnapshotEntry top = readers.snapshot.resolve(path);
  std::vector<Part> parts;
  render(readers, {{path, top.place.parent, {{}, {top.id, top.record.attributes.type}, encodeRecord(top.record)}}},
         parts);
  if (top.isDirectory()) parts.push_back(listingWork(top.id, path, {}, render));
  uint64_t size = kEndMarkBytes;
  writeInOrder(origin, readers, std::move(parts), [&](ByteView bytes) {
    size += bytes.size();
    write(bytes);
  });
  write(Bytes(kEndMarkBytes + (kRecordBytes - size % kRecordBytes) % kRecordBytes, '\0'));
}

}  // namespace sheaf
