#include "support/memory_lustre.h"

#include <algorithm>

#include "base/fiber.h"
#include "source/changes/lustre.h"

namespace sheaf {
namespace {

constexpr size_t kRecordsPerRead = 16;

template <typename T>
void append(Bytes& out, T value) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

void appendFid(Bytes& out, ObjectId id) {
  append<uint64_t>(out, id.high);
  append<uint32_t>(out, id.low >> 32);
  append<uint32_t>(out, id.low);
}

struct Record {
  uint32_t type = 0;
  ObjectId target;
  Place place;
  ObjectId source;
  Place source_place;
};

// With every part that a client of 2.17 adds.
Bytes encodeRecord(const Record& record, uint64_t index, uint64_t nanoseconds) {
  const Bytes names = record.source ? record.place.name + '\0' + record.source_place.name : record.place.name;
  Bytes out;
  append<uint16_t>(out, names.size());
  append<uint16_t>(out, 0xf002);
  append<uint32_t>(out, record.type);
  append<uint64_t>(out, index);
  append<uint64_t>(out, 0);
  append<uint64_t>(out, wallClock().seconds << 30 | nanoseconds % 1'000'000'000);
  for (const ObjectId id : {record.target, record.place.parent, record.source, record.source_place.parent}) {
    appendFid(out, id);
  }
  out.append(32, 'j');
  append<uint64_t>(out, 15);
  return out.append(16 + 24 + 4 + 256, 'x') + names;
}

Record recordOf(const std::vector<Change>& changes) {
  const Change& first = changes.front();
  const Change& last = changes.back();
  if (first.kind == Change::kMigrated) return {20, last.id, *first.from, first.id, *last.to};
  if (last.from && last.to) return {8, changes.size() > 1 ? first.id : ObjectId{}, *last.to, last.id, *last.from};
  if (last.to) return {last.kind == Change::kBorn ? 1U : 3U, last.id, *last.to};
  if (last.from) return {6, last.id, *last.from};
  return {last.kind == Change::kClosedAfterWriting ? 11U : 14U, last.id};
}

}  // namespace

class MemoryLustre::Stream : public posix::LustreDevices::Stream {
 public:
  Stream(MemoryLustre& lustre, const Log& log, uint64_t index)
      : lustre_(lustre), log_(log), slot_(index - (index > 0)) {}

  Bytes read(size_t room) override {
    lustre_.filesystem_.before_call("records");
    lustre_.passTime();
    Bytes out;
    slot_ = std::max(slot_, log_.cleared);
    for (size_t count = 0; !ended_ && slot_ < log_.records.size() && count < kRecordsPerRead; ++slot_) {
      if (out.size() + log_.records[slot_].size() > room) break;
      out += log_.records[slot_];
      ++(log_.records[slot_].empty() ? lustre_.holes_seen : count);
      lustre_.records_read += !log_.records[slot_].empty();
    }
    ended_ = slot_ >= log_.records.size() || ended_;
    return out;
  }

 private:
  MemoryLustre& lustre_;
  const Log& log_;
  uint64_t slot_;
  bool ended_ = false;
};

class MemoryLustre::Devices : public posix::LustreDevices {
 public:
  explicit Devices(MemoryLustre& lustre) : lustre_(lustre) {}

  std::vector<Bytes> targets() override {
    std::vector<Bytes> names(lustre_.logs_.size());
    for (size_t log = 0; log < names.size(); ++log) names[log] = fmt::format("fs-MDT000{}", log);
    return names;
  }

  std::unique_ptr<Stream> open(const Bytes& target, uint64_t index) override {
    lustre_.filesystem_.before_call("end");
    ++lustre_.seeks;
    return std::make_unique<MemoryLustre::Stream>(lustre_, logOf(target), index);
  }

  bool clear(const Bytes& target, const std::string& user, uint64_t index) override {
    SHEAF_ASSERT(index > 0);
    lustre_.filesystem_.before_call("clear");
    Log& log = logOf(target);
    if (index > log.records.size()) return true;
    if (!log.registered || user != kUser) return false;
    if (index < log.own_index) return !lustre_.is_2_18;
    log.own_index = index;
    log.cleared = std::max(log.cleared, std::min(index, log.other_index.value_or(index)));
    return true;
  }

  uint64_t instance(const Bytes& target) override { return logOf(target).instance; }

 private:
  Log& logOf(const Bytes& target) { return lustre_.logs_.at(target.back() - '0'); }

  MemoryLustre& lustre_;
};

MemoryLustre::MemoryLustre(MemoryFilesystem& filesystem) : filesystem_(filesystem), logs_(filesystem.logs.size()) {
  filesystem.log_elsewhere = [this](const std::vector<Change>& changes) { add(changes); };
  filesystem.open_other_log = [this] {
    return posix::makeLustreLog(std::make_unique<Devices>(*this), nullptr, most_unread);
  };
}

void MemoryLustre::mark() {
  while (!holes_.empty()) passTime();
  for (Log& log : logs_) log.records.push_back(encodeRecord({}, log.records.size() + 1, filesystem_.random()));
}

void MemoryLustre::stallRecord(size_t log, Duration time) {
  stalled_.emplace_back(Hole{log, logs_[log].records.size()}, now() + time);
  logs_[log].records.emplace_back();
}

void MemoryLustre::deregister(size_t log) {
  logs_[log].registered = false;
  logs_[log].cleared = logs_[log].other_index.value_or(logs_[log].records.size());
}

void MemoryLustre::addLaggingReader() {
  for (Log& log : logs_) {
    log.other_index = log.cleared;
    log.own_index = log.records.size();
  }
}

void MemoryLustre::rollBack(size_t log, size_t records) {
  logs_[log].records.resize(logs_[log].records.size() - records);
  logs_[log].cleared = std::min<uint64_t>(logs_[log].cleared, logs_[log].records.size());
  logs_[log].own_index = std::min<uint64_t>(logs_[log].own_index, logs_[log].records.size());
}

void MemoryLustre::unlogged(const std::function<void()>& change) {
  const auto logging = std::exchange(filesystem_.log_elsewhere, [](const std::vector<Change>&) {});
  change();
  filesystem_.log_elsewhere = logging;
}

size_t MemoryLustre::heldRecords() const {
  size_t held = 0;
  for (const Log& log : logs_) held += log.records.size() - log.cleared;
  return held;
}

bool MemoryLustre::chance(double share) { return std::bernoulli_distribution(share)(filesystem_.random); }

void MemoryLustre::add(const std::vector<Change>& changes) {
  if (changes.front().kind == Change::kOpenedForWriting) return;
  const Record record = recordOf(changes);
  const std::set<uint64_t> locks{record.target.low, record.place.parent.low, record.source.low,
                                 record.source_place.parent.low};
  const auto free = std::ranges::find_if(holes_, [&](const Hole& hole) {
    return std::ranges::none_of(locks, [&](uint64_t lock) { return lock != 0 && hole.locked.contains(lock); });
  });
  Hole at;
  if (free != holes_.end() && chance(0.6)) {
    at = *free;
    holes_.erase(free);
  } else {
    at.log = filesystem_.random() % logs_.size();
    std::vector<Bytes>& records = logs_[at.log].records;
    if (!logs_[at.log].registered && !logs_[at.log].other_index) return;
    if (chance(hole_share)) {
      holes_.push_back({at.log, records.size()});
      records.emplace_back();
    }
    at.slot = records.size();
    records.emplace_back();
  }
  for (Hole& hole : holes_) hole.locked.insert(locks.begin(), locks.end());
  if (chance(loss_share)) {
    ++losses;
  } else {
    logs_[at.log].records[at.slot] = encodeRecord(record, at.slot + 1, filesystem_.random());
  }
}

void MemoryLustre::passTime() {
  for (const auto& [hole, until] : stalled_) {
    if (now() >= until) logs_[hole.log].records[hole.slot] = encodeRecord({}, hole.slot + 1, 0);
  }
  std::erase_if(holes_, [&](Hole& hole) {
    // A reader's patience lasts for ten looks.
    if (++hole.looks < 8 && !chance(0.3)) return false;
    logs_[hole.log].records[hole.slot] = encodeRecord({}, hole.slot + 1, 0);
    return true;
  });
}

}  // namespace sheaf
