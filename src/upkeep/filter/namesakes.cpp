#include "upkeep/filter/namesakes.h"

#include <xxhash.h>

#include "format/lost.h"

namespace sheaf::filter {
namespace {

// With zeros for its holes.
Bytes bytesOf(ContentReader& reader, const ObjectRecord& record) {
  const Buffer stored = reader.read(record.content);
  ByteView rest = stored;
  if (record.spans.empty()) return Bytes(rest);
  Bytes whole(record.attributes.size, '\0');
  for (const Span& span : record.spans) {
    if (span.offset > whole.size() || span.size > rest.size()) Decoder::malformed();
    whole.replace(span.offset, span.size, rest.substr(0, span.size));
    rest.remove_prefix(span.size);
  }
  return whole;
}

}  // namespace

void Namesakes::lookUp(const Objects& directories, ByteView name, Objects& found) {
  for (const auto& [directory, while_there] : directories) {
    const Bytes key = nameKey(directory, name);
    for (VersionCursor rows = tools_.history().names().scan({key, key + '\0'}); rows.row(); rows.next()) {
      const NameRow entry = decodeName(rows.row()->value);
      if (!entry.excluded && rows.won().meets(while_there)) found[entry.id].add(rows.won() & while_there);
    }
  }
}

const Namesakes::Directory& Namesakes::directory(ObjectId id, size_t snapshot) {
  const Subject& subject = tools_.state.snapshots[snapshot];
  // Up to one that is known, with the name of each.
  std::vector<std::pair<ObjectId, Bytes>> way;
  while (!directories_.contains({id, snapshot})) {
    Directory& fresh = directories_[{id, snapshot}] = {{{id, tools_.all()}}, Bytes()};
    if (id == subject.root) {
      for (const Subject& each : tools_.state.snapshots) fresh.namesakes[each.root] = tools_.all();
      fresh.state = tools_.matcher.rootState(subject.info.location);
      break;
    }
    VersionCursor rows = tools_.history().objects().scan(partRange(id, ObjectPart::kBacklink));
    while (rows.row() && !rows.won().has(snapshot)) rows.next();
    if (!rows.row()) break;
    const ObjectKey place = parseObjectKey(rows.row()->key);
    way.emplace_back(std::exchange(id, place.parent), place.name);
    yieldIfBusy();
  }
  const Directory* above = &directories_.at({id, snapshot});
  for (; !way.empty(); way.pop_back(), yieldIfBusy()) {
    const auto& [child, name] = way.back();
    Directory& below = directories_.at({child, snapshot});
    below.state = above->state;
    if (below.state && tools_.matcher.step(*below.state, name, /*is_directory=*/true)) below.state.reset();
    if (below.state) lookUp(above->namesakes, name, below.namesakes);
    above = &below;
  }
  return *above;
}

Time Namesakes::startOf(const SnapshotSet& snapshots) const {
  return tools_.state.snapshots[snapshots.places().front()].info.started;
}

SnapshotSet Namesakes::endOf(const SnapshotSet& snapshots, bool is_last) const {
  std::map<Time, SnapshotSet> by_start;
  for (const size_t place : snapshots.places()) by_start[tools_.state.snapshots[place].info.started].add(place);
  return by_start.empty() ? SnapshotSet() : is_last ? by_start.rbegin()->second : by_start.begin()->second;
}

Namesakes::Life Namesakes::lifeOf(ObjectId id) {
  VersionCursor objects = tools_.history().objects().scan(prefixRange(idKey(id)));
  Life life{{objects, id}};
  std::erase_if(life.versions.backlinks, [](const auto& each) { return isInLost(parseObjectKey(each.first).parent); });
  for (const auto& [key, snapshots] : life.versions.backlinks) life.all.add(snapshots);
  return life;
}

bool Namesakes::followsAtOnce(size_t snapshot, const SnapshotSet& others, bool forwards) const {
  const SnapshotInfo& own = tools_.state.snapshots[snapshot].info;
  return std::ranges::any_of(others.places(), [&](size_t place) {
    const SnapshotInfo& other = tools_.state.snapshots[place].info;
    return other.source == own.source && other.extract_of.empty() &&
           other.sequence == (forwards ? own.sequence + 1 : own.sequence - 1);
  });
}

std::set<ObjectId> Namesakes::neighboursOf(const Life& life) {
  std::set<ObjectId> neighbours;
  for (const auto& [key, when] : life.versions.backlinks) {
    const ObjectKey place = parseObjectKey(key);
    for (const bool forwards : {false, true}) {
      const SnapshotSet end = endOf(when, forwards);
      Objects found;
      lookUp(directory(place.parent, end.places().front()).namesakes, place.name, found);
      found.erase(place.id);
      for (const auto& [other, while_there] : found) {
        const auto adjoins = [&](size_t snapshot) { return followsAtOnce(snapshot, while_there, forwards); };
        if (std::ranges::any_of(end.places(), adjoins)) neighbours.insert(other);
        if (!end.meets(endOf(life.all, forwards))) continue;
        const SnapshotSet other_end = endOf(lifeOf(other).all, !forwards);
        if (!while_there.meets(other_end)) continue;
        if (forwards ? startOf(other_end) > startOf(end) : startOf(other_end) < startOf(end)) neighbours.insert(other);
      }
    }
  }
  return neighbours;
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
    return std::tuple(record.data, record.attributes.uid, record.attributes.size, record.content.size > 0);
  };
  if (looks(one) != looks(other)) return false;
  if (one.data == ObjectRecord::kChunked) return true;
  const bool have_digests = !one.digest.empty() && !other.digest.empty();
  if (have_digests && one.digest.algorithm == other.digest.algorithm && one.spans == other.spans)
    return one.digest == other.digest;
  // What cannot be compared may be the same.
  bool are_equal = true;
  damageIn([&] { are_equal = bytesOf(tools_.contents(), one) == bytesOf(tools_.contents(), other); });
  return are_equal;
}

std::vector<ContentRef> Namesakes::contentsLike(ObjectId id, const ObjectRecord& record, const SnapshotSet& snapshots) {
  std::vector<ContentRef> contents;
  if (record.content.size == 0 && record.data != ObjectRecord::kChunked) return contents;
  std::optional<Pieces> own;
  const auto addIfAlike = [&](ObjectId other, const Life& life) {
    const size_t before = contents.size();
    for (const auto& [version, when] : life.versions.records) {
      if (!mayBeAlike(record, version)) continue;
      if (!own) own = piecesOf(id, record, snapshots);
      const Pieces pieces = piecesOf(other, version, when);
      if (pieces.hash == own->hash && pieces.first.size > 0) contents.push_back(pieces.first);
    }
    return contents.size() > before;
  };
  std::set seen{id};
  for (std::vector open{lifeOf(id)}; !open.empty(); yieldIfBusy()) {
    const Life life = std::move(open.back());
    open.pop_back();
    for (const ObjectId other : neighboursOf(life)) {
      if (!seen.insert(other).second) continue;
      if (Life next = lifeOf(other); addIfAlike(other, next)) open.push_back(std::move(next));
    }
  }
  return contents;
}

}  // namespace sheaf::filter
