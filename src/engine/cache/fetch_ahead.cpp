#include "engine/cache/fetch_ahead.h"

namespace sheaf {
namespace {

// Checkpoints share the store with them.
constexpr size_t kFetchedAheadAtOnce = 4;
constexpr size_t kMostWaitingPages = 4096;

}  // namespace

void FetchAhead::offer(const Table& segments, uint64_t stamp) {
  if (cache_ == nullptr) return;
  const std::set<std::string> before = std::exchange(offered_, {});
  for (const Segment& segment : segments) {
    if (segment.layer == 0 || segment.min_stamp != stamp || segment.isList() || segment.object.empty()) continue;
    offered_.insert(segment.object);
    if (before.contains(segment.object) || pages_.size() >= kMostWaitingPages) continue;
    // Of the run's own segments, the cache fetches the whole page for one byte.
    for (uint64_t at = 0; at < segment.size; at += pageBytesOf(segment.size, request_bytes_))
      pages_.push_back({segment.object, segment.size, at, 1});
  }
  changed_.notifyAll();
}

void FetchAhead::run() {
  parallelFor(kFetchedAheadAtOnce, kFetchedAheadAtOnce, [this](size_t) {
    while (true) {
      changed_.await([this] { return !pages_.empty(); });
      const SegmentRead page = std::move(pages_.front());
      pages_.pop_front();
      cache_->read(page);
    }
  });
}

}  // namespace sheaf
