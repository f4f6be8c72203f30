#include "upkeep/filter/namesakes.h"

#include <xxhash.h>

namespace sheaf::filter {

ObjectVersions Namesakes::versionsOf(ObjectId id) {
  VersionCursor objects = tools_.history().objects().scan(prefixRange(idKey(id)));
  return {objects, id};
}

Namesakes::Objects Namesakes::at(const Versions<Bytes>& backlinks) {
  Objects found;
  for (const auto& [backlink, snapshots] : backlinks) {
    const ObjectKey place = parseObjectKey(backlink);
    for (const auto& [directory, while_there] : directories_.at({place.parent, snapshots})) {
      const Bytes key = nameKey(directory, place.name);
      for (VersionCursor rows = tools_.history().names().scan({key, key + '\0'}); rows.row(); rows.next()) {
        const NameRow entry = decodeName(rows.row()->value);
        if (!entry.excluded && rows.won().meets(while_there)) found[entry.id].add(rows.won() & while_there);
      }
    }
  }
  return found;
}

// With all above it, those first.
void Namesakes::learn(const Directory& directory) {
  if (roots_.empty()) {
    for (const Subject& subject : tools_.state.snapshots) roots_[subject.root] = tools_.all();
  }
  if (directories_.contains(directory)) return;
  for (std::vector way{directory}; !way.empty(); yieldIfBusy()) {
    const auto [id, when] = way.back();
    Objects& namesakes = directories_[way.back()];
    if (roots_.contains(id)) namesakes = roots_;
    namesakes[id] = tools_.all();
    Versions<Bytes> backlinks = versionsOf(id).backlinks;
    for (auto& [key, snapshots] : backlinks) snapshots.keep(when);
    std::erase_if(backlinks, [](const auto& each) { return each.second.empty(); });
    const auto above = [](const auto& each) { return Directory(parseObjectKey(each.first).parent, each.second); };
    const auto isUnknown = [&](const auto& each) { return !directories_.contains(above(each)); };
    if (const auto unknown = std::ranges::find_if(backlinks, isUnknown); unknown != backlinks.end()) {
      way.push_back(above(*unknown));
      continue;
    }
    for (const auto& [other, snapshots] : at(backlinks)) namesakes[other].add(snapshots);
    way.pop_back();
  }
}

Namesakes::Pieces Namesakes::piecesOf(ObjectId id, const ObjectRecord& record, const SnapshotSet& snapshots) {
  Pieces pieces{.first = record.content};
  if (record.data != ObjectRecord::kChunked) return pieces;
  const size_t snapshot = snapshots.places().front();
  const KeyRange range{chunkKey(id, record.attempt, 0), chunkKey(id, record.attempt, record.attributes.size)};
  for (VersionCursor rows = tools_.history().objects().scan(range); rows.row(); rows.next(), yieldIfBusy()) {
    if (!rows.won().has(snapshot)) continue;
    const Chunk chunk = pieceOf(*rows.row());
    if (chunk.content.size == 0) continue;
    if (pieces.first.size == 0) pieces.first = chunk.content;
    const Bytes mark = encode(parseObjectKey(rows.row()->key).second) + encode(chunk.digest);
    pieces.hash = XXH3_64bits_withSeed(mark.data(), mark.size(), pieces.hash);
  }
  return pieces;
}

// As far as the records tell, and so not by their chunks.
bool Namesakes::mayBeAlike(const ObjectRecord& one, const ObjectRecord& other) {
  const auto looks = [](const ObjectRecord& record) {
    return std::tie(record.data, record.attributes.uid, record.attributes.size, record.content.size, record.spans);
  };
  if (looks(one) != looks(other)) return false;
  if (one.data == ObjectRecord::kChunked) return true;
  if (!one.digest.empty() && !other.digest.empty()) return one.digest == other.digest;
  // What cannot be compared may be the same.
  bool are_equal = true;
  damageIn([&] {
    const Buffer bytes = tools_.contents().read(one.content);
    are_equal = ByteView(bytes) == ByteView(tools_.contents().read(other.content));
  });
  return are_equal;
}

std::vector<ContentRef> Namesakes::contentsLike(ObjectId id, const ObjectRecord& record, const SnapshotSet& snapshots) {
  std::vector<ContentRef> contents;
  if (record.content.size == 0 && record.data != ObjectRecord::kChunked) return contents;
  std::optional<Pieces> own;
  std::set seen{id};
  for (std::vector<Versions<Bytes>> open{versionsOf(id).backlinks}; !open.empty(); yieldIfBusy()) {
    const Versions<Bytes> backlinks = std::move(open.back());
    open.pop_back();
    for (const auto& [key, when] : backlinks) learn({parseObjectKey(key).parent, when});
    for (const auto& [namesake, while_there] : at(backlinks)) {
      if (!seen.insert(namesake).second) continue;
      ObjectVersions other = versionsOf(namesake);
      const size_t before = contents.size();
      for (const auto& [version, when] : other.records) {
        if (!mayBeAlike(record, version)) continue;
        if (!own) own = piecesOf(id, record, snapshots);
        const Pieces pieces = piecesOf(namesake, version, when);
        if (pieces.hash == own->hash && pieces.first.size > 0) contents.push_back(pieces.first);
      }
      if (contents.size() > before) open.push_back(std::move(other.backlinks));
    }
  }
  return contents;
}

}  // namespace sheaf::filter
