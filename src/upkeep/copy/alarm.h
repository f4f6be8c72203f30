#pragma once

// A vault's alarm. If a new snapshot has dropped much of what the source's head had, the head is held, and so is the
// last snapshot before that one. Each is held before the next is published, and until a person releases it. The count
// is made in the vault's own catalogs, and goes by where the contents lie, since the origin can make up sizes, times
// and digests. A file is known by its id, and by its paths where it has left those.
//
// Small steps add up, so new snapshots are also compared with a *baseline* from about a week before, which is held if
// they have dropped kWeeksFactor times as much of that.

#include "format/upkeep.h"
#include "upkeep/versions.h"

namespace sheaf {

// Ordinary change of up to 4% a day then stays under the default threshold.
constexpr uint32_t kWeeksFactor = 3;

// What some rows of a head have, and what each new snapshot lacks of that.
struct Drops {
  struct Amount {
    uint64_t files = 0;  // of any type but directories. One that lacks any of its contents is dropped.
    uint64_t bytes = 0;
    uint64_t bare = 0;  // those of the files that have no contents
  };

  Amount used;
  std::vector<Amount> dropped;
  bool damaged = false;  // some could not be read

  void add(const Drops& more);
};

// Reads one of the compared snapshots, by its place.
using ComparedSnapshots = std::function<Snapshot(size_t place)>;

// Runs a task whose state is a VersionRange of one source. The head has the first place, and the `later` snapshots
// those after it.
Drops countDrops(Repository& vault, SegmentCache& cache, const Task& task, size_t first_place, size_t later,
                 const ComparedSnapshots& load, Step& step);

struct Alarm {
  std::string snapshot;  // the first that has dropped too much
  std::string why;
};
// `later` has the ids.
std::optional<Alarm> judgeDrops(const Drops& drops, const std::vector<std::string>& later, uint32_t percent);

// The head from before the last 7 days' pulls, but none from before a pull that raised an alarm, or allowed more than
// `percent`: a person has judged that change. Nothing if it is `head` itself.
std::optional<SnapshotInfo> findBaseline(Repository& vault, const SnapshotInfo& head, uint32_t percent);

// Bears repeating.
void raiseAlarm(Repository& vault, const SnapshotInfo& head, const std::string& why);
// Those that nobody has released.
std::vector<Hold> standingAlarms(Repository& vault, const std::vector<Listed>& listing);

}  // namespace sheaf
