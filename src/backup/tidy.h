#pragma once

// Removing rows that have become useless. A stage names the objects in kLooseTable, and a later one,
// with no walk under way, looks at each. dropIfNameless() is in catalog_view.h.

#include "backup/outlines.h"
#include "engine/partition.h"

namespace sheaf {

// Drops the chunks of every attempt but the record's.
void dropUnusedChunks(Step& step, ObjectId id);
// Leaves one name to an object that was met in several places as it moved.
void keepOneName(Step& step, ObjectId id);

// For advance(): true if there is such work, which is then the stage.
bool planTidy(SegmentCache& cache, Stage& stage, size_t width);
// Where one stage lists a name twice and finds two objects, one row wins and both backlinks stay. These
// tasks erase the loser's, also where the whole directory has been dropped since.
void planMending(SegmentCache& cache, Stage& stage, uint64_t base_stamp, size_t width);

class Tidier {
 public:
  Tidier(SegmentCache& cache, const Stage& stage, const BackupState& state, CatalogView& catalog, size_t width);

  void tidy(const KeyRange& range, Step& step);
  void drop(ByteView task, Step& step);
  void mendBacklinks(const KeyRange& range, Step& step);

 private:
  void dropRows(ObjectId id, const KeyRange& range, std::optional<uint64_t> keep_attempt, Step& step);
  void dropIfDetached(ObjectId id, Step& step);
  void takeName(ObjectId id, const Place& place, Step& step);
  void dropEntries(const KeyRange& range, Step& step);
  void trimNames(ObjectId id, Step& step);
  size_t depthOf(ObjectId directory);

  const BackupState& state_;
  CatalogView& catalog_;
  TableReader loose_;
  TableReader changed_;
  Outlines outlines_;
  Partitioning tidying_;
  size_t width_;
};

}  // namespace sheaf
