#pragma once

// What a snapshot lacks. A note's meaning depends on its reason, its errno and its flag, and only lackOf() reads those
// together. Only Tally turns notes into a verdict.

#include <array>

#include "format/catalog.h"
#include "format/snapshot.h"

namespace sheaf {

struct Lack {
  // How the note counts toward the verdict.
  enum Why : uint8_t {
    kSkipped,  // as must be expected of a live tree: the snapshot can be complete
    kError,
    kOutOfReach,  // nothing is broken, but the present contents could not be had
    kUnproved,    // what moved during the run may be missing
    kPending,     // the run closed before it got there
  };
  // What the run has not seen.
  enum Extent : uint8_t {
    kItself,    // the object, or the name
    kBelow,     // also all that lies below it
    kAnywhere,  // any part of the tree
  };
  // How a copy that the run has saved stands to the source.
  enum Copy : uint8_t { kFaithful, kInexact, kDoubtful, kStartOnly };

  std::string_view word;     // for scripts
  std::string_view meaning;  // for people; it follows the path
  Why why = kSkipped;
  Extent extent = kItself;
  Copy copy = kFaithful;
  std::string_view flaw;  // of a copy that is not faithful, as a restore remarks on it

  bool explains_skip = false;          // it can say why an object's record is old or missing
  bool left_its_name = false;          // during the run
  bool leaves_directory_open = false;  // a directory with this note may hold more than the snapshot shows
  bool leaves_name_open = false;       // without an id: the source has something under that name
  bool leaves_tree_stale = false;      // what lies below the directory or the name may be as an earlier run left it
  bool not_in_view = false;            // a subvolume that the view lacks
  bool kept_unproved = false;          // no listing showed it, and it is kept since nothing proves its removal
  bool is_lost =
      false;  // it has left that place, and stays for that reason, or since it may be where the run cannot see
  bool was_covered = false;  // a crossed mount came to this name during the run, over what may never have been saved
  bool is_lasting = false;   // a skip that is no error, but counts against its project, as after three nights in a row
  bool is_error = false;     // its run took it for a reason to call the snapshot partial
  int error = 0;             // the note's errno, unless that only tells which kind of note it is

  bool isPending() const { return why == kPending; }
};

constexpr std::string_view kFlawOfUnfinished =
    "rights, and perhaps entries: it was saved while a restore was filling it";

Lack lackOf(const Note& note);
// What its errno adds to its meaning, if anything.
std::string causeOf(const Note& note);

// The sum of a snapshot's notes.
class Tally {
 public:
  void add(Lack::Why why, uint64_t notes) { notes_.at(why) += notes; }
  uint64_t of(Lack::Why why) const { return notes_.at(why); }
  Verdict verdict() const;
  // Sets its verdict, and its counts of notes.
  void describe(SnapshotInfo& info) const;

 private:
  std::array<uint64_t, Lack::kPending + 1> notes_{};
};

}  // namespace sheaf
