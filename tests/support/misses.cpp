#include "support/misses.h"

#include <algorithm>

#include "backup/run/handover.h"

namespace sheaf {

void unlogged(MemoryFilesystem& filesystem, const std::function<void()>& change) {
  const std::vector<MemoryFilesystem::Log> logs = filesystem.logs;
  change();
  filesystem.logs = logs;
}

void losePower(MemoryFilesystem& filesystem, size_t log, size_t durable) {
  MemoryFilesystem::Log& lost = filesystem.logs.at(log);
  for (const auto& [reader, cleared] : lost.readers) durable = std::max<size_t>(durable, cleared);
  lost.records.resize(durable);
  lost.hashes.resize(durable + 1);
  ++lost.life;
}

SmallSweeps::SmallSweeps(uint64_t variant) {
  if (variant % 4 == 0) return;
  sweepShape() = {.rows_in_piece = 1 + variant % 3, .batch = 1 + variant / 4 % 2, .most_names = variant % 4};
  if (variant % 5 < 3) sweepShape().longest_step = {};
  sweepShape().batches_at_once = variant % 5 < 2 ? 1 : 2;
}

Misses::Misses(MemoryFilesystem& filesystem, uint64_t count) : filesystem_(filesystem) {
  for (const MemoryFilesystem::Log& log : filesystem.logs) log_ends_.push_back(log.records.size());
  for (; count > 0; --count) {
    const auto& [id, object] =
        *std::next(filesystem.objects().begin(), filesystem.random() % filesystem.objects().size());
    const bool is_directory = object.attributes.type == FileType::kDirectory;
    const Place place{id, fmt::format("unlogged{}", filesystem.random())};
    Miss miss{id};
    unlogged(filesystem, [&] {
      if (filesystem.random() % 2 == 0) return filesystem.chgrp(miss.id);
      if (!is_directory) return filesystem.write(miss.id);
      miss = {filesystem.make(place, FileType::kRegular), place};
    });
    miss.after = *filesystem.find(miss.id);
    misses_.push_back(std::move(miss));
  }
}

Misses::~Misses() {
  for (const Miss& miss : misses_) {
    if (saved_.contains(miss.id) && !miss.made) continue;
    if (miss.made && filesystem_.find(miss.made->parent) != nullptr) filesystem_.chgrp(miss.made->parent);
    if (miss.made && filesystem_.at(*miss.made) == miss.id && !miss.is_named) filesystem_.remove(*miss.made);
    if (filesystem_.find(miss.id) != nullptr && !hasRecord(miss.id, /*in_place=*/true)) filesystem_.chgrp(miss.id);
  }
}

bool Misses::hasNames() const {
  return std::ranges::any_of(misses_, [](const Miss& miss) { return miss.made.has_value(); });
}

bool Misses::hasRecord(ObjectId id, bool in_place) const {
  for (size_t log = 0; log < log_ends_.size(); ++log) {
    const std::span records = std::span(filesystem_.logs[log].records).subspan(log_ends_[log]);
    const auto isAbout = [&](const Change& change) {
      if (change.id == id && in_place) return !change.from && !change.to;
      return change.id == id || (change.from && change.from->parent == id) || (change.to && change.to->parent == id);
    };
    if (std::ranges::any_of(records, isAbout)) return true;
  }
  return false;
}

std::string Misses::check(Repository& repository, const RescanSchedule& earlier, const SnapshotInfo& info,
                          const Oracle& oracle) {
  if (info.verdict != Verdict::kComplete) return {};
  const RescanSchedule rescan_schedule = readHandover(repository.load(info)).rescan_schedule;
  const SnapshotRows rows(repository, info);
  std::set<ObjectId> lacking;
  for (Miss& miss : misses_) {
    miss.is_named = miss.made && rows.names.contains(*miss.made);
    const auto record = rows.records.find(miss.id);
    const bool is_saved = record != rows.records.end() && record->second.version >= miss.after.version &&
                          record->second.attributes.gid >= miss.after.attributes.gid;
    (is_saved ? saved_ : lacking).insert(miss.id);
    mended_ += is_saved;
    const ObjectId swept = miss.made ? miss.made->parent : miss.id;
    if (is_saved || hasRecord(miss.id) || !oracle.stayedInside(swept) ||
        rescan_schedule.stretches[rescan_schedule.placeOf(swept)].looked <=
            earlier.stretches[earlier.placeOf(swept)].looked)
      continue;
    return fmt::format("object {} has had its turn in the rolling rescan, and lacks an unlogged change", swept.low);
  }
  for (const ObjectId id : lacking) saved_.erase(id);
  return {};
}

}  // namespace sheaf
