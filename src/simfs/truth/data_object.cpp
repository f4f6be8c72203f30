#include "simfs/truth/data_object.h"

#include <algorithm>

namespace sheaf::simfs {

DataObject::DataObject(const Generator& generator, Id id) {
  if (!wasCreated(id)) state_.size = computed_end_ = generator.size(id);
  // Like a transaction number: large, and close to that of the files made with it.
  state_.version = (uint64_t{1} << 32) + 3 * serialOf(id);
}

void DataObject::apply(const DataEvent& event, uint64_t location) {
  if (event.kind == DataEvent::kForgetMtime) {
    state_.mtime.reset();
    return;
  }
  if (event.kind == DataEvent::kWrite) {
    const uint64_t end = event.offset + event.bytes.size();
    written_.insert(carve(event.offset, end), Piece{event.offset, event.bytes.size(), location});
    state_.size = std::max(state_.size, end);
  } else {
    carve(event.offset, UINT64_MAX);
    computed_end_ = std::min(computed_end_, event.offset);
    state_.size = event.offset;
  }
  state_.version = event.version;
  state_.ctime = event.time;
  if (!event.keep_mtime) state_.mtime = event.time;
}

DataObject::Pieces::const_iterator DataObject::firstEndingAfter(uint64_t offset) const {
  return std::partition_point(written_.begin(), written_.end(),
                              [offset](const Piece& piece) { return piece.offset + piece.size <= offset; });
}

DataObject::Pieces::iterator DataObject::carve(uint64_t from, uint64_t to) {
  auto first = written_.begin() + (firstEndingAfter(from) - written_.cbegin());
  if (first != written_.end() && first->offset < from) {
    const uint64_t kept = from - first->offset;
    const Piece tail{from, first->size - kept, first->location + kept};
    first->size = kept;
    first = written_.insert(first + 1, tail);
  }
  auto last = first;
  while (last != written_.end() && last->offset + last->size <= to) ++last;
  if (last != written_.end() && last->offset < to) {
    const uint64_t cut = to - last->offset;
    *last = Piece{to, last->size - cut, last->location + cut};
  }
  return written_.erase(first, last);
}

void DataObject::map(const Generator& generator, Id id, Span range, Pieces& pieces) const {
  const uint64_t end = range.offset + range.size;
  uint64_t at = range.offset;
  const auto add_computed = [&](uint64_t until) {
    for (until = std::min(until, computed_end_); at < until;) {
      const Span run = generator.nextData(id, at);
      if (run.size == 0 || run.offset >= until) break;
      at = std::min(until, run.offset + run.size);
      pieces.push_back({run.offset, at - run.offset});
    }
  };
  for (auto piece = firstEndingAfter(at); piece != written_.end() && piece->offset < end; ++piece) {
    add_computed(piece->offset);
    const uint64_t from = std::max(range.offset, piece->offset);
    at = std::min(end, piece->offset + piece->size);
    pieces.push_back({from, at - from, piece->location + (from - piece->offset)});
  }
  add_computed(end);
}

uint64_t DataObject::seekData(const Generator& generator, Id id, uint64_t offset) const {
  const auto piece = firstEndingAfter(offset);
  const uint64_t written = piece == written_.end() ? UINT64_MAX : std::max(offset, piece->offset);
  if (offset >= computed_end_) return written;
  const Span run = generator.nextData(id, offset);
  return run.size > 0 && run.offset < computed_end_ ? std::min(written, run.offset) : written;
}

}  // namespace sheaf::simfs
