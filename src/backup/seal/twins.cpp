#include "backup/seal/twins.h"

#include "repository/segments.h"
#include "table/lists.h"

namespace sheaf {
namespace {

// Up to both, the lead is quicker than a stage. The first is in lengths of a list.
constexpr size_t kListShareOfLead = 8;
constexpr uint64_t kMostBytesOfLead = 32 * kMiB;
constexpr size_t kTwinsInTask = 16;
constexpr uint64_t kBytesInTask = 8 * kMiB;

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

void writeTwins(BackupContext& context, const Table& entries, Step& step) {
  Store& store = context.repository.store();
  parallelFor(entries.size(), kTwinsInTask, [&](size_t i) {
    if (!writeTwin(store, entries[i]) || !entries[i].isList()) return;
    const Table own = writtenBy(readList(store, context.repository.sealer(), entries[i]), context.services.run);
    for (Task& task : tasksFor(own, context.source.info().width)) step.spawn(std::move(task));
  });
}

}  // namespace

void planTwins(Planner& run) {
  Table own;
  for (const TableId id :
       {kNamesTable, kObjectsTable, kNotesTable, kLostOriginalsTable, kLostNamesTable, kLostObjectsTable})
    append(own, writtenBy(tableOf(run.stage.tables, id), run.context.services.run));
  if (segmentCount(own) * kListShareOfLead > tableShape().list_length || storedBytes(own) > kMostBytesOfLead)
    run.stage.tasks = tasksFor(own, run.width);
}

void addTwinTasks(TaskKinds& kinds, BackupContext& context) { kinds.add(BackupTask::kWriteTwins, context, writeTwins); }

}  // namespace sheaf
