#pragma once

// A snapshot's names, rights and contents are of different moments, and together may let in somebody whom no moment
// did. So what has changed or moved late keeps its rights only if it has a witness: a moment at which it was as it is
// saved, and at which its way let in all whom the saved way does. What lies untouched below it shares that witness.
// (journal/a-witness-for-open-rights.md)

#include "backup/catchup/late_history.h"
#include "backup/walk/guards.h"

namespace sheaf {

struct LateEntry {
  ObjectId id;
  const ObjectRecord& record;
  const LateHistory& history;
};

struct Testimony {
  bool has_witness = true;
  ClosedWay lacking;  // the guards that it may have had as it was read, and that a saved way lacks
};

// For the objects of one task, which may be judged side by side.
class Witnesses {
 public:
  explicit Witnesses(CatchUpTools& tools) : tools_(tools) {}

  // Adds the testimony for one of its saved names.
  void hear(const LateEntry& entry, const Place& place, Testimony& all);
  // Whether the directory may have been behind a guard that its saved way lacks.
  bool mayBeHidden(ObjectId directory);
  bool isReached(ObjectId directory) { return !waysTo(directory).empty(); }

 private:
  // Of the history.
  enum Moment : uint8_t { kStart, kAny, kEnd, kMoments };

  struct Node {
    LateHistory history;
    std::vector<Place> places;  // in the catalog
    Attributes saved;
    std::array<ClosedWay, kMoments> rights;  // all that it may have had then
    bool is_unread = false;
  };
  // The directories of one saved way, each with its place on it.
  using Way = std::map<ObjectId, Place>;

  const Node& node(ObjectId directory);
  std::vector<Way> waysTo(ObjectId directory);
  // Whether it may have changed before the history began, and after the run last saw it.
  bool isUnsure(const Way& way);
  ClosedWay savedGuards(const Way& way);
  // All that may have stood at or above these directories.
  ClosedWay guardsAt(Moment moment, std::vector<ObjectId> directories, const Way& way);
  ClosedWay guardsOf(const LateEntry& entry, const Place& place, Moment moment, const Way& way);
  bool mayHaveUnknownName(const LateEntry& file, const Place& place, Moment moment);
  Testimony hear(const LateEntry& entry, const Place& place, const Way& way);
  Testimony hearOutdated(const LateEntry& file, const Place& place, const Way& way);
  bool hasOtherWitness(const LateEntry& entry, const Place& place, const Way& way);
  std::optional<ClosedWay> guardsLastNight(const LateEntry& file, const Place& place);

  CatchUpTools& tools_;
  GuardFinder last_guards_;
  std::map<ObjectId, Node> nodes_;
};

}  // namespace sheaf
