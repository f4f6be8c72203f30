#include "restore/comparing.h"

#include <algorithm>

#include "browse/file_reader.h"

namespace sheaf::restoring {

Match compareContents(const SavedFile& saved, TargetObject& file, Span& range, uint64_t most_bytes) try {
  Match match = file.status().size == saved.record.attributes.size ? Match::kSame : Match::kTorn;
  const uint64_t end = range.offset + range.size;
  for (uint64_t at = range.offset, compared = 0; at < end && compared < most_bytes; range = {at, end - at}) {
    // Where both have a hole there is nothing to read.
    const uint64_t saved_data = nextData(saved.snapshot, saved.id, saved.record, at);
    if (saved_data > at) at = std::min({file.nextData(at), saved_data, end});
    const Span window{at, std::min<uint64_t>(kChunkBytes - at % kChunkBytes, end - at)};
    if (window.size == 0) continue;
    const Budget::Lease lease = saved.admit(window.size);
    const Bytes expected = readRange(saved.snapshot, saved.contents, saved.id, saved.record, window);
    const Bytes found = file.read(window);
    if (found != expected) {
      if (!std::ranges::equal(found, expected, [](char is, char was) { return is == was || is == 0; })) {
        return Match::kDifferent;
      }
      match = Match::kTorn;
    }
    at += window.size;
    compared += window.size;
  }
  return match;
} catch (const TargetError&) {
  return Match::kUnreadable;
}

}  // namespace sheaf::restoring
