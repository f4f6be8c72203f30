#pragma once

// What the passes keep from stage to stage.

#include <cstdint>

#include "base/bytes.h"

namespace sheaf {

struct RelistState {
  uint32_t pass = 1;                  // the walk is the first
  uint64_t changes_before = 0;        // kChangesCounter when the pass began
  uint64_t unmet_before = 0;          // and the directories that earlier passes had not found still
  bool quiet = false;                 // the pass found no change, so all listings were true at one instant
  bool alarm = false;                 // something lives, and has not been saved
  bool proved = false;                // all that was in the tree at one instant has been listed
  bool has_instant = false;           // one at which that may be so, for all that is known yet
  bool hopeful = false;               // the still-changing directories have paused, so another try may succeed
  bool crowded = false;               // there were too many of them
  bool named_still_changing = false;  // some are listed
  bool surveyed = false;              // a night from a list has asked every directory for its stamp
  uint64_t pass_stamp = 0;            // of the stage in which the pass began
  uint64_t last_pass_stamp = 0;       // likewise of the one before
  Bytes next_level;                   // where the check of the ways goes on
  uint32_t project_tries = 0;         // at an instant for each project that the passes have not proved
  bool checked_ways = false;          // after the last pass, for the projects' sake
};

}  // namespace sheaf
