#include "restore/history.h"

#include "base/retry.h"
#include "restore/worker.h"

namespace sheaf {
namespace {

constexpr ByteView kUnheld = "its snapshot could not be held";
constexpr ByteView kInDoubt = "its snapshot is in doubt";

void addNote(Target& target, const RestoreParameters& parameters, ByteView note) {
  restoring::insist(parameters, "prepare", [&] { restoring::stagingOf(target, parameters).addNote(note); });
}

}  // namespace

void noteAsUnheld(Target& target, const RestoreParameters& parameters) { addNote(target, parameters, kUnheld); }

void noteWhetherInDoubt(Target& target, const RestoreParameters& parameters, bool is_in_doubt) {
  if (is_in_doubt) return addNote(target, parameters, kInDoubt);
  restoring::insist(parameters, "prepare", [&] {
    restoring::Staging staging = restoring::stagingOf(target, parameters);
    if (staging.hasNote(kInDoubt)) staging.removeNote(kInDoubt);
  });
}

bool isForgotten(Repository& repository, const SnapshotInfo& snapshot) {
  bool is_gone = false;
  tolerate(Fault::kDamaged,
           [&] { is_gone = !tolerate(Fault::kNotFound, [&] { repository.findSnapshot(snapshot.id); }); });
  return is_gone;
}

EarlierRun findEarlierRun(Workspace& scratch, const std::string& name) {
  // Opening a run tells what is wrong with one that has lost a part.
  const auto unless_lost = [](const std::function<void()>& read) {
    tolerate(Fault::kDamaged, [&] { tolerate(Fault::kNotFound, read); });
  };
  const auto parameters_of = [&](const Run& run) { return decode<RestoreParameters>(loadParameters(scratch, run)); };
  EarlierRun earlier;
  const std::optional<Run> run = findRun(scratch, name);
  if (run && run->state == Run::kAborted) earlier.state = EarlierRun::kAborted;
  if (run && run->live()) earlier.state = EarlierRun::kOpen;
  if (run && run->live() && run->legible()) {
    unless_lost([&] {
      earlier.parameters = parameters_of(*run);
      earlier.stage = loadStage(scratch, *run);
    });
  }
  for (const Run& other : listRuns(scratch)) {
    if (other.kind != kRestoreKind || other.name == name || !other.live() || !other.legible()) continue;
    unless_lost([&] { earlier.others.push_back(OpenRestore::of(parameters_of(other))); });
  }
  return earlier;
}

RestoreHistory gatherHistory(Repository& repository, EarlierRun run, Target* target, const RestoreParameters& asked) {
  RestoreHistory history{
      .run = std::move(run), .held = restoresWithHolds(repository), .snapshots = {{asked.snapshot.id, asked.snapshot}}};
  const std::optional<RestoreParameters>& open = history.run.parameters;
  const auto find_snapshot = [&](const std::string& id) {
    if (id.empty() || history.snapshots.contains(id)) return;
    tolerate(Fault::kNotFound, [&] { history.snapshots.emplace(id, repository.findSnapshot(id)); });
  };
  history.work_is_gone = open && isForgotten(repository, open->snapshot);
  if (open && !history.work_is_gone) {
    tolerate(Fault::kDamaged, [&] { find_snapshot(open->snapshot.id); });
    history.snapshots.emplace(open->snapshot.id, open->snapshot);
  }
  for (const OpenRestore& held : history.held) {
    if (held.name == asked.staging.restore) find_snapshot(held.snapshot);
  }
  if (target == nullptr) return history;
  history.work_is_gone |= open && history.run.stage && hasLostItsWork(*open, *history.run.stage, *target);
  history.record = recordInTarget(*target, asked);
  restoring::insist(asked, "examine", [&] {
    history.has_lasting_root = restoring::openObject(*target, target->root(), FileType::kDirectory)->hasLastingId();
    const Time since = history.record.value_or(restoring::RestoreRecord()).since.value_or(wallClock());
    history.record_is_old = since.seconds + kSmallRestoreLasts / 1s < wallClock().seconds &&
                            !restoring::stagingOf(*target, asked).hasNote(kUnheld);
    history.was_in_doubt = history.record && restoring::stagingOf(*target, asked).hasNote(kInDoubt);
  });
  if (history.record) find_snapshot(history.record->snapshot);
  if (!asked.wishes.order.empty()) history.series = seriesOf(repository, asked);
  if (!history.series.empty() && !hasEnded(history.series.back())) {
    find_snapshot(history.series.back().front().snapshot);
    history.holds_handed_over = holdsAnyOf(*target, asked, history.series.back());
  }
  return history;
}

}  // namespace sheaf
