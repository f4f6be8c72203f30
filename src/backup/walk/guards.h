#pragma once

// The closed directories on the way to a place, which keep what lies there from others.

#include "backup/walk/walk.h"

namespace sheaf {

using ClosedWay = std::vector<Attributes>;

// Whether `present` shuts out all whom `earlier` did.
bool guardAsWell(const ClosedWay& present, const ClosedWay& earlier);

// Closes a directory whose record stays as it is, if that lets in more than it does now. Before anything is read below.
void heedNarrowedRights(Walk& walk, const Handle& directory, Step& step, Time ctime = {});

class GuardFinder {
 public:
  // Those at and above a directory. Nothing if the root does not reach it. It must always be given the same catalog.
  std::optional<ClosedWay> of(CatalogView& catalog, ObjectId directory);

 private:
  std::map<ObjectId, std::optional<ClosedWay>> known_;
};

}  // namespace sheaf
