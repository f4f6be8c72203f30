#pragma once

// What the rolling rescan reviews when. The ids are cut into stretches of about equal size, and each run that follows a
// log or a list takes those that have waited longest. No rename changes an id, so none gets anything past its turn.

#include <algorithm>

#include "model/attributes.h"

namespace sheaf {

// A night's share is then spread evenly over some tens of metadata servers.
constexpr size_t kStretches = 1024;
// A smaller part of the tree is not worth a stage, and waits for a later run.
constexpr size_t kSmallestShare = 256;

// While the log is trusted, one look in so many is exact, and the others go by status.
constexpr size_t kLapsOfExactLook = 4;

// Snapshots store it (Handover), so only the checks of a published run count.
struct RescanSchedule {
  struct Stretch {
    ObjectId from;  // up to the next one's
    Time looked;    // zero if it is not known
    bool operator==(const Stretch&) const = default;
  };
  // Places in `stretches`.
  using Share = std::vector<uint32_t>;

  std::vector<Stretch> stretches;  // ascending from the id zero
  Time moved;                      // when anything was last looked at
  // The end of the last full run or rescan, which may have taken weeks: no look counts as older. Zero until that is
  // known.
  Time counted_from;

  static RescanSchedule allAt(Time time) { return {.stretches = {{{}, time}}, .moved = time}; }
  std::optional<Time> oldestReview() const;
  bool needsShare(Duration period, Time now) const;
  // Divides the stretches that have grown, and joins those that have shrunk. No id's look becomes younger by that.
  // `cuts` ascend, and divide the present catalog evenly.
  void recut(const std::vector<ObjectId>& cuts);
  // So many that no check is older than `period` by the next run, the most urgent first.
  Share due(Duration period, Time now) const;
  // How many have gone without a look for over twice the period.
  size_t late(Duration period, Time now) const;
  void advance(const Share& share, Time now);
  // Of the stretch that has the id.
  uint32_t placeOf(ObjectId id) const;
  bool operator==(const RescanSchedule&) const = default;
};

// What a log that may leave out opens has shown of them (backup/rolling/unlogged_opens.h). Snapshots store it.
struct KnownOpens {
  // For each log, a ChangeLog::life() since which it has had opens and no gap. Empty if the logs show no opens.
  std::vector<uint64_t> lives;
  std::optional<Time> since;  // all servers have had a later life, so that every open file is known
  bool is_held = false;       // a server may be leaving new times and ACLs out, whatever is known of opens
  // What the site's lists of open files have shown, in the place of opens (open_files.h).
  struct Listed {
    std::vector<uint64_t> lives;  // of the servers, which have lasted
    Time since;                   // each later write has a record, or its file has been listed
    bool beside_opens = false;    // the logs have shown opens, and so may leave out closes
    bool has_failed = false;      // the last list
    bool operator==(const Listed&) const = default;
  };
  std::optional<Listed> listed;
  bool operator==(const KnownOpens&) const = default;
};

// What a sweep beside a night has found, and no run has saved yet (backup/rolling/beside.h). Snapshots store it.
struct Unreviewed {
  RescanSchedule::Share stretches;  // in ascending order
  uint64_t findings = 0;            // they have at most so many
  bool operator==(const Unreviewed&) const = default;
};

struct RollingState {
  RescanSchedule rescan_schedule;
  // When each stretch last had more than its statuses compared. Empty if that was at its last look.
  std::vector<Time> exact_looks;
  RescanSchedule::Share by_status;  // tonight, in ascending order
  bool needs_share = false;         // and has yet to choose it
  RescanSchedule::Share due;        // what is left of tonight's share
  RescanSchedule::Share reviewing;  // the part before it, which the present stage reviews
  bool rescan_was_cut = false;
  bool is_late = false;  // even after tonight's share
  // Some files may have been written without a record since their last look, and all of those are due.
  bool needs_all = false;
  KnownOpens opens;
  RescanSchedule::Share beside;  // what background tasks are sweeping
  bool was_cut = false;          // the last share that was begun, by a deadline
  Unreviewed unreviewed;
  // When each stretch was swept but for what a silent server has. Zero if not since its last look, and empty if none
  // was.
  std::vector<Time> tries;

  bool isUnreviewed(uint32_t place) const { return std::ranges::binary_search(unreviewed.stretches, place); }
  // RescanSchedule::recut() and RescanSchedule::advance(), with the exact looks, the tries and what is unreviewed.
  void recut(const std::vector<ObjectId>& cuts);
  void advance(const RescanSchedule::Share& share, Time now);
  // Those stay due, but all that answers in them has had its turn.
  void noteTries(const RescanSchedule::Share& share, Time now);
  // RescanSchedule::due(), after the stretches whose turn it would be if tries were looks.
  RescanSchedule::Share dueWithTries(Duration period, Time now) const;
  // Sets `by_status` to those of `due` whose exact look can wait for their next turn.
  void chooseByStatus(Duration period, Time now);
  void dropShare() {
    needs_share = false;
    due = reviewing = {};
  }
};

}  // namespace sheaf
