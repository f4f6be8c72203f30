#include "engine/cache/page_cache.h"

#include "engine/timing.h"
#include "store/limited_wait.h"

namespace sheaf {
namespace {

constexpr uint64_t kPagesInMemory = 32;
constexpr size_t kMostKnownPages = 128 * 1024;
constexpr size_t kMostFailedObjects = 4096;
constexpr size_t kMissesWorthAPage = 3;
// A link is thin while none of several large reads has come within twice the time of a small one, and this much more.
constexpr Duration kSlowPage = 50ms;
constexpr size_t kLeastLargeAnswers = 3;
constexpr size_t kMissesWorthASlowPage = 32;
// A read of less than this share of a page is little, unless the page itself is as small.
constexpr uint64_t kLittleShare = 4;
// Of the pages that tell how dense the run's reading is.
constexpr size_t kLeastVisitedPages = 8;
constexpr size_t kMostVisitedPages = 128;
// Readers then find out for themselves, and say so. They wait for no fetch until one has succeeded.
constexpr Duration kRestAfterOutage = 5s;

}  // namespace

PageCache::PageCache(Store& store, std::unique_ptr<SpillFile> file, const std::string& run)
    : store_(store),
      page_bytes_(store.requestCostBytes()),
      own_folder_(stored::kSegments.folder(run)),
      kept_(std::move(file), kPagesInMemory * page_bytes_) {}

std::vector<PageCache::Part> PageCache::cut(const SegmentRead& read) const {
  const uint64_t each = pageBytesOf(read.object_size, page_bytes_);
  std::vector<Part> parts;
  for (uint64_t from = read.offset, end = from + read.size; from < end; from = parts.back().wanted.to) {
    const uint64_t start = from - from % each;
    const Span page{start, std::min(start + each, read.object_size)};
    parts.push_back({read.object, page, {from, std::min(end, page.to)}});
  }
  return parts;
}

std::optional<Bytes> PageCache::read(const SegmentRead& read) {
  const std::vector<Part> parts = cut(read);
  const auto isHeld = [this](const Part& part) {
    return kept_.holds(part.object, part.wanted.from, part.wanted.size());
  };
  if (read.is_passing && !std::ranges::all_of(parts, isHeld)) return std::nullopt;
  if (parts.size() == 1) return readPart(parts[0]);
  std::vector<std::optional<Bytes>> pieces(parts.size());
  parallelFor(parts.size(), kPagesInMemory, [&](size_t i) { pieces[i] = readPart(parts[i]); });
  Bytes bytes;
  bytes.reserve(read.size);
  for (const std::optional<Bytes>& piece : pieces) {
    if (!piece) return std::nullopt;
    bytes += *piece;
  }
  return bytes;
}

std::optional<Bytes> PageCache::readPart(const Part& part) {
  noteVisit(part);
  if (auto bytes = kept_.read(part.object, part.wanted.from, part.wanted.size())) return bytes;
  if (!mayAsk(part.object)) return std::nullopt;
  const std::shared_ptr<Fetch> fetch = joinFetch(part);
  if (is_cut_off_) return std::nullopt;
  fetch->ended.await([&] { return fetch->has_ended; });
  if (!fetch->bytes) return std::nullopt;
  return fetch->bytes->substr(part.wanted.from - fetch->span.from, part.wanted.size());
}

// It lasts until the caller waits, or for as long as it has a fetch.
PageCache::Page& PageCache::pageOf(const Part& part) {
  if (pages_.size() >= kMostKnownPages + fetching_.size())
    std::erase_if(pages_, [](const auto& known) { return known.second.fetches.empty(); });
  return pages_[{part.object, part.page.from}];
}

bool PageCache::isLittle(const Span& wanted, const Span& page) const {
  return wanted.size() * kLittleShare < page.size() && page.size() * kLittleShare > page_bytes_;
}

void PageCache::noteVisit(const Part& part) {
  if (!isLittle(part.wanted, part.page) || part.object.starts_with(own_folder_)) return;
  std::vector<uint64_t>& visits = pageOf(part).visits;
  if (visits.size() == kMissesWorthAPage || std::ranges::count(visits, part.wanted.from) > 0) return;
  visits.push_back(part.wanted.from);
  if (visits.size() == kMissesWorthAPage) busy_ = std::min(busy_ + 1, visited_);
  if (visits.size() > 1 || ++visited_ < kMostVisitedPages) return;
  visited_ /= 2;
  busy_ /= 2;
}

std::shared_ptr<PageCache::Fetch> PageCache::joinFetch(const Part& part) {
  Page& page = pageOf(part);
  for (const std::shared_ptr<Fetch>& fetch : page.fetches) {
    if (fetch->span.covers(part.wanted)) return fetch;
  }
  ++page.misses;
  if (!page.fetches.empty() && !page.fetches.back()->is_sent && !isLinkThin()) {
    Span& span = page.fetches.back()->span;
    span = {std::min(span.from, part.wanted.from), std::max(span.to, part.wanted.to)};
    return page.fetches.back();
  }
  auto added = page.fetches.emplace_back(std::make_shared<Fetch>(part.wanted));
  fetching_.spawn([this, part, &page, added] {
    fetch(part, page, *added);
    added->has_ended = true;
    added->ended.notifyAll();
    std::erase(page.fetches, added);
  });
  return added;
}

// A night of few changes should read few bytes. But a run reads all that it has written, and if most pages have turned
// out busy, so will the next. Such a guess is made once for each page, since the cache may be too small.
bool PageCache::isWorthWhole(const Part& part, const Page& page, const Span& wanted) const {
  if (!page.was_whole && part.object.starts_with(own_folder_)) return true;
  if (isLinkThin()) return page.misses >= kMissesWorthASlowPage;
  if (page.misses >= kMissesWorthAPage || !isLittle(wanted, part.page)) return true;
  return !page.was_whole && 2 * busy_ > std::max(visited_, kLeastVisitedPages);
}

void PageCache::fetch(const Part& part, Page& page, Fetch& fetch) {
  const Budget::Lease turn = window_.enter();
  if (!mayAsk(part.object)) return;
  if (isWorthWhole(part, page, fetch.span)) {
    fetch.span = part.page;
    page.misses = 0;
    page.was_whole = true;
  }
  fetch.is_sent = true;
  if (is_cut_off_) rests_until_ = now() + kRestAfterOutage;
  const Instant sent = now();
  fetch.bytes = request(part.object, fetch.span);
  if (!fetch.bytes) return;
  if (std::exchange(is_cut_off_, false)) rests_until_ = now();
  noteAnswer(fetch.span.size(), now() - sent);
  kept_.keep(part.object, fetch.span.from, fetch.bytes);
}

void PageCache::noteAnswer(uint64_t bytes, Duration delay) {
  window_.noteAnswer(delay);
  store_delay_.note(delay);
  if (bytes * kLittleShare < page_bytes_) quickest_small_ = std::min(quickest_small_.value_or(delay), delay);
  if (2 * bytes < page_bytes_) return;
  quickest_large_ = std::min(quickest_large_, delay);
  ++large_answers_;
}

// Then bytes are dear, and not requests.
bool PageCache::isLinkThin() const {
  return large_answers_ >= kLeastLargeAnswers && quickest_small_ && quickest_large_ > 2 * *quickest_small_ + kSlowPage;
}

// It reaches no verdict on an object, and does not wait for one.
std::shared_ptr<const Bytes> PageCache::request(const std::string& object, const Span& span) {
  std::shared_ptr<const Bytes> bytes;
  try {
    race({[&] { bytes = std::make_shared<const Bytes>(store_.getRange(object, span.from, span.size())); },
          [] {
            do {
              sleepFor(kRetryPause);
            } while (!LimitedWait::isUnderWay());
          }});
  } catch (const Error& error) {
    if (error.fault() == Fault::kUnavailable) {
      rests_until_ = now() + kRestAfterOutage;
      is_cut_off_ = true;
      return nullptr;
    }
  }
  if (failed_.size() == kMostFailedObjects) failed_.clear();
  if (!bytes) failed_.insert(object);
  return bytes;
}

}  // namespace sheaf
