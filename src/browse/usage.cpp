#include "browse/usage.h"

#include <mutex>

#include "base/error.h"

namespace sheaf {
namespace {

constexpr size_t kMostLines = 2'000'000;
constexpr size_t kLinesPerThread = 50'000;

struct SharedTotals {
  std::mutex mutex;
  UsageTotals totals;
};

ByteView parentOf(ByteView path) { return path.substr(0, path.rfind('/') == ByteView::npos ? 0 : path.rfind('/')); }

class Adder final : public EntryVisitor {
 public:
  Adder(const UsageQuery& query, SharedTotals& shared)
      : top_(query.path), names_(splitPath(top_).size() + query.depth), owner_(query.owner), shared_(shared) {}

  void visit(ByteView directory, const SnapshotEntry& entry, bool first) override {
    const Attributes& attributes = entry.record.attributes;
    const uint32_t owner = owner_ != nullptr ? attributes.*owner_ : 0;
    const ByteView line = pathWithin(directory, top_) ? cut(directory) : ByteView(top_);
    if (last_ == totals_.end() || last_->first.first != line || last_->first.second != owner) {
      if (totals_.size() >= kLinesPerThread) finish();
      last_ = totals_.try_emplace({Bytes(line), owner}).first;
    }
    if (!entry.isDirectory()) return last_->second.add({first ? attributes.size : 0, 1, 0});
    ++last_->second.directories;
    const Bytes own = joinPath(directory, entry.place.name);
    if (owner_ == nullptr && cut(own) == own) totals_.try_emplace({own, 0});
  }

  void finish() override {
    const std::scoped_lock lock(shared_.mutex);
    for (const auto& [key, usage] : totals_) {
      for (ByteView path = key.first;; path = parentOf(path)) {
        shared_.totals[{Bytes(path), key.second}].add(usage);
        if (path == top_) break;
      }
    }
    totals_.clear();
    last_ = totals_.end();
    if (shared_.totals.size() > kMostLines) {
      fail(Fault::kUsage, "that would be over {} lines: lower --depth, or give a PATH", kMostLines);
    }
  }

 private:
  // The ancestor that has a line.
  ByteView cut(ByteView path) const {
    if (names_ == 0) return {};
    size_t end = 0;
    for (size_t i = 0; i < names_ && end != ByteView::npos; ++i) end = path.find('/', end + 1);
    return path.substr(0, end);
  }

  Bytes top_;
  size_t names_;
  uint32_t Attributes::* owner_;
  SharedTotals& shared_;
  UsageTotals totals_;
  UsageTotals::iterator last_ = totals_.end();
};

}  // namespace

UsageTotals sumUsage(const Origin& origin, SnapshotReader& snapshot, const UsageQuery& query) {
  SharedTotals shared;
  if (query.owner == nullptr) shared.totals[{query.path, 0}];
  scanEntries(origin, snapshot, query.path, [&] { return std::make_unique<Adder>(query, shared); });
  return std::move(shared.totals);
}

}  // namespace sheaf
