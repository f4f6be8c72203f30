#include "table/reader.h"

#include <algorithm>
#include <ranges>

#include "table/chain_cursor.h"
#include "table/divide.h"
#include "table/read_plan.h"

namespace sheaf {
namespace {

// What the chains of one cursor read ahead: together, and each.
constexpr uint64_t kCursorReadahead = 4 * kMiB;
constexpr uint64_t kLeastReadahead = 32 * kKiB;
constexpr uint64_t kMostReadahead = 2 * kMiB;
constexpr size_t kMostHeavyChains = 4;
// About what a block of a catalog takes.
constexpr uint64_t kStoredBlockBytes = 6 * kKiB;

// A chain in the heap, with enough of its key to settle most comparisons.
struct Contender {
  explicit Contender(ChainCursor* chain)
      : high(keyWord(chain->key(), 0)), low(keyWord(chain->key(), 8)), chain(chain) {}

  bool operator<(const Contender& other) const {
    if (high != other.high) return high < other.high;
    if (low != other.low) return low < other.low;
    return chain->key() < other.chain->key();
  }

  uint64_t high;
  uint64_t low;
  ChainCursor* chain;
};

// A cursor fetches the first segment of every chain at once, but would wait for each further one in turn. Walkers that
// stay in one part of the keys leave chains of many small segments.
std::vector<std::shared_ptr<const Bytes>> holdFurtherSegments(SegmentCache& cache, const std::vector<Chain>& chains,
                                                              const KeyRange& range, const ScanPlan& plan) {
  std::vector<const Segment*> further;
  for (const Chain& chain : chains) {
    for (const ChainLink& link : chain | std::views::drop(1)) {
      if (!link.entry->object.empty() && (!plan.runs.empty() || range.covers(*link.entry)))
        further.push_back(link.entry);
    }
  }
  std::vector<std::shared_ptr<const Bytes>> held(further.size());
  cache.state().loadSideBySide(further.size(), [&](size_t i) {
    const Segment& segment = *further[i];
    const BlockRun run = plan.runs.empty() ? BlockRun{0, {segment.size}} : plan.runs[&segment - plan.first_segment];
    const uint64_t size = storedBytes(std::vector{run});
    if (size == 0) return;
    held[i] = cache.hold(segment.object, cache.state().fetch(segment, run.offset, size, /*is_last=*/true), run.offset);
  });
  return held;
}

}  // namespace

struct Cursor::State {
  // One that is at its end.
  explicit State(SegmentCache::State& cache) : plan{cache} {}
  State(ScanPlan how, const std::vector<Chain>& table, ByteView from, Deletions deletions)
      : plan(std::move(how)), deletions(deletions) {
    const uint64_t share =
        std::min<uint64_t>(kCursorReadahead / (table.size() + 1), 4 * plan.cache.store.requestCostBytes());
    plan.most_readahead = std::clamp(share, kLeastReadahead, kMostReadahead);
    chains.reserve(table.size());
    for (const Chain& chain : table) chains.emplace_back(plan, chain).skipTo(from);
    // A night's tables have many small layers, each of which would wait for the one before.
    const bool whole = plan.fetching == Fetching::kWhole;
    loadTogether([&](const ChainCursor& chain) { return whole || chain.isBeforeSmallSegment(); });
    advance();
  }

  // `winner` holds the row that is being taken.
  void load(ChainCursor& chain, const ChainCursor* winner = nullptr) {
    std::erase(heavy, &chain);
    chain.load();
    if (!chain.isHeavy()) return;
    if (heavy.size() == kMostHeavyChains) {
      const auto oldest = heavy.begin() + (heavy.front() == winner ? 1 : 0);
      (*oldest)->shed();
      heavy.erase(oldest);
    }
    heavy.push_back(&chain);
  }

  // Chains that stand on a guess all have to be read before any row is known, so they wait as one.
  void loadTogether(const auto& also) {
    std::vector<ChainCursor*> waiting;
    for (ChainCursor& chain : chains) {
      if (!chain.ended() && !chain.loaded() && (chain.guessing() || also(chain))) waiting.push_back(&chain);
    }
    if (waiting.size() == 1) load(*waiting[0]);
    if (waiting.size() > 1) plan.cache.loadSideBySide(waiting.size(), [&](size_t i) { load(*waiting[i]); });
    heap.clear();
    for (ChainCursor& chain : chains) {
      if (!chain.ended()) heap.emplace_back(&chain);
    }
    std::sort(heap.begin(), heap.end());
  }

  // The first chain has moved on.
  void reorder() {
    ChainCursor* chain = heap[0].chain;
    const Contender moved = chain->ended() ? heap.back() : Contender(chain);
    if (chain->ended()) heap.pop_back();
    if (heap.empty()) return;
    size_t place = 0;
    for (size_t child = 1; child < heap.size(); child = 2 * place + 1) {
      if (child + 1 < heap.size() && heap[child + 1] < heap[child]) ++child;
      if (!(heap[child] < moved)) break;
      heap[place] = heap[child];
      place = child;
    }
    heap[place] = moved;
  }

  // Moves every chain past the least key, and keeps its winner. The row's block stays, because a chain
  // has each key once and so does not load again here.
  bool takeLeast() {
    const ChainCursor* winner = nullptr;
    while (!heap.empty()) {
      ChainCursor& first = *heap[0].chain;
      if (winner != nullptr ? first.key() != row.key : !plan.to.empty() && first.key() >= plan.to) break;
      if (!first.loaded()) {
        load(first, winner);
      } else {
        if (winner == nullptr || beats(first.row(), row)) row = (winner = &first)->row();
        first.step();
      }
      reorder();
    }
    return winner != nullptr;
  }

  void advance() {
    valid = false;
    bool found = takeLeast();
    while (found && row.deleted && deletions == Deletions::kHide) found = takeLeast();
    valid = found;
  }

  void seek(ByteView key) {
    if (!valid || row.key >= key) return;
    if (reads) reads->reach(key);
    size_t guesses = 0;
    while (!heap.empty() && heap[0].chain->key() < key) {
      ChainCursor& first = *heap[0].chain;
      first.skipTo(key);
      if (!first.ended() && first.guessing()) ++guesses;
      reorder();
    }
    if (guesses > 1) loadTogether([](const ChainCursor&) { return false; });
    advance();
  }

  ScanPlan plan;
  std::unique_ptr<ReadPlan> reads;
  std::unique_ptr<std::vector<Chain>> own_table;  // if no reader has it
  std::vector<std::shared_ptr<const Bytes>> held;
  Deletions deletions = Deletions::kHide;
  std::vector<ChainCursor> chains;
  std::vector<Contender> heap;
  std::vector<ChainCursor*> heavy;
  Row row;
  bool valid = false;
};

Cursor::Cursor(std::unique_ptr<State> state) : state_(std::move(state)) {}
Cursor::Cursor(Cursor&& other) noexcept = default;
Cursor& Cursor::operator=(Cursor&& other) noexcept = default;
Cursor::~Cursor() = default;

const Row* Cursor::row() const { return state_->valid ? &state_->row : nullptr; }
void Cursor::next() { state_->advance(); }
void Cursor::seek(ByteView key) { state_->seek(key); }

Cursor scanBlocks(SegmentCache& cache, const Table& segments, const KeyRange& range, std::vector<BlockRun> runs) {
  SHEAF_ASSERT(runs.empty() || (runs.size() == segments.size() && !hasList(segments)));
  auto chains = std::make_unique<std::vector<Chain>>(splitIntoChains(segments));
  ScanPlan plan{cache.state(), range.to, Fetching::kWhole, 0, std::move(runs), segments.data()};
  auto held = holdFurtherSegments(cache, *chains, range, plan);
  auto cursor = std::make_unique<Cursor::State>(std::move(plan), *chains, range.from, Deletions::kShow);
  cursor->held = std::move(held);
  cursor->own_table = std::move(chains);
  return Cursor(std::move(cursor));
}

struct TableReader::State {
  std::unique_ptr<Cursor::State> scan(const KeyRange& range, Deletions deletions, Fetching fetching) {
    noteRead();
    return std::make_unique<Cursor::State>(ScanPlan{cache, range.to, fetching}, chains, range.from, deletions);
  }

  void noteRead() {
    if (cache.watcher && !std::exchange(was_read, true)) std::ranges::for_each(table, cache.watcher);
  }

  SegmentCache::State& cache;
  Table table;
  std::vector<Chain> chains = splitIntoChains(table);
  Fetching usual = Fetching::kPages;
  uint64_t least_gap = cache.gapBytes();
  bool was_read = false;
};

TableReader::TableReader(SegmentCache& cache, Table table) : state_(new State{cache.state(), std::move(table)}) {}
TableReader::~TableReader() = default;

std::optional<Bytes> TableReader::get(ByteView key) {
  const Cursor cursor = scan({Bytes(key), Bytes(key) + '\0'});
  if (cursor.row() == nullptr) return std::nullopt;
  return Bytes(cursor.row()->value);
}

void TableReader::expectScatteredLookups() { state_->usual = Fetching::kScattered; }

void TableReader::expectJoinsOf(uint64_t keys) {
  if (keys >= storedBytes(state_->table) / kStoredBlockBytes) state_->least_gap = state_->cache.wideGapBytes();
}

Cursor TableReader::scan(const KeyRange& range, Deletions deletions) {
  return Cursor(state_->scan(range, deletions, state_->usual));
}

Cursor TableReader::scanWhole(const KeyRange& range, Deletions deletions) {
  return Cursor(state_->scan(range, deletions, Fetching::kWhole));
}

Cursor TableReader::scanKeys(std::vector<Bytes> keys, Deletions deletions) {
  if (keys.empty()) return Cursor(std::make_unique<Cursor::State>(state_->cache));
  const auto widest = std::ranges::find_if(keys, [&](const Bytes& key) { return keys.back().starts_with(key); });
  const KeyRange range{keys.front(), prefixRange(*widest).to};
  auto reads = std::make_unique<ReadPlan>(state_->cache, state_->table, std::move(keys), state_->least_gap);
  reads->reach(range.from);
  auto cursor = state_->scan(range, deletions, Fetching::kPlanned);
  cursor->reads = std::move(reads);
  return Cursor(std::move(cursor));
}

void TableReader::prefetch(std::vector<Bytes> keys) {
  if (keys.empty()) return;
  std::ranges::sort(keys);
  const Bytes last = keys.back();
  ReadPlan(state_->cache, state_->table, std::move(keys), state_->least_gap).reach(last);
}

std::vector<KeyRange> TableReader::divide(const KeyRange& range, uint64_t rows, size_t most, size_t group_bytes) {
  return divideChains(state_->cache, state_->chains, range, {Division::kRows, rows, most, group_bytes});
}

std::vector<KeyRange> TableReader::divideWork(const KeyRange& range, uint64_t work, size_t most, size_t group_bytes) {
  return divideChains(state_->cache, state_->chains, range, {Division::kWork, work, most, group_bytes});
}

}  // namespace sheaf
