#include "engine/fencer.h"

namespace sheaf {
namespace {

constexpr size_t kFencesAtOnce = 64;

}  // namespace

Fencer::Fencer(RunRecords& records, std::string job, std::function<void(const Outcome&)> settled)
    : records_(records), job_(std::move(job)), settled_(std::move(settled)) {}

void Fencer::start(uint64_t stamp, const std::string& shard) {
  if (fencing_.size() >= kFencesAtOnce || isFencing(shard)) return;
  fencing_.insert(shard);
  fences_.spawn([this, stamp, shard] {
    try {
      settled_(fence(stamp, shard));
      fencing_.erase(shard);
    } catch (const std::exception&) {
      failure_ = std::current_exception();
      failed_.notifyAll();
    }
  });
}

Fencer::Outcome Fencer::fence(uint64_t stamp, const std::string& shard) {
  while (true) {
    const ShardState before = records_.readShard(stamp, shard);
    if (before.done()) return {before};
    ShardRecord record = before.record;
    record.writer = job_;
    record.fenced = true;
    ++record.generation;
    const auto version = prepareSwap(records_.workspace(), records_.shardKey(stamp, shard), before.version, record)();
    if (version) return {before, ShardState{stamp, shard, *version, record}};
  }
}

void Fencer::awaitFailure() {
  failed_.await([this] { return failure_ != nullptr; });
  std::rethrow_exception(failure_);
}

}  // namespace sheaf
