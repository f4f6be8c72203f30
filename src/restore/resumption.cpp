#include "restore/resumption.h"

#include <algorithm>

namespace sheaf {
namespace {

class Decider {
 public:
  Decider(const AskedRestore& asked, const RestoreHistory& history) : asked_(asked), history_(history) {
    open_restores_.insert(open_restores_.end(), history.run.others.begin(), history.run.others.end());
  }

  Resumed decide() && {
    if (open_ && !isOfAskedSource(open_->snapshot)) {
      return {.refusal = fmt::format(
                  "a restore of {} to this target is open, and this is one of {}. `sheaf abort {}` gives that one up",
                  open_->snapshot.source, parameters_.snapshot.source, open_->staging.restore)};
    }
    resumed_.record = open_ ? open_->record : history_.record.value_or(parameters_.record);
    resumed_.takes_up_run = open_ && open_->root.handle.id == parameters_.root.handle.id && !history_.work_is_gone;
    chooseSnapshot();
    // An erasure has written its snapshot anew, so its tasks and its staging may hold what has gone.
    if (open_ && resumed_.snapshot.edition != open_->snapshot.edition) resumed_.takes_up_run = false;
    if (!parameters_.wishes.order.empty()) skipWhatIsHandedOver();
    chooseBeginning();
    followOpenRestores();
    resumed_.beside_another = parameters_.selective && isAnotherOpenHere();
    for (const OpenRestore& other : open_restores_) {
      if (pathWithin(normalPath(own_.target), normalPath(other.target))) resumed_.open_targets.push_back(other.target);
    }
    if (const std::string& id = resumed_.snapshot.id; id != parameters_.snapshot.id) {
      resumed_.notices.push_back(
          resumed_.takes_up_run
              ? fmt::format("resuming the restore of snapshot {}, which was the latest when it began", id)
              : fmt::format("going on with snapshot {}, which this restore began with", id));
    }
    resumed_.doubt = doubtOnSnapshot();
    return std::move(resumed_);
  }

 private:
  // The same words mean another source under another configuration, or with another absolute path.
  bool isOfAskedSource(const SnapshotInfo& snapshot) const {
    return asked_.any_source || snapshot.source == parameters_.snapshot.source;
  }

  bool goOnWith(const std::string& id) {
    const auto found = history_.snapshots.find(id);
    if (found == history_.snapshots.end() || !isOfAskedSource(found->second)) return false;
    resumed_.snapshot = found->second;
    return true;
  }

  void chooseSnapshot() {
    if (open_) {
      if (!resumed_.takes_up_run && !asked_.lacks_paths) return;
      const auto today = history_.snapshots.find(open_->snapshot.id);
      const bool is_newer = today != history_.snapshots.end() && today->second.edition > open_->snapshot.edition;
      resumed_.snapshot = is_newer ? today->second : open_->snapshot;
      return;
    }
    if (history_.run.state != EarlierRun::kNone && !asked_.lacks_paths) return;
    if (goOnWith(resumed_.record.snapshot) || !asked_.lacks_paths) return;
    const auto held = std::ranges::find(history_.held, own_.name, &OpenRestore::name);
    if (held != history_.held.end()) goOnWith(held->snapshot);
  }

  // The same words may be a repeat after a weekend, when `latest` is a backup of the half-restored target, or be meant
  // for a new mishap.
  std::string doubtOnSnapshot() const {
    const std::string& recorded = resumed_.record.snapshot;
    const std::string& today = parameters_.snapshot.id;
    if (history_.run.state == EarlierRun::kAborted || recorded.empty()) return {};
    if (!history_.snapshots.contains(recorded) && parameters_.wishes.order.empty())
      return fmt::format("this command once began to restore snapshot {}, which is gone, so it has restored {}",
                         recorded, resumed_.snapshot.id);
    if (resumed_.snapshot.id == today) {
      return history_.was_in_doubt && recorded == today
                 ? fmt::format("this command once began to restore a snapshot that is gone, so it has restored {}",
                               today)
                 : "";
    }
    const bool is_held = std::ranges::count(history_.held, own_.name, &OpenRestore::name) > 0;
    const bool has_lapsed = history_.was_in_doubt || (history_.record_is_old && !is_held);
    if (!has_lapsed || resumed_.snapshot.id != recorded) return {};
    return fmt::format("this has only finished an old restore of snapshot {}. The same command {} restores {}",
                       recorded, parameters_.overwrite == Overwrite::kNever ? "with `--overwrite if-changed`" : "again",
                       today);
  }

  // The receipts of the last series, if they still count.
  std::vector<Receipt> validReceipts() {
    if (history_.series.empty()) return {};
    const std::vector<Receipt>& last = history_.series.back();
    if (last.front().series < resumed_.record.series || hasEnded(last)) return {};
    if (!history_.snapshots.contains(last.front().snapshot)) {
      resumed_.notices.push_back(
          fmt::format("snapshot {}, which this restore began with, is gone, so it starts anew", last.front().snapshot));
      return {};
    }
    // Users may remove or rename a path that they have been given. If none is left, the target has been emptied.
    if (std::ranges::any_of(last, &Receipt::given_up) || !history_.holds_handed_over) return {};
    return last;
  }

  void skipWhatIsHandedOver() {
    const std::vector<Receipt> receipts = validReceipts();
    for (const Receipt& receipt : receipts) {
      if (receipt.position != resumed_.first_wave || receipt.snapshot != receipts.front().snapshot) break;
      if (!goOnWith(receipt.snapshot)) break;
      addCounters(resumed_.handed_over, receipt.counters);
      ++resumed_.first_wave;
    }
    const uint64_t last = history_.series.empty() ? 0 : history_.series.back().front().series;
    uint64_t& series = resumed_.record.series;
    series = resumed_.first_wave > 0 ? last : std::max(series, last) + 1;
  }

  void beginNoLaterThan(std::optional<Time> time) {
    if (time) resumed_.began = std::min(*time, resumed_.began.value_or(*time));
  }

  void chooseBeginning() {
    beginNoLaterThan(open_ ? open_->began : resumed_.record.since);
    beginNoLaterThan(history_.noted_beginning);
    const bool run_has_another_root = open_ && OpenRestore::of(*open_).root != own_.root;
    if (run_has_another_root) resumed_.record.holder.clear();
    resumed_.record.came_later |= run_has_another_root || history_.noted_another_root;
    for (const std::vector<Receipt>& series : history_.series) {
      const Receipt& first = series.front();
      const bool counts =
          hasEnded(series) ? first.snapshot == resumed_.snapshot.id : &series == &history_.series.back();
      // Receipts of release 0.4.0 and older have only a later time, by another clock.
      if (counts) beginNoLaterThan(first.began == Time{} ? first.handed_over : first.began);
    }
  }

  // Machines may each have a disk of their own at one path.
  bool mayShareTarget(const OpenRestore& other) const {
    return other.root == own_.root ||
           (!other.host.empty() && (other.host == own_.host || other.filesystem == own_.filesystem));
  }

  // Once the record has left the target, a lost scratch leaves only the hold.
  void followOpenRestores() {
    for (const OpenRestore& other : open_restores_) {
      if (!mayShareTarget(other)) continue;
      if (other.name != own_.name) {
        if (other.snapshot == resumed_.snapshot.id) shareBeginningWith(other);
      } else if (other.root == own_.root || !own_.overwritten.empty()) {
        beginNoLaterThan(other.began);
        resumed_.record.came_later |= other.came_later || other.root != own_.root;
        if (resumed_.record.holder.empty() && other.root == own_.root) resumed_.record.holder = other.holder;
        resumed_.earlier_holds.push_back(other);
      }
    }
    // Where ids do not last, only the record tells the root from another.
    if (!history_.has_lasting_root && !history_.record &&
        (open_ || !resumed_.earlier_holds.empty() || history_.noted_beginning))
      resumed_.record.came_later = true;
  }

  void shareBeginningWith(const OpenRestore& other) {
    if (std::ranges::count(resumed_.shared, other.name, &SharedRestore::name) > 0) return;
    SharedRestore shared{other.name, other.root == own_.root ? own_.target : other.target, other.began};
    shared.own_target = other.own_target.empty() ? own_.target : other.own_target;
    const Bytes root = normalPath(shared.own_target);
    const auto below = [](const std::string& target, std::vector<Bytes> paths) {
      for (Bytes& path : paths) path = normalPath(joinPath(target, path));
      return paths;
    };
    const std::vector<Bytes> ours = below(shared.own_target, own_.overwritten);
    const std::vector<Bytes> theirs =
        below(shared.target, other.overwrites.empty() ? other.overwritten : std::vector{Bytes()});
    const auto is_theirs = [&](const Bytes& path) {
      return std::ranges::any_of(theirs, [&](const Bytes& their) { return pathWithin(path, their); });
    };
    if (!ours.empty() && std::ranges::all_of(ours, is_theirs)) {
      beginNoLaterThan(other.began);
    } else {
      for (const Bytes& their : theirs) {
        const auto overlaps = [&](const Bytes& our) { return pathWithin(our, their) || pathWithin(their, our); };
        if (std::ranges::any_of(ours, overlaps)) shared.places.push_back(normalPath(their.substr(root.size())));
      }
      if (shared.places.empty()) return;
    }
    if (pathWithin(root, normalPath(shared.target))) resumed_.record.came_later |= other.came_later;
    if (root == normalPath(other.target)) resumed_.record.came_later |= other.root != own_.root;
    resumed_.shared.push_back(std::move(shared));
    resumed_.notices.push_back(fmt::format(
        "an earlier restore of this snapshot to this target is still open, so what has changed in its paths since that "
        "began is kept. {}`sheaf hold --release {}`{}",
        other.is_small ? "" : fmt::format("`sheaf abort {}` ends it, or if it has no run, ", other.name),
        other.snapshot, other.is_small ? " ends it, and so does its own command, or a day" : ""));
  }

  bool isAnotherOpenHere() const {
    return std::ranges::any_of(open_restores_, [own = normalPath(own_.target)](const OpenRestore& other) {
      return pathWithin(own, normalPath(other.target)) || pathWithin(normalPath(other.target), own);
    });
  }

  const AskedRestore& asked_;
  const RestoreHistory& history_;
  const RestoreParameters& parameters_ = asked_.parameters;
  const std::optional<RestoreParameters>& open_ = history_.run.parameters;
  const OpenRestore own_ = OpenRestore::of(parameters_);
  std::vector<OpenRestore> open_restores_ = history_.held;
  Resumed resumed_{.snapshot = parameters_.snapshot};
};

}  // namespace

Resumed decideResumption(const AskedRestore& asked, const RestoreHistory& history) {
  return Decider(asked, history).decide();
}

}  // namespace sheaf
