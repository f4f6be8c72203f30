#include "browse/tar.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/error.h"
#include "browse/file_parts.h"
#include "browse/file_reader.h"
#include "browse/ordered_listing.h"
#include "browse/pax.h"
#include "repository/contents.h"
#include "table/loading_cache.h"

namespace sheaf {
namespace {

// Members go out in name order, but a batch of them is read in the order of the store.
constexpr size_t kBatchBytes = 2 * kMiB;
// Smaller files are read for many batches at once, since those would all open the same blocks.
constexpr uint64_t kMostEarlyBytes = kKiB;
// A larger file is not held, but read piece by piece.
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

// A slash comes before any other byte.
bool walkedBefore(ByteView a, ByteView b) {
  const auto rank = [](char byte) { return byte == '/' ? -1 : static_cast<uint8_t>(byte); };
  return std::ranges::lexicographical_compare(a, b, {}, rank, rank);
}

// For any number of threads. It remembers those that were dear to find, so that a file's names are gone through
// once, and not for each page of them.
class FirstNames {
 public:
  explicit FirstNames(Bytes top) : top_(std::move(top)) {}

  std::shared_ptr<FirstName> of(SnapshotReader& snapshot, ObjectId id) {
    std::unique_lock lock(mutex_);
    if (const auto known = dear_.find(id); known != dear_.end()) return known->second;
    lock.unlock();
    auto first = std::make_shared<FirstName>();
    size_t names = 0;
    // The names of one directory come in order.
    std::optional<ObjectId> directory;
    snapshot.forEachPlace(id, [&](const Place& place) {
      ++names;
      if (directory == place.parent) return true;
      Bytes path = snapshot.pathOf(place);
      if (!pathWithin(path, top_)) return true;
      directory = place.parent;
      if (first->path.empty() || walkedBefore(path, first->path)) first->path = std::move(path);
      return true;
    });
    lock.lock();
    if (dear_.size() == kMostKept) dear_.clear();
    if (names >= kDearNames) dear_.emplace(id, first);
    return first;
  }

 private:
  static constexpr size_t kDearNames = 256;
  static constexpr size_t kMostKept = 65536;

  Bytes top_;
  std::mutex mutex_;
  std::map<ObjectId, std::shared_ptr<FirstName>> dear_;
};

std::vector<Member> makeMembers(SnapshotReader& snapshot, FirstNames& finder, std::vector<ListedEntry> entries) {
  LoadingCache<FirstName> first_names(kLinkCacheBytes);
  std::vector<Member> members;
  members.reserve(entries.size());
  for (ListedEntry& entry : entries) {
    Member& member =
        members.emplace_back(Member{std::move(entry.path), entry.listed.row.id, decodeRecord(entry.listed.record)});
    member.header_bytes = kHeaderBytes + member.path.size() + entry.listed.record.size();
    if (entry.listed.row.type == FileType::kDirectory || !mayHaveSeveralNames(member.record)) continue;
    const auto first = first_names.get(idKey(member.id), [&] { return finder.of(snapshot, member.id); });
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

std::vector<Span> dataOf(Readers& readers, const Member& member) {
  std::vector<Span> data;
  forEachPiece(readers.snapshot, member.id, member.record, {0, member.dataBytes()}, [&](FilePiece piece) {
    if (piece.chunk.spans.empty()) piece.chunk.spans.push_back({piece.offset, piece.chunk.size});
    data.insert(data.end(), piece.chunk.spans.begin(), piece.chunk.spans.end());
    return true;
  });
  return data;
}

void writeMember(Readers& readers, const Member& member, Bytes& out) {
  const std::vector<Span> data = dataOf(readers, member);
  PaxMember pax(out, member.path, member.record.attributes, data, member.first_name);
  const auto write = [&](uint64_t offset, ByteView bytes) { pax.write(offset, bytes); };
  if (!member.contents.spans.empty()) {
    forEachSpan(member.contents, write);
  } else if (!data.empty()) {
    streamFile(readers.snapshot, readers.contents, member.id, member.record, write);
  }
  pax.finish();
}

void planLargeMember(const Member& member, std::vector<Part>& out) {
  struct Writing {
    Bytes text;
    std::unique_ptr<PaxMember> pax;
  };
  const auto writing = std::make_shared<Writing>();
  const auto begin = [writing, member](Readers& readers, const Write& /*write*/) {
    writing->pax =
        std::make_unique<PaxMember>(writing->text, member.path, member.record.attributes, dataOf(readers, member));
  };
  const auto add = [writing](uint64_t offset, ByteView bytes, const Write& write) {
    writing->pax->pass(offset, bytes.size());
    if (!writing->text.empty()) write(std::exchange(writing->text, {}));
    write(bytes);
  };
  const auto finish = [writing](Readers& /*readers*/, const Write& write) {
    writing->pax->finish();
    write(writing->text);
  };
  out.push_back({.stream = begin, .held_bytes = 2 * member.header_bytes});
  out.push_back(fileWork(member.id, member.record, add));
  out.push_back({.stream = finish});
}

// Cuts members into batches, each of which one thread reads and renders.
void planMembers(std::vector<Member> members, std::vector<Part>& out) {
  std::vector<Member> batch;
  size_t bytes = 0;
  const auto endBatch = [&] {
    if (batch.empty()) return;
    auto work = [bytes, batch = std::exchange(batch, {})](Readers& readers) mutable {
      readContents(readers.contents, batch, kChunkBytes);
      std::vector<Part> parts(1);
      parts[0].text.reserve(bytes);
      for (const Member& member : batch) writeMember(readers, member, parts[0].text);
      return parts;
    };
    out.push_back({.work = std::move(work), .held_bytes = std::exchange(bytes, 0)});
  };
  for (Member& member : members) {
    if (bytes + member.dataBytes() > kBatchBytes) endBatch();
    if (member.dataBytes() > kMostHeldBytes) {
      planLargeMember(member, out);
    } else {
      bytes += member.header_bytes + member.dataBytes();
      batch.push_back(std::move(member));
    }
  }
  endBatch();
}

}  // namespace

uint64_t writeTar(const Origin& origin, Readers& readers, const Bytes& path, const Write& write,
                  const std::function<void(const Bytes&)>& left_out) {
  FirstNames first_names(path);
  std::atomic<uint64_t> with_layouts = 0;
  const Render render = [&](Readers& own, std::vector<ListedEntry> entries, std::vector<Part>& out) {
    std::erase_if(entries, [&](const ListedEntry& entry) {
      if (entry.listed.row.type == FileType::kSocket) left_out(entry.path);
      return entry.listed.row.type == FileType::kSocket;
    });
    std::vector<Member> members = makeMembers(own.snapshot, first_names, std::move(entries));
    with_layouts += std::ranges::count_if(members, [](const Member& member) {
      return member.record.attributes.project != 0 || member.record.attributes.layout != Layout{};
    });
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
  return with_layouts;
}

}  // namespace sheaf
