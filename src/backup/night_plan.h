#pragma once

// What kind of night a run is, as a pure function. openBackupRun() finds out what it asks for.

#include <variant>

#include "backup/run/handover.h"

namespace sheaf {

constexpr const char* kMissedName = "the rolling rescan found a name that had changed with no record of it";

// Unset means not asked yet.
struct NightFacts {
  // What opening the logs has shown.
  struct Logs {
    bool logged = false;              // they cover tonight
    std::optional<std::string> flaw;  // why they do not lead here from the base
  };

  const BackupParameters& parameters;
  const std::optional<SnapshotInfo>& base;
  const Handover& last;  // empty without a base
  enum Log : uint8_t { kNone, kUnusable, kThisRun, kLasting } log = kNone;
  std::optional<Time> view_made;  // if that is known
  bool steps_back = false;
  bool has_damage = false;

  std::optional<std::string> list_flaw;  // empty if the list can be followed
  std::optional<Logs> logs;
  std::optional<bool> has_unseen;  // whether `last.tables.unseen` has any rows
};

enum class NightNeed : uint8_t { kListFlaw, kLogs, kUnseen };

struct NightPlan {
  BackupMode mode = BackupMode::kFull;
  std::string reason;           // why it walks, if that needs a word
  bool list_in_rescan = false;  // ListState::in_look
  // For a rescan from the log: WindDownState::marks_all, RescanProgress::marked and RescanProgress::gaps.
  bool marks_all = false;
  bool marked = false;
  uint32_t gaps = 0;
  bool puts_off_rescan = false;    // RescanProgress::put_off
  std::optional<BackupMode> scan;  // WindDownState::scan
  bool operator==(const NightPlan&) const = default;
};

// Whether the night goes on by path from where the last one's look ended. That takes no asking.
bool resumesRescan(const NightFacts& facts);
std::variant<NightNeed, NightPlan> chooseNight(const NightFacts& facts);

}  // namespace sheaf
