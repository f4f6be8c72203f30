#pragma once

// What one night hands to the next, beside its catalog and notes. Only this file knows how a snapshot stores that,
// which tables it carries, and what older releases left undone.

#include "backup/run/night_ends.h"
#include "backup/run/state.h"

namespace sheaf {

// Up to release 0.4.0 a directory's turn was a hash of its id.
struct OlderRescanSchedule {
  struct Review {
    uint64_t length = 0;
    Time time;
    bool operator==(const Review&) const = default;
  };
  uint64_t cursor = 0;
  std::vector<Review> reviews;  // the oldest first
  Time moved;
  Time counted_from;
  bool operator==(const OlderRescanSchedule&) const = default;
};

// A pool as it was when no part of it was known to be missing (backup/walk/pools.h).
struct KnownPool {
  ObjectId top;
  uint64_t place = 0;  // a hash of its path
  Pool pool;
  std::vector<ObjectId> missed;  // some of the objects whose names it has denied since
  bool operator==(const KnownPool&) const = default;
};

struct Handover {
  Bytes identity;               // SourceInfo::identity
  Bytes rules;                  // the parameters that decide what is left out (backup/saved_rules.h)
  std::vector<Bytes> projects;  // the patterns that its rows go by
  ByteSum bytes;                // of which SnapshotInfo::bytes is the value

  // Where the next night may start.
  std::optional<LogsResume> logs;
  Bytes bearings;               // SourceInfo::bearings
  Cut log_seen;                 // the place in them up to which the snapshot may have changes; may be empty
  std::vector<uint64_t> lives;  // as CatchUpState's; may be empty
  std::string list_token;       // where the next list of changes must start
  bool late_token = false;      // it may lack changes from before that, which only a rescan will find
  // Without `logs`: the place in them at which `tables.writers` is true.
  std::optional<LogsResume> writers_counted;

  // Outstanding work that concerns the whole tree.
  RescanProgress rescan_progress;
  bool rescan_cut_short = false;    // the run closed before it had looked at all that its base held
  bool first_round = false;         // no night has yet come to the end of the tree
  bool full_goes_on = false;        // the run was a --full one, and has left work for the next
  uint64_t entries_in_a_night = 0;  // that the turns of a rescan get through; zero while all fit
  RescanSchedule rescan_schedule;
  std::vector<Time> exact_looks;  // as RollingState's
  bool share_was_cut = false;     // by the deadline
  Unreviewed unreviewed;
  std::vector<Time> tries;  // as RollingState's
  KnownOpens opens;
  std::vector<KnownPool> pools;
  uint64_t capacity = 0;                   // the size of the root's, which is all that release 0.7.0 knows of them
  std::optional<uint64_t> unlisted_above;  // a directory's record with a higher stamp may be younger than its names
  std::optional<OlderRescanSchedule> older_rescan_schedule;  // readHandover() makes `rescan_schedule` of it
  // A file whose record has no higher stamp than one of these is to be read again (backup/night/reread.h).
  uint64_t reread_until = 0;
  uint64_t holes_until = 0;       // if it has holes
  bool stores_again = false;      // and stored again, for --full
  bool rereads_when_met = false;  // all that is left of `reread_until` was out of reach, so no night seeks it
  RereadScope reread_scope;
  std::optional<Time> routine_began;     // the last rereading for writes that move no time
  std::vector<uint32_t> stamped_mounts;  // the crossed ones with Capture::misses_young_writes, in order
  std::vector<LostNight> lost;
  std::optional<LostWait> lost_wait;
  NightEnds earlier_nights;
  // If it has read a view of known age: when that was made, and the stamp above which all records are of it.
  std::optional<Time> view_made;
  uint64_t view_since = 0;

  // Outstanding work on single objects and names. backup/run/table_ids.h describes the rows.
  struct Carried {
    Table revisit;
    Table unseen;
    Table late_hints;
    Table pending;
    Table places;
    Table writers;
    Table unscanned;
    Table needed;
    Table sums;
    Table failed;
    Table unconfirmed;
    Table pages;
  };
  Carried tables;

  // The rest follows from how the snapshot was made, and is not written.
  bool may_lack_names = false;  // that no log or list will bring back
  uint64_t young_until = 0;     // as `reread_until`, but only where versions are times
  bool saw_all_xattrs = false;
  bool lists_objects = false;  // `tables.needed` is whole
};

// Of a snapshot of any release.
Handover readHandover(const Snapshot& snapshot);
// Those two fields alone.
Bytes savedIdentity(const Snapshot& snapshot);
Bytes savedRules(const Snapshot& snapshot);
void replaceSavedExcludes(Snapshot& snapshot, const std::vector<Bytes>& excludes);
// Changes nothing in a snapshot of release 0.4.0 or older.
void editHandover(Snapshot& snapshot, const std::function<void(Handover&)>& edit);
// Changes `bytes` alone, in whichever form it is stored.
void addToSavedBytes(Snapshot& snapshot, ByteSum more);

// Gives `next` those of a run's tables that some night can use, if it starts as `next` allows.
void carryTables(const Tables& tables, bool had_list, Handover& next);
void writeHandover(const Handover& handover, Snapshot& snapshot);

// Backlog that a task leaves to the next night.

// It captures the object again, whatever its log or list says.
void leaveOutstandingVisit(Step& step, ObjectId id, FileType type);
// It looks the name up again, whatever its log says. A night without a log goes by the notes, or lists everything.
void leaveOutstandingLookup(Step& step, const BackupState& state, const Place& place);
// It rescans all below that path, whatever its list says.
void leaveOutstandingRescan(Step& step, ByteView path);
// Its look comes to that entry, or with an empty name to all below the directory.
void requireRescan(Step& step, const Place& place);

}  // namespace sheaf
