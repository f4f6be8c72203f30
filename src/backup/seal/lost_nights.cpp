#include "backup/seal/lost_nights.h"

#include <fmt/chrono.h>

#include "backup/keep/lost.h"
#include "backup/seal/stored_objects.h"
#include "backup/seal/tally.h"

namespace sheaf {
namespace {

// A file that exists escapes a rescan only by moving during it.
constexpr size_t kRescansToGiveUp = 3;

Bytes nameFor(const SnapshotInfo& snapshot) {
  return fmt::format("{:%F}.{}", fmt::gmtime(snapshot.nightTime().seconds), snapshot.id);
}

// Whether it has come to the end of the tree, and lacks only a proof.
bool endsClearRescan(const Planner& run) {
  SnapshotInfo tonight;
  describeLacks(run, tonight);
  return run.state.walksAll() && tonight.pending == 0 && !errorsHideNames(run);
}

LostWait waitAfter(const Planner& run, LostWait wait, Time now) {
  // The clock has been set back.
  std::erase_if(wait.rescans, [&](Time began) { return began > now; });
  const WindDownState& wind_down = run.state.wind_down;
  if (endsClearRescan(run)) wait.rescans.push_back(wind_down.goes_on ? wind_down.rescan_progress.date : now);
  if (wait.rescans.size() > kRescansToGiveUp) wait.rescans.erase(wait.rescans.begin());
  return wait;
}

// Time has passed only if tonight and the last night agree, since one clock may be ahead. The user's date is no
// witness, as it may come from the same clock.
void setLimits(const Planner& run, const SnapshotInfo& last, LostPlan& plan) {
  const BackupParameters& parameters = run.context.parameters;
  const std::optional<int64_t> keep = parameters.keep_lost_seconds;
  const Time agreed = std::min({parameters.started, parameters.date.value_or(parameters.started), last.nightTime()});
  const Time waited{agreed.seconds - keep.value_or(kLeastSecondsInLost)};
  const std::vector<Time>& rescans = plan.wait.rescans;
  if (keep && rescans.size() == kRescansToGiveUp && plan.wait.counted_from < waited)
    plan.given_up_before = std::min(waited, std::ranges::min(rescans));
  // While rescans end, however slowly, each file's turn to be given up will come.
  const bool has_prospect =
      keep && !errorsHideNames(run) && (endsClearRescan(run) || (!rescans.empty() && rescans.back() >= waited));
  if (!has_prospect) plan.expire_before = waited;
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
  const Handover handover = readHandover(last);
  const Time missed = startOfWait(parameters, last.info);
  LostPlan plan{handover.lost, waitAfter(run, handover.lost_wait.value_or(LostWait{missed}), now)};
  std::erase_if(plan.nights, [&](const LostNight& night) { return !names.get(nameKey(kLostId, night.name)); });
  plan.nights.push_back({nameFor(last.info), missed, 0, missed});
  setLimits(run, last.info, plan);
  planLostFiles(run, std::move(plan));
}

// The next night takes this one's word for the packs of `~lost` too, and a file that is met again uses them.
void addKeepingLostTasks(TaskKinds& kinds, BackupContext& context, const Stage& stage, Walk& walk) {
  const bool has_gone = counter(stage.counters, kGoneObjectsCounter) > 0;
  addLostTasks(
      kinds, walk, context.parameters, [&context, &walk, has_gone](TableReader& objects, ObjectId id, Step& step) {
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
