#pragma once

// Copying the segments, lists and manifests of snapshots. What they share in the origin they share in the copy.

#include "upkeep/copy/state.h"

namespace sheaf::copy {

// A short name for a segment of the origin, which the keys of its copies start with.
std::string originOf(const Segment& segment);
// The copies among entries of the destination, by that name.
std::map<std::string, Table> copiesIn(const Table& entries);
// The task that gives a segment of the origin a row in kSegments. `copies` are the destination's, if it has any.
Task copyingTask(const Segment& segment, const Table& copies);

// The state of the task that plans the copies of an entry's segments, and of that which then writes its list.
struct ListCopy {
  Segment entry;
  Table known;  // the entries of the destination's newest snapshot that may be, or hold, copies of these
};

// The run's sifted catalogs, and the tables of its filters, which have the erased names. The `last` ones have none, and
// stay, since the run may be concluded again.
void removeScratch(Repository& copy, const std::string& run, const Tables& last);

// Those tasks, in one walker.
class CatalogCopier {
 public:
  // All must outlive it, but for the stage.
  CatalogCopier(Repository& origin, SegmentCache& origin_cache, Repository& destination, const Stage& stage,
                Services& services);

  void measureListed(const ListCopy& copy, Step& step);
  void planListed(const ListCopy& copy, Step& step);
  void copySegment(const Segment& segment, Step& step);
  void keepSegment(const Segment& segment, const Table& copies, Step& step);
  void copyList(const ListCopy& copy, Step& step);
  // Gives the snapshot its row in kManifests.
  void translate(const SnapshotInfo& info, Step& step);

 private:
  // Each segment of the entry, with the copies that the destination has of it.
  void visitListed(const ListCopy& copy, const std::function<void(const Segment&, const Table&)>& visit);
  Table rewrite(const Segment& segment);
  Table segmentsOf(const Segment& entry);
  Table translated(const Table& entries);

  Repository& origin_;
  SegmentCache& origin_cache_;
  Repository& destination_;
  Services& services_;
  TableReader segments_;
};

}  // namespace sheaf::copy
