#include "catalog/object_rows.h"

#include <xxhash.h>

#include "format/lack.h"

namespace sheaf {
namespace {

// `place` is a key of the names table.
uint64_t hashName(ByteView place, ObjectId id, FileType type) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  const uint64_t seed = (id.high * kOdd + id.low) * kOdd + static_cast<uint64_t>(type);
  return XXH3_64bits_withSeed(place.data(), place.size(), seed);
}

bool fits(const ContentRef& content, const std::vector<Span>& spans, Span part) {
  if (spans.empty()) return content.size == 0 || content.size == part.size;
  uint64_t reached = part.offset;
  uint64_t bytes = 0;
  for (const Span& span : spans) {
    if (span.offset < reached) return false;
    reached = span.offset + span.size;
    bytes += span.size;
  }
  return bytes == content.size && reached <= part.offset + part.size;
}

void addDigest(std::optional<uint64_t>& sum, const ContentRef& content, const ContentDigest& part, uint64_t offset) {
  if (content.size == 0 || !sum) return;
  if (part.empty() || part.algorithm != ContentDigest::kBlake3) return sum.reset();
  *sum += XXH3_64bits_withSeed(part.bytes.data(), std::min(part.bytes.size(), sizeof(uint64_t)), offset);
}

bool hasWholeContents(const ObjectRows& object) {
  const ObjectRecord& record = *object.record;
  const uint64_t size = record.attributes.size;
  if (record.data == ObjectRecord::kChunked) return object.chunks_fit && object.chunks_end == size;
  return record.data == ObjectRecord::kWhole && fits(record.content, record.spans, {0, size});
}

}  // namespace

uint64_t hashName(ByteView key, ByteView value) {
  const NameRow name = decodeName(value);
  return name.excluded ? 0 : hashName(key, name.id, name.type);
}

void ObjectRows::add(const Row& row, const ContentHook& content) {
  const ObjectKey key = parseObjectKey(row.key);
  has_rows = true;
  if (key.part == ObjectPart::kRecord) {
    record = decodeRecord(row.value);
    addDigest(digest, record->content, record->digest, 0);
    if (content && record->content.size != 0) content(id, record->content);
  } else if (key.part == ObjectPart::kBacklink) {
    ++names;
    parent = parents.emplace_back(key.parent);
    name_sum += hashName(row.key.substr(kIdBytes + 1), id, type());
  } else if (key.part == ObjectPart::kListed) {
    listed.add(key.first, key.second);
  } else if (record && record->data == ObjectRecord::kChunked && record->attempt == key.first) {
    const auto chunk = decode<Chunk>(row.value);
    chunks_fit &= key.second == chunks_end && fits(chunk.content, chunk.spans, {key.second, chunk.size});
    chunks_end = key.second + chunk.size;
    addDigest(digest, chunk.content, chunk.digest, key.second);
    if (content && chunk.content.size != 0) content(id, chunk.content);
  } else if (record && record->unfinished && record->unfinished->attempt == key.first) {
    const ContentRef kept = decode<Chunk>(row.value).content;
    if (content && kept.size != 0) content(id, kept);
  } else {
    unused_chunks = true;
  }
}

void ObjectSums::add(const ObjectRows& object, ObjectId root) {
  names += object.name_sum;
  if (!object.record || object.record->data == ObjectRecord::kMissing) return;
  (object.type() == FileType::kDirectory ? directories : files) += object.names;
  bytes = bytes + ByteSum::of(object.record->attributes.size);
  roots += object.id == root && object.type() == FileType::kDirectory ? 1 : 0;
}

bool gives(const Note& note, Excuse excuse) {
  return excuse == Excuse::kUnlisted ? note.reason == Note::kUnlisted : lackOf({.reason = note.reason}).explains_skip;
}

std::string_view defectWithout(Excuse excuse) {
  return excuse == Excuse::kUnlisted ? "has a gap in its listing" : "was not read, and is not listed as skipped";
}

std::optional<Defect> judge(const ObjectRows& object, ObjectId root, const std::function<bool(Excuse)>& is_noted) {
  const ObjectId id = object.id;
  if (!object.record) return object.has_rows ? std::optional(Defect{id, "has rows but no record"}) : std::nullopt;
  const ObjectRecord& record = *object.record;
  const bool skipped = record.old || record.data == ObjectRecord::kMissing;
  const bool directory = object.type() == FileType::kDirectory;
  if (id != root && object.names == 0) return Defect{id, "has no name"};
  if (object.names > (id == root ? 0 : 1) && (directory || (record.attributes.links <= 1 && !skipped))) {
    return Defect{id, "has too many names", true};
  }
  if (skipped && !is_noted(Excuse::kSkipped)) return Defect{id, defectWithout(Excuse::kSkipped)};
  if (directory && !object.listed.whole() && !is_noted(Excuse::kUnlisted))
    return Defect{id, defectWithout(Excuse::kUnlisted)};
  if (object.type() == FileType::kRegular && record.data != ObjectRecord::kMissing && !hasWholeContents(object)) {
    return Defect{id, "lacks part of its contents"};
  }
  return std::nullopt;
}

}  // namespace sheaf
