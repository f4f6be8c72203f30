#include "backup/walk/walk.h"

#include <algorithm>

#include "backup/catchup/marks.h"

namespace sheaf {
namespace {

// For the files and chunks that are tasks of their own.
constexpr uint64_t kReadMemory = 32 * kMiB;
constexpr int64_t kClockSlackSeconds = 30;

}  // namespace

Walk::Walk(BackupContext& context, const Stage& stage, const BackupState& state, ObjectSink& sink)
    : source(context.source),
      sealer(context.services.sealer),
      sink(sink),
      state(state),
      filter(context.parameters),
      catalog(context.services.cache, stage.tables, source.info().root.id),
      spare(context.services.cache, tableOf(stage.tables, kReusableTable)),
      damaged(context.services.cache, tableOf(stage.tables, kDamagedTable)),
      relist(context.services.cache, tableOf(stage.tables, kRelistTable)),
      pending(context.services.cache, tableOf(stage.tables, inputOf(kDeferredTable))),
      seen(context.services.cache, tableOf(stage.tables, inputOf(kSeenTable))),
      put_off(context.services.cache, tableOf(stage.tables, inputOf(kNextRoundTable))),
      entered(context.services.cache, tableOf(stage.tables, kEnteredTable)),
      unlisted(context.services.cache, tableOf(stage.tables, kUnlistedTable)),
      contents(sealer, sink),
      requests(source.info().width),
      has_spare_(hasRows(stage.tables, kReusableTable)),
      has_damage_(hasRows(stage.tables, kDamagedTable)),
      arrivals_(context.services.cache, tableOf(stage.tables, kArrivals)),
      known_until_((state.base ? state.base->started : state.walk_began).seconds - kClockSlackSeconds) {}

std::optional<Previous> Walk::previous(ObjectId id) {
  std::optional<ObjectRecord> record = catalog.record(id);
  return record ? asPrevious(id, std::move(*record)) : spareOf(id);
}

void Walk::takeForNew(Node& node, const Attributes& attributes) const {
  node.way = has_spare_ ? Way::kUnknown : Way::kNew;
  node.filled = attributes.mtime.seconds >= known_until_;
}

std::optional<FileType> Walk::surelyKnown(ObjectId id) { return arrivedKnown(arrivals_, id); }

bool Walk::mayBeKnown(ObjectId id, const Attributes& attributes) {
  const bool directory = attributes.type == FileType::kDirectory;
  if (!directory && attributes.size > kChunkBytes) return true;
  // A first run has too many of these, and a small file costs less to read again than to look up.
  if (!directory && !state.base) return false;
  // The records of a late move have not been read yet.
  const bool late = attributes.ctime.seconds >= state.catch_up_began.seconds - kClockSlackSeconds;
  if (late || (!directory && attributes.links > 1)) return true;
  return attributes.ctime.seconds >= known_until_ && arrivedKnown(arrivals_, id).has_value();
}

Previous Walk::asPrevious(ObjectId id, ObjectRecord record, bool is_spare) {
  const bool is_damaged = has_damage_ && damaged.get(idKey(id));
  const bool has_contents = record.data == ObjectRecord::kWhole || record.data == ObjectRecord::kChunked;
  const bool vouches = has_contents && !is_damaged && (record.settled || source.info().trust.exactVersions());
  return {std::move(record), is_spare, is_damaged, vouches, false, id};
}

std::optional<Previous> Walk::spareOf(ObjectId id) {
  std::optional<ObjectRecord> record = has_spare_ ? findRecord(spare, id) : std::nullopt;
  return record ? std::optional(asPrevious(id, std::move(*record), true)) : std::nullopt;
}

void Walk::noteEntryCost(size_t bytes) {
  constexpr size_t kLeast = 256;
  // It rises fast, and falls slowly.
  const size_t usual = entry_bytes;
  entry_bytes = std::max(kLeast, bytes > 8 * usual ? usual + bytes / 16 : usual - usual / 64 + bytes / 64);
}

uint32_t Walk::weighRequests(size_t count) const {
  // Two tasks at least, so that one's requests are in flight while the other lists.
  return std::max<size_t>(1, std::min(count, source.info().width / 2));
}

uint32_t Walk::weighEntries(size_t requests, size_t entries) const {
  const size_t bytes = std::min(entries * entry_bytes, kTaskBytes);
  return std::max<size_t>(weighRequests(requests), source.info().width * bytes / kEntryMemory);
}

uint32_t Walk::weighBytes(uint64_t bytes) const {
  return 1 + (source.info().width - 1) * std::min(bytes, kChunkBytes) / kReadMemory;
}

}  // namespace sheaf
