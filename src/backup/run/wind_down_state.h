#pragma once

// What a run keeps about its order of work and its wind-down (docs/nights.md).

#include "format/snapshot.h"
#include "model/trust.h"
#include "source/source.h"

namespace sheaf {

// After so many gaps in one rescan, a lasting log is no help to it.
constexpr uint32_t kMostGaps = 2;

// A rescan that may take several nights (backup/night/long_rescan.h). Snapshots store it, so fields may only be
// appended.
struct RescanProgress {
  Time began;
  Time date;               // of its snapshots
  uint64_t stamp = 0;      // rows up to this are older
  bool open = false;       // the next night goes on with it, without a log
  bool marked = false;     // or from the log: kUnseenTable has what is left
  bool disturbed = false;  // some directory had changed between its beginning and its listing
  bool unused_1 = false;   // release 0.4.0 has set these two
  bool unused_2 = false;
  bool undated = false;             // it began on a view that may be older than `began`
  int64_t spent_ms = 0;             // on the projects' turns
  int64_t worked_ms = 0;            // on what is outstanding
  bool lacked_rights = false;       // one of its nights was not shown all xattrs
  uint32_t gaps = 0;                // in a lasting log, that have made it begin anew
  bool lost_reader = false;         // of that log, again
  bool missed_name = false;         // the night before it has ended for a change that the log lacked
  bool followed_log = false;        // so it is disturbed, and nothing tells where
  bool put_off = false;             // it was asked for, and what is outstanding has had the night first
  uint64_t view_stamp = 0;          // if it began on a view, rows up to this are of that view or older
  uint64_t outstanding_before = 0;  // what was pending when it began
  bool doubts_list = false;         // one of its nights has had a list that may stand for any file
  bool operator==(const RescanProgress&) const = default;
};

struct WindDownState {
  // What the run sets aside for later rows. It only ever becomes less.
  enum Postponing : uint8_t { kNothing, kLargeFiles, kListingsToo };
  Postponing postponing = kNothing;
  std::vector<Bytes> first;  // BackupParameters::first
  bool first_taken = false;  // what had been postponed of those has been
  uint32_t turns = 0;        // that the large files have had
  bool has_deadline = false;
  bool lost_log = false;  // it winds down without the change log
  SourceInfo source;      // for winding down without the source
  RescanProgress rescan_progress;
  bool goes_on = false;     // without a log, from where the last night's look ended
  bool marks_all = false;   // as unseen, for a rescan from the log
  uint64_t walk_stamp = 0;  // at the end of the walk
  // See backup/night/turns.h.
  Time tonight;        // as RescanProgress::began, for the turns that begin tonight; zero if the night reads a view of
                       // unknown age
  Time counted_until;  // in RescanProgress::spent_ms or RescanProgress::worked_ms
  std::optional<Time> backlog_starts_at;  // when to stop rescanning projects and start on pending files; then unset
  bool had_batch = false;                 // of turns, since what is outstanding was last taken
  uint64_t entries_counted = 0;           // by `counted_until`
  uint64_t entries_in_turns = 0;
  // A night from the log that was asked to look at all does so after the day's changes, and counts as of this kind.
  std::optional<BackupMode> scan;
  Time walk_ended;
};

// A row of kPendingTable. Snapshots store it, so fields may only be appended.
struct Pending {
  int64_t since = 0;  // when the run began that first left it
};

}  // namespace sheaf
