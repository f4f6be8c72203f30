#pragma once

// What one job holds of the run's cache (docs/engine.md#the-cache). A *page* is a part of a segment that is worth a
// request. All that it holds is still sealed, and has come from the store during this run, but for the working segments
// that its job has stored.

#include <set>

#include "engine/cache/fetch_window.h"
#include "engine/cache/kept_ranges.h"
#include "engine/cache/lasting_delay.h"
#include "store/store.h"
#include "table/shared_reads.h"

namespace sheaf {

class PageCache final : public SharedReads {
 public:
  PageCache(Store& store, std::unique_ptr<SpillFile> file, const std::string& run);

  // Readers that want the same bytes share one request. They get nothing if that fails.
  std::optional<Bytes> read(const SegmentRead& read) override;
  bool holds(const SegmentRead& read) const { return kept_.holds(read.object, read.offset, read.size); }
  void keep(const std::string& object, ByteView bytes) { kept_.keep(object, 0, std::make_shared<const Bytes>(bytes)); }
  // Of its requests, without their wait for a turn.
  Duration storeDelay() const { return store_delay_.value(); }

 private:
  struct Span {
    uint64_t from = 0;
    uint64_t to = 0;

    uint64_t size() const { return to - from; }
    bool covers(const Span& other) const { return from <= other.from && other.to <= to; }
  };
  // What a read wants of one page.
  struct Part {
    std::string object;
    Span page;
    Span wanted;
  };
  struct Fetch {
    Span span;  // it grows until the request is sent
    bool is_sent = false;
    bool has_ended = false;
    std::shared_ptr<const Bytes> bytes;
    Signal ended;
  };
  struct Page {
    std::vector<std::shared_ptr<Fetch>> fetches;
    std::vector<uint64_t> visits;  // the first few places at which little of it was read
    size_t misses = 0;             // since it was last fetched whole
    bool was_whole = false;
  };

  std::vector<Part> cut(const SegmentRead& read) const;
  std::optional<Bytes> readPart(const Part& part);
  Page& pageOf(const Part& part);
  bool isLittle(const Span& wanted, const Span& page) const;
  void noteVisit(const Part& part);
  std::shared_ptr<Fetch> joinFetch(const Part& part);
  bool isWorthWhole(const Part& part, const Page& page, const Span& wanted) const;
  void fetch(const Part& part, Page& page, Fetch& fetch);
  void noteAnswer(uint64_t bytes, Duration delay);
  bool isLinkThin() const;
  bool mayAsk(const std::string& object) const { return now() >= rests_until_ && !failed_.contains(object); }
  std::shared_ptr<const Bytes> request(const std::string& object, const Span& span);

  Store& store_;
  uint64_t page_bytes_;
  std::string own_folder_;
  KeptRanges kept_;
  std::map<std::pair<std::string, uint64_t>, Page> pages_;
  // Of late, and not of the run's own: the pages that were visited, and those that were so several times.
  size_t visited_ = 0;
  size_t busy_ = 0;
  std::set<std::string> failed_;
  Instant rests_until_;
  bool is_cut_off_ = false;
  FetchWindow window_;
  LastingDelay store_delay_;
  std::optional<Duration> quickest_small_;
  Duration quickest_large_ = Duration::max();
  size_t large_answers_ = 0;
  Group fetching_;
};

}  // namespace sheaf
