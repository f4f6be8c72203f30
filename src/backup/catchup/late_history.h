#pragma once

#include "backup/catchup/worker.h"

namespace sheaf {

// One object's rows in kLateHistory: what happened to it from just before the first cut to the last reading of the
// logs.
class LateHistory {
 public:
  LateHistory(CatchUpTools& tools, ObjectId id) {
    for (Cursor rows = tools.table(kLateHistory).scan(prefixRange(idKey(id))); rows.row(); rows.next()) {
      LateMark mark = parseLateMark(rows.row()->key, rows.row()->value);
      moved_between_cuts |= mark.kind == LateMark::kArrived && mark.records == 0;
      places_[mark.kind].insert(std::move(mark.place));
    }
  }

  const std::set<Place>& at(LateMark::Kind kind) const { return places_[kind]; }
  bool has(LateMark::Kind kind) const { return !at(kind).empty(); }
  bool cameTo(const Place& place) const { return at(LateMark::kArrived).contains(place); }
  bool left(const Place& place) const { return at(LateMark::kDeparted).contains(place); }
  bool hasMoved() const { return has(LateMark::kArrived) || has(LateMark::kDeparted) || has(LateMark::kFallback); }

  bool moved_between_cuts = false;  // or before

 private:
  std::array<std::set<Place>, LateMark::kKinds> places_;
};

}  // namespace sheaf
