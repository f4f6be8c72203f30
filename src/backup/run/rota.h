#pragma once

// What the rolling rescan reviews when. The ids are cut into stretches of about equal size, and each run that follows a
// log or a list takes those that have waited longest. No rename changes an id, so none gets anything past its turn.

#include "model/attributes.h"

namespace sheaf {

// A night's share is then spread evenly over some tens of metadata servers.
constexpr size_t kStretches = 1024;
// A smaller part of the tree is not worth a stage, and waits for a later run.
constexpr size_t kSmallestShare = 256;

// Snapshots store it (Handover), so only the looks of a published run count.
struct Rota {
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

  static Rota allAt(Time time) { return {.stretches = {{{}, time}}, .moved = time}; }
  std::optional<Time> oldestReview() const;
  bool owesShare(Duration period, Time now) const;
  // Divides the stretches that have grown, and joins those that have shrunk. No id's look becomes younger by that.
  // `cuts` ascend, and divide the present catalog evenly.
  void recut(const std::vector<ObjectId>& cuts);
  // So many that no look is older than `period` by the next run, the most urgent first.
  Share due(Duration period, Time now) const;
  // How many have gone without a look for over twice the period.
  size_t late(Duration period, Time now) const;
  void advance(const Share& share, Time now);
  bool operator==(const Rota&) const = default;
};

// What a log that may leave out opens has shown of them (backup/rolling/unlogged_opens.h). Snapshots store it.
struct KnownOpens {
  // For each log, a ChangeLog::life() since which it has had opens and no gap. Empty if the logs show no opens.
  std::vector<uint64_t> lives;
  std::optional<Time> since;  // all servers have had a later life, so that every open file is known
  bool is_held = false;       // a server may be leaving new times and ACLs out, whatever is known of opens
  bool operator==(const KnownOpens&) const = default;
};

struct RollingState {
  Rota rota;
  bool owes_share = false;  // and has yet to choose it
  Rota::Share due;          // what is left of tonight's share
  Rota::Share reviewing;    // the part before it, which the present stage reviews
  bool rescan_was_cut = false;
  bool is_late = false;  // even after tonight's share
  // Some files may have been written without a record since their last look, and all of those are due.
  bool owes_all = false;
  KnownOpens opens;

  void dropShare() {
    owes_share = false;
    due = reviewing = {};
  }
};

}  // namespace sheaf
