#pragma once

// What a backup run keeps in its stages. Other folders see it through backup/result.h.

#include "backup/run/catchup_state.h"
#include "backup/run/list_state.h"
#include "backup/run/lost_night.h"
#include "backup/run/parameters.h"
#include "backup/run/relist_state.h"
#include "backup/run/rescan_schedule.h"
#include "backup/run/row_flags.h"
#include "backup/run/walk_state.h"
#include "backup/run/wind_down_state.h"
#include "base/codec.h"
#include "catalog/byte_sum.h"
#include "engine/stage_table.h"
#include "format/catalog.h"
#include "format/projects.h"
#include "format/snapshot.h"

namespace sheaf {

constexpr uint32_t kMostFailedSeals = 3;

struct BackupState {
  StageCursor cursor;
  BackupMode mode = BackupMode::kFull;
  std::optional<SnapshotInfo> base;
  uint64_t base_stamp = 0;  // rows with a higher stamp are this run's
  bool logged = false;      // a change log covers the run
  uint32_t restarts = 0;    // of the walk, after a gap in the log or a failed seal
  uint64_t gap_stamp = 0;   // the run has kept its rows up to this stamp, though the log about them is lost
  uint32_t failed_seals = 0;
  std::string seal_failure;      // why the catalog cannot become a snapshot
  std::string rescan_reason;     // why the run walks, or walks again
  bool has_more_rights = false;  // than the last run, so attributes that look unchanged may not be
  std::optional<FormerSnapshot> former;
  Time walk_began;
  Time stage_began;
  Time catch_up_began;
  RoundsState rounds;
  CatchUpState catch_up;
  WritersState writers;
  ListState list;
  RelistState relist;
  WindDownState wind_down;
  RollingState rolling;
  RereadState reread;
  uint32_t audits = 0;
  uint32_t repairs = 0;
  bool gave_up_contents = false;  // that the store has lost
  uint64_t listed_reports = 0;    // a hash of those of damage that the seal has seen
  Counters before_audit;
  uint32_t climbs = 0;  // stages that have passed the sums on, since the last audit
  ProjectCounts projects;
  LostPlan lost;
  SnapshotInfo result;          // in the last stage
  bool view_confirmed = false;  // after all had been read
  bool lacks_history = false;   // the source has snapshots, but damage hides what they hold

  // As its snapshot tells.
  BackupMode kind() const { return wind_down.scan.value_or(mode); }
  bool walksAll() const { return kind() == BackupMode::kFull || kind() == BackupMode::kRescan; }
  bool during(RowFlag flag) const { return (cursor.flags & flag) != 0; }
  // Whether the run does without the rest of some server's change log (backup/catchup/silent_logs.h).
  bool lacksALog() const { return logged && !(catch_up.silent.empty() && catch_up.behind.empty()); }
  // Whether it may have copied records into the store, and cleared them.
  bool copiesLogs() const { return mode != BackupMode::kLog || catch_up.mayBeLong(); }
  // Whether things may have moved that the run has no record of.
  bool missesRecords() const { return wind_down.lost_log || lacksALog(); }
  // Whether the night before is lost or given up. What that had met and mended is not known, so all is stored again.
  bool stepsBack() const { return result.stepped_back_at > 0 && result.stepped_back_at == result.sequence; }
  // Whether the catalog may have rows that this walk has not written.
  bool walksOverRows() const { return base || restarts > 0; }
  // Whether the run is walking, with nothing to compare the tree with.
  bool firstWalk() const { return during(kWalkPhase) && !walksOverRows(); }
};

// Compiled once, since it costs each source that has it two seconds.
extern template BackupState decode<BackupState>(ByteView bytes);

// Whether the walk writes down what it has left (backup/night/long_rescan.h).
inline bool keepsPlace(const BackupState& state) {
  const bool walks = state.mode == BackupMode::kFull || state.mode == BackupMode::kRescan;
  const bool log_keeps_it =
      state.logged && state.catch_up.persistent && state.wind_down.rescan_progress.gaps < kMostGaps;
  // What a run on a new filesystem has not come to is the old one's, which the next must look at from the root.
  return walks && state.wind_down.has_deadline && (state.walksOverRows() || !state.former) && !log_keeps_it;
}

}  // namespace sheaf
