#pragma once

// A night's changes touch most pages of the objects table, so each stage that looks its objects up reads
// all of it. The first one notes what it saw. Later ones read that, and the few rows written since.

#include "backup/run/context.h"

namespace sheaf {

// What it takes to give an object names, or to drop it.
struct ObjectSummary {
  FileType type = FileType::kUnknown;
  uint64_t links = 0;
  bool old = false;
  bool missing = false;
  bool bare = true;  // it has no rows but its record and backlinks
  std::vector<Place> places;
};

// `objects` is at the object's record, and is moved past its backlinks.
ObjectSummary readSummary(Cursor& objects, const ObjectRecord& record,
                          const std::function<void(const Row&)>& passed = {});
void noteSummary(Step& step, ObjectId id, const ObjectSummary& summary);

class Summaries {
 public:
  Summaries(SegmentCache& cache, const Tables& tables);

  // By the keys of some ids, which ascend: as the catalog has each now. Nothing means that the catalog must be asked.
  std::vector<std::optional<ObjectSummary>> of(const std::vector<Bytes>& ids);

 private:
  TableReader noted_;
  TableReader recent_;
};

}  // namespace sheaf
