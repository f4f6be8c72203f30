#pragma once

// What the rows of one object must be like, for the seal's audit of changes and for check's audit of all snapshots.

#include <boost/container/small_vector.hpp>

#include "catalog/byte_sum.h"
#include "catalog/view.h"

namespace sheaf {

struct Defect {
  ObjectId id;
  std::string_view what;  // as in "object ... has no name"
  bool surplus_names = false;
};

constexpr std::string_view kIsNoDirectory = "has entries but is no directory of the snapshot";

using ContentHook = std::function<void(ObjectId, const ContentRef&)>;

// Of a row of the names table. Names and backlinks are sorted differently, so they are compared by sums of hashes.
uint64_t hashName(ByteView key, ByteView value);

// All rows of one id, which are added in their order.
struct ObjectRows {
  ObjectId id;
  bool has_rows = false;
  std::optional<ObjectRecord> record;
  uint64_t names = 0;
  uint64_t name_sum = 0;
  ObjectId parent;  // of its last name
  boost::container::small_vector<ObjectId, 1> parents;
  Coverage listed;
  uint64_t chunks_end = 0;
  bool chunks_fit = true;
  bool unused_chunks = false;
  // Stands for all of its contents, unless a part of them has no digest of today's algorithm.
  std::optional<uint64_t> digest = 0;

  FileType type() const { return record ? record->attributes.type : FileType::kUnknown; }
  // `content` may be empty.
  void add(const Row& row, const ContentHook& content);
};

struct ObjectSums {
  uint64_t files = 0;
  uint64_t directories = 0;
  ByteSum bytes;
  uint64_t roots = 0;
  uint64_t names = 0;  // their hashes

  void add(const ObjectRows& object, ObjectId root);
};

// What an object may lack if a note says so.
enum class Excuse : uint8_t { kSkipped, kUnlisted };
bool gives(const Note& note, Excuse excuse);
std::string_view defectWithout(Excuse excuse);

std::optional<Defect> judge(const ObjectRows& object, ObjectId root, const std::function<bool(Excuse)>& is_noted);

}  // namespace sheaf
