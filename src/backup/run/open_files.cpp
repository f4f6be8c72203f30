#include "backup/run/open_files.h"

#include <algorithm>
#include <bit>

#include "base/codec.h"

namespace sheaf {
namespace {

constexpr size_t kFilesPerPart = 32768;
// A FID's number lies in the upper half of ObjectId::low.
constexpr int kNumberShift = 32;

}  // namespace

OpenFiles packOpenFiles(std::vector<ObjectId> ids, Time asked) {
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  OpenFiles files{asked};
  for (size_t i = 0; i < ids.size(); ++i) {
    const bool begins_part = i % kFilesPerPart == 0;
    if (begins_part) files.parts.emplace_back();
    const ObjectId before = begins_part ? ObjectId{} : ids[i - 1];
    Encoder out(files.parts.back());
    out.varint(ids[i].high - before.high);
    out.varint(std::rotr(ids[i].low - before.low, kNumberShift));
  }
  return files;
}

std::vector<ObjectId> unpackOpenFiles(ByteView part) {
  std::vector<ObjectId> ids;
  ObjectId id;
  for (Decoder in(part); !in.done(); ids.push_back(id)) {
    id.high += in.varint();
    id.low += std::rotl(in.varint(), kNumberShift);
  }
  return ids;
}

}  // namespace sheaf
