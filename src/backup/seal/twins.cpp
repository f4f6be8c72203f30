#include "backup/seal/twins.h"

#include "repository/twins.h"
#include "table/lists.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

// Up to both, the lead is quicker than a stage. The first is in lengths of a list.
constexpr size_t kListShareOfLead = 8;
constexpr uint64_t kMostBytesOfLead = 32 * kMiB;
constexpr size_t kTwinsInTask = 16;
constexpr uint64_t kBytesInTask = 8 * kMiB;
// What one task of the audit takes: in requests' worth, and at most. Only one file's chunks can be more.
constexpr uint64_t kAuditedRequests = 4;
constexpr uint64_t kMostHeldBytes = 24 * kMiB;

// A list is a task of its own.
std::vector<Task> tasksFor(const Table& entries, size_t width) {
  std::vector<Task> tasks;
  Table batch;
  const auto finish = [&] {
    if (!batch.empty()) tasks.push_back(makeTask(BackupTask::kWriteTwins, std::exchange(batch, {}), shareOf(width, 4)));
  };
  for (const Segment& entry : entries) {
    if (entry.isList() || batch.size() == kTwinsInTask || storedBytes(batch) + entry.size > kBytesInTask) finish();
    batch.push_back(entry);
    if (entry.isList()) finish();
  }
  finish();
  return tasks;
}

// False if the object is not whole, or its twin cannot be written.
bool tolerateBadObject(const std::function<void()>& call) {
  try {
    call();
    return true;
  } catch (const Error& error) {
    const Fault fault = error.fault();
    if (fault != Fault::kNotFound && fault != Fault::kDamaged && fault != Fault::kUnreadable) throw;
    return false;
  }
}

void writeTwins(BackupContext& context, const Table& entries, Step& step) {
  Store& store = context.repository.store();
  parallelFor(entries.size(), kTwinsInTask, [&](size_t i) {
    const std::string& key = entries[i].object;
    const auto copy = [&] { store.put(twinKey(key), fetchSound(context.services.cache, entries[i])); };
    if (!tolerateBadObject(copy) || !entries[i].isList()) return;
    const Table own = writtenBy(readList(store, context.repository.sealer(), entries[i]), context.services.run);
    for (Task& task : tasksFor(own, context.source.info().width)) step.spawn(std::move(task));
  });
}

// Each begins where an entry does, or with the object that its first row belongs to. The lowest keys come last.
std::vector<Task> cutAtEntries(const Store& store, const AuditedSegments& whole, Table entries, uint32_t weight) {
  const uint64_t least = std::min<uint64_t>(kAuditedRequests * store.requestCostBytes(), tableShape().segment_bytes);
  std::ranges::sort(entries, std::greater(), &Segment::first_key);
  std::vector<Task> tasks;
  AuditedSegments rest = whole;
  uint64_t taken = 0;
  uint64_t left = storedBytes(entries);
  for (const Segment& entry : entries) {
    taken += entry.size;
    left -= entry.size;
    const Bytes cut = entry.first_key.substr(0, whole.table == kObjectsTable ? kIdBytes : Bytes::npos);
    if (taken < least || left < least || cut <= rest.range.from || cut == rest.range.to) continue;
    tasks.push_back(makeTask(BackupTask::kAuditSegments,
                             AuditedSegments{whole.table, {cut, std::exchange(rest.range.to, cut)}}, weight));
    taken = 0;
  }
  tasks.push_back(makeTask(BackupTask::kAuditSegments, rest, weight));
  return tasks;
}

// The segments and the lists whose first keys lie in the range.
std::pair<Table, Table> beginningIn(SegmentCache& cache, const Table& table, const KeyRange& range) {
  Table segments;
  Table lists;
  const auto begins = [&](const Segment& entry) { return range.contains(entry.first_key); };
  for (const Segment& entry : table) {
    if (begins(entry)) (entry.isList() ? lists : segments).push_back(entry);
    if (entry.isList() && range.overlaps(entry))
      std::ranges::copy_if(cache.state().list(entry)->segments, std::back_inserter(segments), begins);
  }
  return {std::move(segments), std::move(lists)};
}

}  // namespace

void planAuditBySegments(Planner& run, uint32_t weight) {
  for (const TableId id : {kNamesTable, kObjectsTable}) {
    if (run.has(id)) {
      std::ranges::move(cutAtEntries(run.context.repository.store(), {id}, run.stage.tables[id], weight),
                        std::back_inserter(run.stage.tasks));
    }
  }
}

void auditBySegments(BackupContext& context, const BackupState& state, const Tables& tables, const Task& task,
                     Step& step, const std::function<void(const AuditedSegments&)>& audit) {
  Store& store = context.repository.store();
  SegmentCache& cache = context.services.cache;
  const auto part = decode<AuditedSegments>(task.state);
  auto [objects, lists] = beginningIn(cache, tables.at(part.table), part.range);
  if (std::vector<Task> parts = cutAtEntries(store, part, objects, task.weight); parts.size() > 1) {
    for (Task& each : parts) step.spawn(std::move(each));
    return;
  }
  Budget::Lease turn = cache.state().arriving.take(storedBytes(objects));
  append(objects, lists);
  objects = writtenBy(objects, context.services.run);
  std::vector<std::shared_ptr<const Bytes>> held(objects.size());
  uint64_t bytes = 0;
  parallelFor(objects.size(), kTwinsInTask, [&](size_t i) {
    const std::string& key = objects[i].object;
    const uint64_t size = objects[i].objectSize();
    bytes += size;
    if (bytes > kMostHeldBytes) return;
    tolerateBadObject([&] {
      if (state.audits == 1 || !isWhole(store, twinKey(key), size))
        held[i] = cache.hold(key, fetchSound(cache, objects[i]));
    });
  });
  turn.release();
  audit(part);
  parallelFor(objects.size(), kTwinsInTask, [&](size_t i) {
    if (held[i]) tolerateBadObject([&] { store.put(twinKey(objects[i].object), *held[i]); });
  });
}

void planTwins(Planner& run) {
  Table own;
  for (const TableId id :
       {kNamesTable, kObjectsTable, kNotesTable, kLostOriginalsTable, kLostNamesTable, kLostObjectsTable}) {
    const bool has_twins = auditWritesTwins(run.state) && (id == kNamesTable || id == kObjectsTable);
    if (!has_twins) append(own, writtenBy(tableOf(run.stage.tables, id), run.context.services.run));
  }
  if (segmentCount(own) * kListShareOfLead > tableShape().list_length || storedBytes(own) > kMostBytesOfLead)
    run.stage.tasks = tasksFor(own, run.width);
}

void addTwinTasks(TaskKinds& kinds, BackupContext& context) { kinds.add(BackupTask::kWriteTwins, context, writeTwins); }

}  // namespace sheaf
