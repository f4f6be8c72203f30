#include "runner/restore_run.h"

#include "base/process.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "engine/local_caps.h"
#include "repository/holds.h"
#include "restore/approach.h"
#include "restore/entering.h"
#include "restore/pauses.h"
#include "restore/resumption.h"
#include "restore/worker.h"
#include "runner/restore_beginning.h"
#include "runner/restore_scratch.h"
#include "runner/scratch_run.h"

namespace sheaf {
namespace {

constexpr int kMostAttempts = 3;
constexpr Duration kPatienceWithTwin = 30s;
constexpr Duration kPatienceAfterStop = 5s;

void askToResume(const std::string& cause) { warnUser(cause + "; the same command resumes the restore"); }

// Only their removal keeps a walker that comes late from changing the target.
void requireStagingAreas(const RestoreParameters& parameters) {
  if (!parameters.staging.attempt.empty()) return;
  fail(Fault::kUsage,
       "you cannot write to {0}, where a restore with checkpoints keeps its temporary files. Make a directory that you "
       "can write to the target, with SNAPSHOT:PATH, as in `sheaf restore {1}:PATH {0}/PATH`",
       parameters.target.location, parameters.snapshot.id);
}

// Also a small restore, and one whose target has failed as a whole, can be resumed.
RunReport drive(ScratchRun& scratch, Target& target, const std::function<void()>& beside) {
  RunReport report;
  try {
    const auto work = [&] { report = scratch.drive(); };
    beside ? race({work, beside}) : work();
  } catch (const Error& error) {
    report = {.failure = error.what(), .exit = isResumable(error.fault()) ? Exit::kIncomplete : Exit::kFailed};
  }
  if (report.exit != Exit::kFailed) return report;
  try {
    target.sync();
  } catch (const Error&) {
    report.exit = Exit::kIncomplete;
  }
  return report;
}

class RestoreRun {
 public:
  RestoreRun(Caller& caller, const RestoreRequest& request, bool dry_run)
      : caller_(caller), request_(request), earlier_(lookIntoScratch(caller, request.runner, name(), dry_run)) {
    parameters_.host = hostName();
    try {
      locate();
    } catch (const Error& error) {
      if (error.fault() != Fault::kNotFound) throw;
      lack_of_paths_ = error;
    }
  }

  void plan(const std::function<void(const RestoreParameters&)>& begin,
            const std::function<void(const PlannedAction&)>& visit) {
    takeUp();
    begin(parameters_);
    std::vector<Bytes> paths;
    if (parameters_.selective) request_.for_each_path([&](ByteView path) { paths.emplace_back(path); });
    const std::shared_ptr<SnapshotReader> snapshot = request_.open_snapshot(parameters_.snapshot);
    const auto preview = [&] {
      previewRestore(repository_, *snapshot, parameters_, target_.get(), std::move(paths), visit);
    };
    target_ ? race({[&] { holdToLimits(target_->throttle(), request_.limits.over({})); }, preview}) : preview();
  }

  // Nothing if it has no verdict to give, as when the same small restore has been begun by another command.
  std::optional<RestoreOutcome> attempt(const RestoreDisplay& display) {
    takeUp();
    if (!target_) {
      target_ = makeTarget(repository_, parameters_);
      followHistory();
    }
    const bool may_have_hold = parameters_.record.since || !parameters_.record.holder.empty();
    nameHolder();
    if (!doubt_.empty() || earlier_.state == EarlierRun::kAborted)
      noteWhetherInDoubt(*target_, parameters_, !doubt_.empty());
    const NotedBeginning beginning(caller_, parameters_);
    beginning.makeRoom();
    ScratchRun scratch(caller_, request_.runner, small_);
    if (!open(scratch, display)) {
      if (!overwrites()) releaseForRun(repository_, parameters_.holder, parameters_.snapshot.source);
      return concludeLate(repository_, *target_, parameters_, request_.parameters.snapshot.id, handed_over_,
                          display.remarks);
    }
    beginning.write(parameters_);
    const RunReport report = driveUnderHold(scratch);
    const Counters& counters = report.run.counters;
    if (scratch.isInMemory() && counter(counters, kSuperseded) > 0 && !isComplete(parameters_, counters)) {
      // Starting anew would do the same to that one.
      for (const Instant until = now() + kPatienceWithTwin; now() < until && recordInTarget(*target_, parameters_);)
        sleepFor(100ms);
      return std::nullopt;
    }
    // Any time may have passed since. A new run of the same snapshot, with the same beginning, looks again.
    if (hadEndedBefore(report)) return std::nullopt;
    if (report.exit == Exit::kComplete) {
      if (!overwrites() && counter(counters, kOverQuota) == 0 && (!scratch.isInMemory() || may_have_hold))
        releaseAllForRestore(repository_, parameters_);
      showRemarksOfRun(parameters_, scratch.cache(), report.run, display.remarks);
      endSeries(repository_, parameters_);
      // If it has been mounted anew meanwhile, the root that is open here has lost the mounts below it.
      if (!parameters_.wishes.order.empty())
        tolerate(Fault::kNotFound, [&] { target_ = openTarget(parameters_.target); });
    } else {
      askToResume(report.failure);
    }
    return concludeRestore(repository_, *target_, parameters_, report, display.remarks, doubt_);
  }

 private:
  const std::string& name() const { return request_.parameters.staging.restore; }

  bool recalls() const { return request_.parameters.recall_window > 0; }

  bool overwrites() const { return parameters_.overwrite != Overwrite::kNever; }

  std::vector<Bytes> overwrittenPaths() const {
    if (!overwrites()) return {};
    if (const auto& file = parameters_.wishes.only_file) return {file->to};
    if (!parameters_.selective) return {Bytes()};
    std::vector<Bytes> cover;
    request_.for_each_path([&](ByteView path) { coverPath(cover, path); });
    return cover;
  }

  // Sets all that depends on the snapshot.
  void locate() {
    const std::shared_ptr<SnapshotReader> snapshot = request_.open_snapshot(parameters_.snapshot);
    const bool needs_checkpoints = request_.limits.operations || request_.limits.bytes || recalls() ||
                                   !parameters_.wishes.order.empty() || earlier_.state == EarlierRun::kOpen;
    small_ = request_.locate(*snapshot, parameters_) && !needs_checkpoints;
    parameters_.places =
        findPlaces(*snapshot, parameters_.wishes, sparedPaths(caller_, request_.runner, parameters_.target.location));
    parameters_.places.is_proved = liesInProvedProjects(*snapshot, parameters_.wishes.top, request_.for_each_path);
    parameters_.overwritten = overwrittenPaths();
    const std::string& target = parameters_.target.location;
    const Bytes& top = parameters_.wishes.top;
    // Only then is the source asked, whose server may be gone.
    const bool may_be_in_place =
        top.empty() ? parameters_.selective && isTargetDirectory(target) : target.ends_with('/' + top);
    parameters_.in_place_by_another_path =
        may_be_in_place && isSamePlace(target.substr(0, target.size() - top.size()), parameters_.snapshot.location);
  }

  // Opens the target if it exists, and takes over what earlier attempts have done.
  void takeUp() {
    // The snapshot that is gone on with may show that a single file is meant, whose directory is then the target.
    for (std::string opened; opened != parameters_.target.location;) {
      opened = parameters_.target.location;
      target_.reset();
      if (!lack_of_paths_ || isTargetDirectory(opened))
        tolerate(Fault::kNotFound, [&] { target_ = openTarget(parameters_.target); });
      followHistory();
    }
  }

  void followHistory() {
    if (target_) identifyTarget(*target_, parameters_);
    AskedRestore asked{parameters_, request_.any_source, lack_of_paths_.has_value()};
    asked.parameters.snapshot = request_.parameters.snapshot;
    RestoreHistory history = gatherHistory(repository_, earlier_, target_.get(), asked.parameters);
    if (target_) {
      const NotedBeginning noted(caller_, parameters_);
      history.noted_beginning = noted.read();
      history.noted_another_root = noted.wasInAnother();
      std::ranges::move(noted.unheldRestores(), std::back_inserter(history.held));
    }
    for (std::vector<OpenRestore>* restores : {&history.held, &history.run.others}) {
      for (OpenRestore& other : *restores) seeFromHere(other, target_.get(), parameters_);
    }
    const Resumed resumed = decideResumption(asked, history);
    if (!resumed.refusal.empty()) fail(Fault::kUsage, "{}", resumed.refusal);
    if (lack_of_paths_ && resumed.snapshot.id == asked.parameters.snapshot.id) throw Error(*lack_of_paths_);
    for (const std::string& notice : resumed.notices) warnUser(notice);
    parameters_.record = resumed.record;
    parameters_.began = resumed.began;
    parameters_.first_wave = resumed.first_wave;
    parameters_.beside_another = resumed.beside_another;
    handed_over_ = resumed.handed_over;
    parameters_.shared = resumed.shared;
    parameters_.open_targets = resumed.open_targets;
    if (!resumed.doubt.empty()) doubt_ = resumed.doubt;
    earlier_holds_ = resumed.earlier_holds;
    if (earlier_.parameters) parameters_.clocks = earlier_.parameters->clocks;
    if (std::exchange(parameters_.snapshot, resumed.snapshot).id != resumed.snapshot.id) locate();
    if (parameters_.shared.empty() || !target_) return;
    restoring::findSharedPlaces(*request_.open_snapshot(parameters_.snapshot), parameters_);
    if (parameters_.record.since) return;
    restoring::insist(parameters_, "examine",
                      [&] { parameters_.record.came_later |= restoring::hasComeIntoSharedTarget(parameters_); });
  }

  // The same command may be at work on other machines, each with a disk of its own at that path.
  void nameHolder() {
    const Bytes place = hostName() + encode(target_->root().id) + parameters_.filesystem;
    Bytes& holder = parameters_.record.holder;
    if (holder.empty()) holder = repository_.sealer().digest(place).substr(0, 8);
    parameters_.holder = name() + '.' + toHex(holder);
  }

  void prepare(Workspace& scratch, NewRun& run, const RestoreDisplay& display) {
    RestoreSelection selection(scratch.sealer, scratch.store, run.id);
    if (parameters_.selective) request_.for_each_path([&](ByteView path) { selection.add(path); });
    run.start = selection.startStage();
    run.start.counters = handed_over_;
    prepareTarget(repository_, *target_, parameters_);
    parameters_.root.way = approachTarget(repository_, parameters_);
    run.parameters = encode(parameters_);
    if (parameters_.root.origin != restoring::Origin::kNew) return;
    // Holes and compression may yet make it fit, and room can be made while it runs.
    if (const auto room = tooLittleRoom(*target_, parameters_)) display.lack_of_room(*room, parameters_.snapshot);
  }

  bool worksIn(ByteView mount) const {
    if (!hasAnythingFor(repository_, parameters_, mount)) return false;
    bool chosen = !parameters_.selective;
    request_.for_each_path([&](ByteView path) { chosen |= pathWithin(path, mount) || pathWithin(mount, path); });
    return chosen;
  }

  // False if no run is open, and every path has been handed over.
  bool open(ScratchRun& scratch, const RestoreDisplay& display) {
    struct AllHandedOver {};
    const auto prepare_new = [&](NewRun& run) {
      if (parameters_.first_wave > parameters_.wishes.order.size()) throw AllHandedOver();
      prepare(scratch.workspace(), run, display);
      if (!scratch.isInMemory()) requireStagingAreas(parameters_);
    };
    const auto works_in = [&](ByteView mount) { return worksIn(mount); };
    try {
      parameters_ = decode<RestoreParameters>(
          scratch.open({name(), kRestoreKind, encode(parameters_), prepare_new, works_in, request_.limits}));
    } catch (const AllHandedOver&) {
      return false;
    }
    parameters_.may_keep = request_.parameters.may_keep;
    scratch.limit(request_.limits);
    return true;
  }

  // The holds of earlier attempts go once this one has its own.
  void hold(bool is_small) {
    const std::string& source = parameters_.snapshot.source;
    // One that has lapsed would not be written again.
    if (is_small && overwrites() && earlier_holds_.empty())
      releaseForRestore(repository_, parameters_.holder, source, is_small);
    if (!is_small || overwrites()) holdForRestore(repository_, parameters_, is_small);
    if (is_small && overwrites() && !isHeld(repository_, parameters_))
      NotedBeginning(caller_, parameters_).writeAsUnheld(parameters_);
    if (!is_small && !isHeld(repository_, parameters_)) noteAsUnheld(*target_, parameters_);
    if (earlier_.parameters && earlier_.parameters->holder != parameters_.holder)
      releaseForRun(repository_, earlier_.parameters->holder, earlier_.parameters->snapshot.source);
    for (const OpenRestore& earlier : earlier_holds_) {
      if (earlier.holder != parameters_.record.holder || (earlier.is_small && !is_small))
        releaseForRestore(repository_, name() + '.' + toHex(earlier.holder), source, earlier.is_small);
    }
  }

  RunReport driveUnderHold(ScratchRun& scratch) {
    hold(scratch.isInMemory());
    removeEarlierStaging(*target_, parameters_);
    RunReport report;
    if (parameters_.recall_window > 0 && scratch.resumed())
      noteWhetherRecalling(scratch.workspace(), scratch.run(), recalls());
    std::function<void()> recall;
    if (recalls()) recall = [&] { keepRecalling(repository_.store(), scratch.workspace(), name(), request_.recall); };
    const auto work = [&] { report = drive(scratch, *target_, recall); };
    if (scratch.isInMemory()) {
      holdBriefly(repository_, parameters_.snapshot, "a small restore", [&] {
        work();
        if (report.exit != Exit::kIncomplete || overwrites()) return;
        // That of an earlier stop would not be written again, and so would keep its time.
        releaseForRestore(repository_, parameters_.holder, parameters_.snapshot.source, /*is_small=*/true);
        warnIfItFails("the snapshot is not held", [&] { holdForRestore(repository_, parameters_, /*is_small=*/true); });
      });
      return report;
    }
    restoring::Pause pause(scratch.workspace(), scratch.run());
    work();
    if (caller_.stop_requested && report.exit == Exit::kIncomplete)
      warnIfItFails("the last check of all names may begin again",
                    [&] { within(kPatienceAfterStop, [&] { pause.leaveWord(); }); });
    return report;
  }

  Caller& caller_;
  const RestoreRequest& request_;
  const EarlierRun earlier_;
  Repository& repository_ = caller_.repository();
  RestoreParameters parameters_ = request_.parameters;
  std::optional<Error> lack_of_paths_;  // in the snapshot that the command means today
  bool small_ = false;
  Counters handed_over_;
  std::string doubt_;
  std::vector<OpenRestore> earlier_holds_;
  std::unique_ptr<Target> target_;
};

}  // namespace

std::optional<RestoreOutcome> runRestore(Caller& caller, const RestoreRequest& request, const RestoreDisplay& display) {
  RestoreRun run(caller, request, /*dry_run=*/false);
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    try {
      if (std::optional<RestoreOutcome> outcome = run.attempt(display)) return outcome;
    } catch (const Error& error) {
      if (error.fault() != Fault::kNoSpace) throw;
      askToResume(error.what());
      return std::nullopt;
    }
  }
  askToResume("the restore's temporary files keep being removed");
  return std::nullopt;
}

void planRestore(Caller& caller, const RestoreRequest& request,
                 const std::function<void(const RestoreParameters&)>& begin,
                 const std::function<void(const PlannedAction&)>& visit) {
  RestoreRun(caller, request, /*dry_run=*/true).plan(begin, visit);
}

}  // namespace sheaf
