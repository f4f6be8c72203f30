#include "simfs/server/change_log.h"

#include <algorithm>

namespace sheaf::simfs {
namespace {

constexpr uint64_t kPageRecords = 4096;
constexpr size_t kMaxReaders = 1024;

}  // namespace

bool ChangeLog::add(Stamp stamp, const Record& record) {
  if (record.kind == Record::kOpen) ++writers_[record.id];
  if (const auto open = writers_.find(record.id); record.kind == Record::kClose && open != writers_.end()) {
    if (--open->second == 0) writers_.erase(open);
  }
  const bool is_logged = !readers_.empty() && !muted_;
  if (is_logged) append(stamp, record);
  return is_logged || record.kind == Record::kOpen || record.kind == Record::kClose;
}

void ChangeLog::append(Stamp stamp, const Record& record) {
  if (end_ / kChunkRecords == first_chunk_ + chunks_.size()) {
    if (!chunks_.empty()) chunks_.back().records.shrink_to_fit();
    chunks_.emplace_back();
  }
  Chunk& chunk = chunks_.back();
  chunk.starts.push_back(chunk.records.size());
  chunk.stamps.push_back(stamp);
  Encoder(chunk.records).put(record);
  ++end_;
  trim();
}

Errno ChangeLog::serve(const LogRequest& request, Bytes& out) {
  if (!enabled_) return ENOTSUP;
  const auto reader = readers_.find(request.reader);
  if (request.verb == LogRequest::kRegister) {
    if (reader == readers_.end() && readers_.size() >= kMaxReaders) return EUSERS;
    // Nothing was logged without readers. As on Lustre, a mark that nobody can read makes that a gap.
    if (readers_.empty()) append(0, {});
    readers_.emplace(request.reader, end_);
  } else if (request.verb == LogRequest::kLoseTail) {
    loseTail(request.to);
  } else if (request.verb == LogRequest::kDropReaders) {
    readers_.clear();
  } else if (reader == readers_.end()) {
    return ENOENT;
  } else if (request.verb == LogRequest::kDeregister) {
    readers_.erase(reader);
  } else if (request.verb == LogRequest::kLogOpenFiles) {
    for (const auto& [id, handles] : writers_) append(id, {.kind = Record::kStillOpen, .id = id, .handles = handles});
  } else if (const uint64_t index = request.index.value_or(end_); request.verb == LogRequest::kClear && index <= end_) {
    reader->second = std::max(reader->second, index);
  } else if (index < reader->second || index > end_) {
    return ERANGE;
  } else if (request.verb == LogRequest::kPoint) {
    Encoder(out).put(LogPoint{index, index == 0 ? 0 : chunkOf(index - 1).stamps[(index - 1) % kChunkRecords]});
  } else {
    if (index == end_ && request.to > index) return ERANGE;
    read(index, std::min({request.to, end_, index + kPageRecords}), out);
  }
  trim();
  return 0;
}

void ChangeLog::read(uint64_t from, uint64_t to, Bytes& out) const {
  while (from < to) {
    const Chunk& chunk = chunkOf(from);
    const size_t first = from % kChunkRecords;
    const size_t last = std::min<uint64_t>(chunk.starts.size(), first + (to - from));
    const size_t end = last < chunk.starts.size() ? chunk.starts[last] : chunk.records.size();
    out.append(chunk.records, chunk.starts[first], end - chunk.starts[first]);
    from += last - first;
  }
}

// What any reader has cleared stays, as on a real server that commits before it lets a reader clear. The changes
// stay too, as when the write of a record fails on Lustre. That leaves a hole among its indexes, and here a mark.
void ChangeLog::loseTail(uint64_t records) {
  uint64_t floor = oldestNeeded();
  for (const auto& [name, cleared] : readers_) floor = std::max(floor, cleared);
  const uint64_t before = end_;
  for (; records > 0 && end_ > floor; --records, --end_) {
    Chunk& chunk = chunks_.back();
    chunk.records.resize(chunk.starts.back());
    chunk.starts.pop_back();
    chunk.stamps.pop_back();
    if (chunk.starts.empty()) chunks_.pop_back();
  }
  if (end_ < before) append(before, {Record::kLost});
}

void ChangeLog::adopt(const Settings& settings) {
  enabled_ = settings.hasLog();
  muted_ = settings.change_log == LogMode::kMute;
  limit_ = settings.log_limit;
  if (!enabled_) readers_.clear();
  trim();
}

uint64_t ChangeLog::oldestNeeded() const {
  uint64_t oldest = end_;
  for (const auto& [name, cleared] : readers_) oldest = std::min(oldest, cleared);
  return oldest;
}

void ChangeLog::trim() {
  std::erase_if(readers_, [this](const auto& reader) { return end_ - reader.second > limit_; });
  // The record before the oldest that is needed still gives a point its hash.
  for (const uint64_t oldest = oldestNeeded(); (first_chunk_ + 1) * kChunkRecords < oldest; ++first_chunk_) {
    chunks_.pop_front();
  }
}

void ChangeLog::addStats(Stats& stats) const {
  stats.log_records = end_;
  stats.log_held = end_ - oldestNeeded();
  stats.log_readers = readers_.size();
}

}  // namespace sheaf::simfs
