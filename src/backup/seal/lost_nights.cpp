#include "backup/seal/lost_nights.h"

#include <fmt/chrono.h>

#include "backup/keep/lost.h"
#include "backup/seal/stored_objects.h"
#include "backup/seal/tally.h"

namespace sheaf {
namespace {

Bytes nameFor(const SnapshotInfo& snapshot) {
  return fmt::format("{:%F}.{}", fmt::gmtime(snapshot.nightTime().seconds), snapshot.id);
}

}  // namespace

bool mayHaveMissedMoves(Planner& run) {
  SnapshotInfo tonight;
  describeLacks(run, tonight);
  return !run.context.last(run.state).info.id.empty() &&
         (tonight.pending + tonight.unproved > 0 || errorsHideNames(run));
}

void planKeepingLost(Planner& run) {
  const BackupParameters& parameters = run.context.parameters;
  const Time now = parameters.date.value_or(parameters.started);
  const Snapshot& last = run.context.last(run.state);
  TableReader names(run.cache, tableOf(last.tables, kLostNamesTable));
  std::vector<LostNight> nights = readHandover(last).lost;
  std::erase_if(nights, [&](const LostNight& night) { return !names.get(nameKey(kLostId, night.name)); });
  nights.push_back({nameFor(last.info), now, 0, now});
  planLostFiles(run, std::move(nights));
}

// The next night takes this one's word for the packs of `~lost` too, and a file that is met again uses them.
void addKeepingLostTasks(TaskKinds& kinds, BackupContext& context, const Stage& stage, Walk& walk) {
  const bool has_gone = counter(stage.counters, kGoneObjectsCounter) > 0;
  addLostTasks(kinds, walk, [&context, &walk, has_gone](TableReader& objects, ObjectId id, Step& step) {
    if (walk.state.base && !has_gone && !baseListsNoObjects(context, walk.state)) return true;
    bool is_stored = true;
    forEachContent(objects, prefixRange(idKey(id)), [&](ByteView, const ContentRef& content, bool unfinished) {
      if (unfinished) return true;
      const std::optional<PackHolder> holder = walk.storedContents().holderOf(content);
      if (holder) noteNeeded(step, *holder);
      return is_stored = holder.has_value();
    });
    return is_stored;
  });
}

}  // namespace sheaf
