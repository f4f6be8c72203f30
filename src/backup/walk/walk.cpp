#include "backup/walk/walk.h"

#include <algorithm>

namespace sheaf {
namespace {

// For the files and chunks that are tasks of their own.
constexpr uint64_t kReadMemory = 32 * kMiB;
constexpr int64_t kClockSlackSeconds = 30;

}  // namespace

Walk::Walk(BackupContext& context, const Stage& stage, const BackupState& state, ObjectSink& sink)
    : source(context.source),
      sealer(context.services.sealer),
      cache(context.services.cache),
      sink(sink),
      state(state),
      tables(stage.tables),
      relists(!state.logged && !source.info().trust.frozen()),
      filter(context.parameters),
      catalog(cache, tables, source.info().root.id),
      contents(sealer, sink),
      requests(source.info().width),
      context_(context),
      known_until_((state.base ? state.base->started : state.walk_began).seconds - kClockSlackSeconds) {}

TableReader& Walk::table(TableId id) {
  const auto found = readers_.find(id);
  return found != readers_.end() ? found->second : readers_.try_emplace(id, cache, tableOf(tables, id)).first->second;
}

CatalogView& Walk::base() {
  const Snapshot& snapshot = context_.base(state);
  return base_ ? *base_ : base_.emplace(cache, snapshot.tables, snapshot.root);
}

std::optional<Previous> Walk::previous(ObjectId id) {
  std::optional<ObjectRecord> record = catalog.record(id);
  return record ? asPrevious(id, std::move(*record)) : detachedRecord(id);
}

void Walk::takeForNew(Node& node, const Attributes& attributes) const {
  node.policy = has_reusable_ ? kAddUnknown : kAddNew;
  node.filled = attributes.mtime.seconds >= known_until_;
}

std::optional<FileType> Walk::surelyKnown(ObjectId id) { return arrivedKnown(table(kArrivals), id); }

bool Walk::mayBeKnown(ObjectId id, const Attributes& attributes) {
  const bool directory = attributes.type == FileType::kDirectory;
  if (!directory && attributes.size > kChunkBytes) return true;
  // A first run has too many of these, and a small file costs less to read again than to look up.
  if (!directory && !state.base) return false;
  // The records of a late move have not been read yet.
  const bool late = attributes.ctime.seconds >= state.catch_up_began.seconds - kClockSlackSeconds;
  if (late || (!directory && attributes.links > 1)) return true;
  return attributes.ctime.seconds >= known_until_ && arrivedKnown(table(kArrivals), id).has_value();
}

Previous Walk::asPrevious(ObjectId id, ObjectRecord record) {
  const bool damaged = has_damage_ && table(kDamagedTable).get(idKey(id));
  const bool has_contents = record.data == ObjectRecord::kWhole || record.data == ObjectRecord::kChunked;
  const bool valid = has_contents && !damaged && (record.settled || source.info().trust.exactVersions());
  return {.record = std::move(record),
          .id = id,
          .damaged = damaged,
          .contents_valid = valid,
          .attributes_valid = !state.has_more_rights};
}

std::optional<Previous> Walk::detachedRecord(ObjectId id) {
  std::optional<ObjectRecord> record = has_reusable_ ? findRecord(table(kReusableTable), id) : std::nullopt;
  if (!record) return std::nullopt;
  Previous previous = asPrevious(id, std::move(*record));
  previous.detached = true;
  return previous;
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
