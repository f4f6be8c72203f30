#include "browse/mount.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <deque>
#include <set>

#include "base/codec.h"
#include "base/retry.h"
#include "browse/erasure_watch.h"
#include "browse/file_reader.h"
#include "browse/pax.h"
#include "browse/tree_walk.h"
#include "fuse/session.h"
#include "table/loading_cache.h"
#include "target/xattrs.h"

namespace sheaf {
namespace {

constexpr double kSnapshotCacheSeconds = 3600;
// A new snapshot may take access away.
constexpr double kSharedCacheSeconds = 5;
constexpr double kIndexCacheSeconds = 1;
constexpr size_t kCatalogCacheBytes = 128 * kMiB;
constexpr size_t kWindowCacheBytes = 128 * kMiB;
constexpr size_t kNodeCacheBytes = 32 * kMiB;
constexpr size_t kFirstPageNames = 256;
constexpr size_t kLargestPageNames = 16384;
constexpr size_t kMostListedNodes = 100'000;
constexpr off_t kDotEntries = 2;
constexpr size_t kMostPiecesCounted = 256;
constexpr size_t kCountedAtOnce = 16;

struct Node {
  size_t memoryBytes() const {
    size_t bytes = sizeof(Node) + key.size() + record.attributes.link_target.size();
    for (const Xattr& xattr : record.attributes.xattrs) bytes += sizeof xattr + xattr.name.size() + xattr.value.size();
    return bytes;
  }

  Bytes key;
  std::shared_ptr<SnapshotReader> snapshot;  // null in the index
  ObjectId id;
  Bytes index_path;
  ObjectRecord record;
  std::optional<uint64_t> data_bytes;  // of a large file, once they are counted
  mutable std::shared_ptr<const Guards> guards;
  mutable std::pair<std::string, size_t> guarded_by;  // the last of the later snapshots, and their number, at that time
};
using NodePointer = std::shared_ptr<const Node>;

// What the kernel knows by one number, for as long as it does. It may know most of a snapshot, so this is all that is
// kept of a file, and its Node is read again when needed.
struct Known {
  std::shared_ptr<SnapshotReader> snapshot;  // null in the index
  ObjectId id;                               // there, the hash of its key
  mutable uint64_t lookups = 0;
  mutable uint64_t dropped_for = 0;  // the last edition for which the kernel was told to drop it

  bool operator<(const Known& other) const { return std::tie(snapshot, id) < std::tie(other.snapshot, other.id); }
};

// An open directory. The offset of an entry is its number in the listing.
struct Listing {
  std::vector<Node> page;
  std::vector<Bytes> names;
  off_t first = kDotEntries;  // of the page
  std::optional<KeyRange> rest;
  bool started = false;
  ObjectId directory;
  size_t bytes = 0;  // of the page, if it can be read again
  off_t asked = 0;   // the last offset
  bool in_use = false;
  bool was_dropped = false;

  // It keeps its position.
  void dropPage() {
    if (const off_t index = std::max(asked, first) - first; index < std::ssize(page)) {
      rest = KeyRange{nameKey(directory, names[index]), prefixRange(idKey(directory)).to};
      first += index;
    } else {
      first += std::ssize(page);
    }
    page = std::vector<Node>();
    names = std::vector<Bytes>();
    bytes = 0;
    was_dropped = true;
  }
};

struct Window {
  size_t memoryBytes() const { return bytes.size(); }
  Bytes bytes;
};

Bytes keyOf(const SnapshotReader& snapshot, ObjectId id) { return snapshot.snapshot().info.id + idKey(id); }

// An erasure gives a snapshot a later edition.
Bytes editionKey(const SnapshotInfo& info) { return info.id + encode(info.edition); }
Bytes cacheKey(const SnapshotReader& snapshot, ObjectId id) { return editionKey(snapshot.snapshot().info) + idKey(id); }

Node objectNode(const std::shared_ptr<SnapshotReader>& snapshot, ObjectId id, ObjectRecord record) {
  return {keyOf(*snapshot, id), snapshot, id, {}, std::move(record)};
}

struct stat describe(const Node& node) {
  const Attributes& attributes = node.record.attributes;
  struct stat status{};
  status.st_ino = XXH3_64bits(node.key.data(), node.key.size());
  status.st_mode = typeBits(attributes.type) | attributes.mode;
  // The kernel cannot weigh the denials of an NFSv4 ACL, so such a file is for its owner alone.
  if (hasTellingNfs4Acl(attributes)) status.st_mode &= ~(S_IRWXG | S_IRWXO);
  status.st_nlink = attributes.type == FileType::kDirectory ? 1 : std::max(attributes.links, 1U);
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  status.st_rdev = attributes.device;
  status.st_size = static_cast<off_t>(attributes.size + attributes.link_target.size());
  status.st_blocks = static_cast<blkcnt_t>((node.data_bytes.value_or(node.record.content.size) + 511) / 512);
  status.st_blksize = kMiB;
  status.st_atim = status.st_mtim = {attributes.mtime.seconds, attributes.mtime.nanoseconds};
  status.st_ctim = {attributes.ctime.seconds, attributes.ctime.nanoseconds};
  return status;
}

// cp looks for holes only in a file that takes fewer blocks than its size. Of a very large one the start is counted,
// and the rest is taken to be all data but for one chunk.
void countData(Node& node) {
  if (node.record.data != ObjectRecord::kChunked || node.data_bytes) return;
  const uint64_t size = node.record.attributes.size;
  uint64_t bytes = 0;
  size_t pieces = 0;
  const bool is_counted = tolerate(Fault::kDamaged, [&] {
    forEachPiece(*node.snapshot, node.id, node.record, {0, size}, [&](const FilePiece& piece) {
      const bool goes_on = ++pieces <= kMostPiecesCounted;
      bytes += goes_on ? piece.chunk.content.size : size - piece.offset - piece.chunk.size;
      return goes_on;
    });
  });
  // Only a read tells of the damage, and tar reads nothing of a file without blocks.
  node.data_bytes = is_counted ? bytes : size;
}

// cp links only the names of a file that has several, and a version that was kept may have gained some.
void countNames(Node& node) {
  if (!node.record.old) return;
  uint32_t names = 0;
  node.snapshot->forEachPlace(node.id, [&](const Place& /*place*/) { return ++names < UINT16_MAX; });
  node.record.attributes.links = std::max(node.record.attributes.links, names);
}

Credentials credentialsOf(fuse_req_t request) {
  const fuse_ctx* context = fuse_req_ctx(request);
  std::vector<gid_t> groups(NGROUPS_MAX);
  const int count = fuse_req_getgroups(request, static_cast<int>(groups.size()), groups.data());
  // A group can also be what denies access.
  if (count < 0) throw FuseRefusal(EACCES);
  groups.resize(count);
  groups.push_back(context->gid);
  return {context->uid, groups};
}

void replyBytes(fuse_req_t request, ByteView bytes, size_t room) {
  if (room == 0) return void(fuse_reply_xattr(request, bytes.size()));
  if (bytes.size() > room) throw FuseRefusal(ERANGE);
  fuse_reply_buf(request, bytes.data(), bytes.size());
}

class SnapshotTree {
 public:
  SnapshotTree(Repository& repository, const MountOptions& options, SavedRuns& runs)
      : repository_(repository),
        shared_(options.shared),
        runs_(runs),
        index_(repository, options.format_time, options.source),
        catalog_(repository.store(), repository.sealer(), kCatalogCacheBytes),
        contents_(repository.store(), repository.sealer()),
        root_(std::make_shared<Node>(indexNode({}, {}))) {
    contents_.on_damage = options.on_damage;
  }

  void lookUp(fuse_req_t request, fuse_ino_t parent, const char* name) {
    const NodePointer directory = node(parent);
    requireAccess(request, *directory, X_OK);
    fuse_entry_param entry{};
    std::optional<Node> found = findChild(*directory, name);
    requireName(request, *directory, found);
    if (found) {
      countData(*found);
      countNames(*found);
      entry = adopt(*found);
    }
    entry.entry_timeout = entrySeconds(*directory);
    if (fuse_reply_entry(request, &entry) != 0 && entry.ino != 0) release(entry.ino, 1);
  }

  void forget(fuse_req_t request, fuse_ino_t number, uint64_t lookups) {
    release(number, lookups);
    fuse_reply_none(request);
  }

  void getAttributes(fuse_req_t request, fuse_ino_t number, fuse_file_info* /*file*/) {
    const NodePointer object = node(number);
    const struct stat status = describe(*object);
    fuse_reply_attr(request, &status, cacheSeconds(*object));
  }

  void readLink(fuse_req_t request, fuse_ino_t number) {
    const NodePointer link = node(number);
    requireAccess(request, *link, R_OK);
    fuse_reply_readlink(request, link->record.attributes.link_target.c_str());
  }

  void getXattr(fuse_req_t request, fuse_ino_t number, const char* name, size_t room) {
    const NodePointer object = node(number);
    const std::vector<Xattr>& xattrs = object->record.attributes.xattrs;
    if (ByteView(name).starts_with("user.")) requireAccess(request, *object, R_OK);
    const auto found = std::ranges::find(xattrs, name, &Xattr::name);
    if (found == xattrs.end()) throw FuseRefusal(ENODATA);
    replyBytes(request, found->value, room);
  }

  void listXattrs(fuse_req_t request, fuse_ino_t number, size_t room) {
    Bytes names;
    const NodePointer object = node(number);
    for (const Xattr& xattr : object->record.attributes.xattrs) {
      if (fuse_req_ctx(request)->uid == 0 || !xattr.name.starts_with("trusted.")) names += xattr.name + '\0';
    }
    replyBytes(request, names, room);
  }

  void open(fuse_req_t request, fuse_ino_t number, fuse_file_info* file) {
    if ((file->flags & O_ACCMODE) != O_RDONLY) throw FuseRefusal(EROFS);
    // With no rights to check, the kernel may open and close all files by itself, and keep their pages.
    if (!shared_) throw FuseRefusal(ENOSYS);
    requireAccess(request, *node(number), R_OK);
    file->keep_cache = 1;
    file->noflush = 1;
    fuse_reply_open(request, file);
  }

  // The kernel asks for far less than a stored piece holds, so whole pieces are kept for a while.
  void read(fuse_req_t request, fuse_ino_t number, size_t size, off_t offset, fuse_file_info* /*file*/) {
    const Node file = *node(number);
    const uint64_t end = std::min(offset + size, file.record.attributes.size);
    Bytes bytes;
    if (offset == 0 && end == file.record.attributes.size)
      bytes = readRange(*file.snapshot, contents_, file.id, file.record, {0, end});
    for (uint64_t at = offset + bytes.size(); at < end; at = offset + bytes.size()) {
      const Span span{at - at % kChunkBytes, kChunkBytes};
      const auto window = windows_.get(file.key + encode(span.offset), [&] {
        return std::make_shared<Window>(Window{readRange(*file.snapshot, contents_, file.id, file.record, span)});
      });
      bytes.append(window->bytes, at - span.offset, end - at);
    }
    fuse_reply_buf(request, bytes.data(), bytes.size());
  }

  void findDataOrHole(fuse_req_t request, fuse_ino_t number, off_t offset, int whence, fuse_file_info* /*file*/) {
    const Node file = *node(number);
    const uint64_t size = file.record.attributes.size;
    const uint64_t found = whence == SEEK_DATA ? nextData(*file.snapshot, file.id, file.record, offset)
                                               : nextHole(*file.snapshot, file.id, file.record, offset);
    if (static_cast<uint64_t>(offset) >= size || (whence == SEEK_DATA && found >= size)) throw FuseRefusal(ENXIO);
    fuse_reply_lseek(request, static_cast<off_t>(found));
  }

  void openDirectory(fuse_req_t request, fuse_ino_t number, fuse_file_info* file) {
    requireAccess(request, *node(number), R_OK);
    file->fh = ++last_listing_;
    fuse_reply_open(request, file);
  }

  void closeDirectory(fuse_req_t request, fuse_ino_t /*number*/, fuse_file_info* file) {
    listings_.erase(file->fh);
    fuse_reply_err(request, 0);
  }

  void list(fuse_req_t request, fuse_ino_t number, size_t room, off_t offset, fuse_file_info* file) {
    // The kernel keeps the names that it is given, for every user.
    const NodePointer directory = node(number);
    requireAccess(request, *directory, R_OK);
    Listing& listing = listings_[file->fh];
    listing.in_use = true;
    const absl::Cleanup release = [&] { listing.in_use = false; };
    seek(*directory, listing, std::max(offset, kDotEntries));
    listing.asked = offset;
    Bytes reply(room, '\0');
    size_t used = 0;
    for (; offset < listing.first + std::ssize(listing.page); ++offset) {
      const char* name = offset == 0 ? "." : offset == 1 ? ".." : listing.names[offset - listing.first].c_str();
      if (used + fuse_add_direntry_plus(request, nullptr, 0, name, nullptr, 0) > room) break;
      fuse_entry_param entry{.attr = describe(*directory)};
      if (offset >= kDotEntries) {
        const Node& listed = listing.page[offset - listing.first];
        // Without a number the kernel keeps nothing of it, and looks it up if it needs more than its type.
        entry = known_.size() < kMostListedNodes ? adopt(listed) : fuse_entry_param{.attr = describe(listed)};
      }
      entry.entry_timeout = entrySeconds(*directory);
      used += fuse_add_direntry_plus(request, reply.data() + used, room - used, name, &entry, offset + 1);
    }
    fuse_reply_buf(request, reply.data(), used);
  }

  // The kernel serves what it has cached without asking, so this looks by itself. It never returns.
  void followErasures(FuseSession& session) {
    for (;; sleepFor(SnapshotIndex::kFreshFor)) {
      try {
        if (known_.empty() || !known_.rbegin()->snapshot) continue;
        erasures_.look();
        for (auto next = known_.begin(); next != known_.end();) {
          const Known object = *next;
          const bool is_outdated = object.snapshot && dropIfOutdated(session, *next);
          next = known_.upper_bound(is_outdated ? object : Known{object.snapshot, {UINT64_MAX, UINT64_MAX}});
        }
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): whoever reads is told, and this tries again
      }
    }
  }

 private:
  // Whether its snapshot is.
  bool dropIfOutdated(FuseSession& session, const Known& entry) {
    const auto number = reinterpret_cast<fuse_ino_t>(&entry);
    const Known object = entry;  // NOLINT(performance-unnecessary-copy-initialization): the kernel may forget it
    const SnapshotInfo& info = object.snapshot->snapshot().info;
    const uint64_t edition = erasures_.isWithdrawn(info.id) ? UINT64_MAX : erasures_.editionOf(info.id);
    if (edition <= info.edition) return false;
    yieldIfBusy();
    if (edition <= object.dropped_for) return true;
    bool is_gone = erasures_.isWithdrawn(info.id);
    if (!is_gone) {
      const std::optional<SnapshotInfo> later = index_.laterEditionOf(info);
      if (!later || later->edition < edition) return true;
      is_gone = true;
      tolerate(Fault::kDamaged, [&] {
        tolerate(Fault::kNotFound, [&] { is_gone = !openSnapshot(*later)->objects().get(recordKey(object.id)); });
      });
    }
    session.invalidate(number, /*pages=*/is_gone);
    if (const auto found = known_.find(object); found != known_.end()) found->dropped_for = edition;
    return true;
  }

  static const Known& known(fuse_ino_t number) { return *reinterpret_cast<const Known*>(number); }

  NodePointer node(fuse_ino_t number) {
    if (number == FUSE_ROOT_ID) return root_;
    const Known object = known(number);
    if (!object.snapshot) return index_nodes_.at(object.id);
    if (erasures_.isWithdrawn(object.snapshot->snapshot().info.id)) throw FuseRefusal(ESTALE);
    const std::optional<SnapshotInfo> later = index_.laterEditionOf(object.snapshot->snapshot().info);
    const std::shared_ptr<SnapshotReader> snapshot = later ? openSnapshot(*later) : object.snapshot;
    return nodes_.get(cacheKey(*snapshot, object.id), [&] {
      if (later && !snapshot->objects().get(recordKey(object.id))) throw FuseRefusal(ESTALE);
      auto read = std::make_shared<Node>(objectNode(snapshot, object.id, snapshot->requireRecord(object.id)));
      countData(*read);
      countNames(*read);
      return read;
    });
  }

  static double cacheSeconds(const Node& node) { return node.snapshot ? kSnapshotCacheSeconds : kIndexCacheSeconds; }

  // The kernel shares the names that it has looked up among all users, so below a guard it must ask each time.
  double entrySeconds(const Node& directory) const {
    if (!shared_ || !directory.snapshot) return cacheSeconds(directory);
    return directory.guards && directory.guards->empty() ? kSharedCacheSeconds : 0;
  }

  void requireAccess(fuse_req_t request, const Node& object, uint32_t rights) {
    if (!shared_ || !object.snapshot) return;
    const std::shared_ptr<const Guards> guards = presentGuards(object);
    if (guards->empty() || fuse_req_ctx(request)->uid == 0) return;
    if (!guards->allow(credentialsOf(request), rights)) throw FuseRefusal(EACCES);
  }

  // Who only passes through a directory that is left to its owner learns nothing of others' files in it.
  void requireName(fuse_req_t request, const Node& directory, const std::optional<Node>& entry) {
    if (!directory.guards || !directory.guards->is_left_to_owner || fuse_req_ctx(request)->uid == 0) return;
    if (directory.guards->allow(credentialsOf(request), R_OK)) return;
    if (!entry) throw FuseRefusal(EACCES);
    if (entry->record.attributes.type != FileType::kDirectory && presentGuards(*entry)->is_left_to_owner)
      requireAccess(request, *entry, R_OK);
  }

  std::shared_ptr<const Guards> presentGuards(const Node& object) {
    const std::vector<SnapshotInfo> later = index_.after(object.snapshot->snapshot().info);
    const Snapshot& own = object.snapshot->snapshot();
    const auto others = index_.afterInOtherSources(own.info, [&](const SnapshotInfo& other) {
      const std::pair ids(own.info.id, other.id);
      const auto compare = [&] { same_trees_[ids] = isSameTree(own, repository_.load(other), runs_); };
      if (!same_trees_.contains(ids)) tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, compare); });
      return same_trees_[ids];
    });
    const bool lack_newest = index_.lacksNewestOf(later.empty() ? own.info.source : later.back().source);
    std::pair newest(later.empty() ? "" : later.back().id, later.size());
    if (lack_newest) newest.first += '?';
    for (const std::vector<SnapshotInfo>& other : others) {
      newest.first += other.back().id;
      if (index_.lacksNewestOf(other.back().source)) newest.first += '?';
      newest.second += other.size();
    }
    if (!object.guards || object.guarded_by != newest || object.guards->haveExpired()) {
      const auto opening = [&](const std::vector<SnapshotInfo>& infos) {
        return LaterSnapshots{infos.size(), [this, &infos](size_t i) { return openSnapshot(infos[i]); },
                              infos.empty() ? lack_newest : index_.lacksNewestOf(infos.back().source)};
      };
      std::vector<LaterSnapshots> of_others;
      std::ranges::transform(others, std::back_inserter(of_others), opening);
      Guards guards;
      leaveToOwner(guards, object.record.attributes);
      const auto hear = [&] {
        guards = guardsOf(object.snapshot, object.id, object.record.attributes, opening(later), of_others, runs_);
      };
      // A snapshot that is not found may just have been forgotten.
      const bool lasts = tolerate(Fault::kNotFound, [&] { tolerate(Fault::kDamaged, hear); });
      object.guards = std::make_shared<Guards>(std::move(guards));
      object.guarded_by = lasts ? newest : decltype(newest){"?", 0};
    }
    return object.guards;
  }

  // The last few stay open, for the guards.
  std::shared_ptr<SnapshotReader> openSnapshot(const SnapshotInfo& info) {
    constexpr size_t kKeptOpen = 64;
    if (std::shared_ptr<SnapshotReader> open = snapshots_[editionKey(info)].lock()) return open;
    auto snapshot = std::make_shared<SnapshotReader>(catalog_, repository_.load(info));
    snapshots_[editionKey(info)] = snapshot;
    kept_open_.push_back(snapshot);
    if (kept_open_.size() > kKeptOpen) kept_open_.pop_front();
    return snapshot;
  }

  fuse_entry_param adopt(const Node& found) {
    const XXH128_hash_t hash = XXH3_128bits(found.key.data(), found.key.size());
    const Known& object =
        *known_.insert({found.snapshot, found.snapshot ? found.id : ObjectId{hash.high64, hash.low64}}).first;
    ++object.lookups;
    if (!found.snapshot) index_nodes_.try_emplace(object.id, std::make_shared<Node>(found));
    return {.ino = reinterpret_cast<fuse_ino_t>(&object), .attr = describe(found), .attr_timeout = cacheSeconds(found)};
  }

  void release(fuse_ino_t number, uint64_t lookups) {
    if (number == FUSE_ROOT_ID) return;
    known(number).lookups -= lookups;
    const Known object = known(number);
    if (object.lookups > 0) return;
    object.snapshot ? nodes_.erase(cacheKey(*object.snapshot, object.id)) : void(index_nodes_.erase(object.id));
    known_.erase(object);
  }

  Node indexNode(const Bytes& path, const SnapshotIndex::Entry& entry) {
    if (!entry.snapshot) {
      const Attributes attributes{.type = entry.type,
                                  .mode = 0555,
                                  .uid = ::getuid(),
                                  .gid = ::getgid(),
                                  .mtime = entry.time,
                                  .link_target = entry.link_target};
      // A link that points elsewhere by now is another node.
      return {'/' + path + '\0' + entry.link_target, nullptr, {}, path, {attributes}};
    }
    const std::shared_ptr<SnapshotReader> snapshot = openSnapshot(*entry.snapshot);
    return objectNode(snapshot, snapshot->root(), snapshot->requireRecord(snapshot->root()));
  }

  std::optional<Node> findChild(const Node& directory, ByteView name) {
    if (!directory.snapshot) {
      const SnapshotIndex::Listing& entries = index_.list(directory.index_path);
      const auto found = entries.find(name);
      if (found == entries.end()) return std::nullopt;
      return indexNode(joinPath(directory.index_path, name), SnapshotIndex::Entry(found->second));
    }
    const std::optional<NameRow> row = directory.snapshot->lookUp(directory.id, name);
    if (!row) return std::nullopt;
    ObjectRecord record = directory.snapshot->requireRecord(row->id);
    if (record.data == ObjectRecord::kMissing) return std::nullopt;
    return objectNode(directory.snapshot, row->id, std::move(record));
  }

  // Loads the page that holds `offset`, or else the last.
  void seek(const Node& directory, Listing& listing, off_t offset) {
    if (!listing.started || offset < listing.first) {
      listing = {.rest = prefixRange(idKey(directory.id)), .started = true, .in_use = true};
    }
    while (listing.rest && offset >= listing.first + std::ssize(listing.page)) {
      Listing next{.first = listing.first + std::ssize(listing.page),
                   .started = true,
                   .directory = directory.id,
                   .in_use = true,
                   .was_dropped = listing.was_dropped};
      if (directory.snapshot) {
        std::vector<ListedName> page;
        const size_t most =
            std::clamp<size_t>(listing.was_dropped ? 0 : next.first * 4, kFirstPageNames, kLargestPageNames);
        next.rest = listPage(*directory.snapshot, *listing.rest, most, true, page);
        for (ListedName& listed : page) {
          next.page.push_back(objectNode(directory.snapshot, listed.row.id, decodeRecord(listed.record)));
          next.bytes += 2 * (sizeof(Node) + listed.record.size() + listed.name.size());
          next.names.push_back(std::move(listed.name));
        }
        parallelFor(next.page.size(), kCountedAtOnce, [&](size_t i) {
          countData(next.page[i]);
          countNames(next.page[i]);
        });
      } else {
        listIndex(directory, next);
      }
      listing = std::move(next);
      makeRoomForPages(listing.bytes);
    }
  }

  // Any user may open any number of directories.
  void makeRoomForPages(size_t added) {
    constexpr size_t kMostBytes = 128 * kMiB;
    page_bytes_ += added;
    if (page_bytes_ <= kMostBytes) return;
    page_bytes_ = 0;
    for (auto& [handle, listing] : listings_) {
      if (!listing.in_use && listing.bytes > 0 && page_bytes_ + listing.bytes > kMostBytes / 2) listing.dropPage();
      page_bytes_ += listing.bytes;
    }
  }

  // A snapshot that cannot be opened is left out, so that it does not hide the others.
  void listIndex(const Node& directory, Listing& listing) {
    for (const auto& [name, entry] : SnapshotIndex::Listing(index_.list(directory.index_path))) {
      try {
        listing.page.push_back(indexNode(joinPath(directory.index_path, name), entry));
        listing.names.push_back(name);
      } catch (const Error& error) {
        if (error.fault() != Fault::kDamaged && error.fault() != Fault::kNotFound) throw;
        fmt::print(stderr, "snapshot {}: {}\n", name, error.what());
      }
    }
  }

  Repository& repository_;
  bool shared_;
  SavedRuns& runs_;
  std::map<std::pair<std::string, std::string>, bool> same_trees_;  // by the ids of two snapshots
  SnapshotIndex index_;
  ErasureWatch erasures_{repository_};
  SegmentCache catalog_;
  ContentReader contents_;
  LoadingCache<Window> windows_{kWindowCacheBytes};
  std::map<std::string, std::weak_ptr<SnapshotReader>> snapshots_;
  std::deque<std::shared_ptr<SnapshotReader>> kept_open_;
  NodePointer root_;
  std::set<Known> known_;
  std::map<ObjectId, NodePointer> index_nodes_;
  LoadingCache<Node> nodes_{kNodeCacheBytes};
  std::unordered_map<uint64_t, Listing> listings_;
  size_t page_bytes_ = 0;  // no less than theirs
  uint64_t last_listing_ = 0;
};

template <bool kShared>
void negotiate(void* /*session*/, fuse_conn_info* connection) {
  connection->want &= ~FUSE_CAP_READDIRPLUS_AUTO;
  // If the kernel cannot check ACLs, libfuse refuses the mount.
  if (kShared) connection->want |= FUSE_CAP_POSIX_ACL;
}

}  // namespace

void serveSnapshots(Repository& repository, const MountOptions& options, SavedRuns& runs,
                    const std::function<void()>& mounted) {
  SnapshotTree tree(repository, options, runs);
  const fuse_lowlevel_ops operations{
      .init = options.shared ? negotiate<true> : negotiate<false>,
      .lookup = kFuseHandler<&SnapshotTree::lookUp>,
      .forget = kFuseHandler<&SnapshotTree::forget>,
      .getattr = kFuseHandler<&SnapshotTree::getAttributes>,
      .readlink = kFuseHandler<&SnapshotTree::readLink>,
      .open = kFuseHandler<&SnapshotTree::open>,
      .read = kFuseHandler<&SnapshotTree::read>,
      .opendir = kFuseHandler<&SnapshotTree::openDirectory>,
      .releasedir = kFuseHandler<&SnapshotTree::closeDirectory>,
      .getxattr = kFuseHandler<&SnapshotTree::getXattr>,
      .listxattr = kFuseHandler<&SnapshotTree::listXattrs>,
      .readdirplus = kFuseHandler<&SnapshotTree::list>,
      .lseek = kFuseHandler<&SnapshotTree::findDataOrHole>,
  };
  const std::string always = "ro,nosuid,nodev,fsname=sheaf,subtype=sheaf";
  FuseSession session(operations, options.directory,
                      always + (options.shared ? ",allow_other,default_permissions" : ""));
  mounted();
  Group follower;
  follower.spawn([&] { tree.followErasures(session); });
  session.serve(&tree);
}

}  // namespace sheaf
