#include "backup/seal/lost_nights.h"

#include <fmt/chrono.h>

#include "backup/keep/lost.h"
#include "backup/seal/dating.h"
#include "backup/seal/stored_objects.h"
#include "backup/seal/tally.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

// So a live file's copy goes only if it moves twice more.
constexpr uint32_t kRoundsInLost = 2;
constexpr int64_t kMostSecondsHeld = 30 * (24h / 1s);

// Of tonight's rows. A project that has never been saved counts as the oldest.
struct SavedTimes {
  Time newest;
  Time oldest{INT64_MAX};
  Time oldest_without_errors{INT64_MAX};
};

SavedTimes savedTimes(Planner& run) {
  SavedTimes times;
  TableReader table(run.cache, tableOf(run.stage.tables, kProjectsTable));
  for (Cursor rows = table.scan({}); rows.row(); rows.next(), yieldIfBusy()) {
    const auto row = decode<ProjectRow>(rows.row()->value);
    if (row.gone) continue;
    const Time saved = row.saved.value_or(Time{});
    times.newest = std::max(times.newest, saved);
    times.oldest = std::min(times.oldest, saved);
    if (row.errors == 0) times.oldest_without_errors = std::min(times.oldest_without_errors, saved);
  }
  return times;
}

Bytes nameFor(const SnapshotInfo& snapshot) {
  return fmt::format("{:%F}.{}", fmt::gmtime(snapshot.nightTime().seconds), snapshot.id);
}

}  // namespace

bool mayHaveMissedMoves(Planner& run) {
  SnapshotInfo tonight;
  describeLacks(run, tonight);
  return run.state.base && (tonight.pending + tonight.unproved > 0 || errorsHideNames(run));
}

void planKeepingLost(Planner& run) {
  const BackupParameters& parameters = run.context.parameters;
  const SavedTimes saved = savedTimes(run);
  const Time now = std::max(saved.newest, timeOfContents(parameters, run.state).value_or(parameters.started));
  std::vector<LostNight> nights;
  for (LostNight night : run.handover().lost) {
    const bool has_ended = now.seconds - night.since.seconds < kMostSecondsHeld
                               ? !errorsHideNames(run) && saved.oldest > night.round_began
                               : saved.oldest_without_errors > night.round_began;
    if (has_ended) night = {night.name, night.since, night.rounds + 1, now};
    if (night.rounds < kRoundsInLost) nights.push_back(std::move(night));
  }
  nights.push_back({nameFor(*run.state.base), now, 0, now});
  planLostFiles(run, std::move(nights));
}

// The next night takes this one's word for the packs of `~lost` too, and a file that is met again uses them.
void addKeepingLostTasks(TaskKinds& kinds, BackupContext& context, const Stage& stage, Walk& walk) {
  const bool has_gone = counter(stage.counters, kGoneObjectsCounter) > 0;
  addLostTasks(kinds, walk, [&context, &walk, has_gone](TableReader& objects, ObjectId id, Step& step) {
    if (!has_gone && !baseListsNoObjects(context, walk.state)) return true;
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
