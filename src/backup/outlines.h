#pragma once

// A night's changes touch most pages of the objects table, so each stage that looks its objects up reads
// all of it. The first one notes what it saw. Later ones read that, and the few rows written since.

#include "backup/context.h"

namespace sheaf {

// What it takes to give an object names, or to drop it.
struct Outline {
  FileType type = FileType::kUnknown;
  uint64_t links = 0;
  bool old = false;
  bool missing = false;
  bool bare = true;  // it has no rows but its record and backlinks
  std::vector<Place> places;
};

// `objects` is at the object's record, and is moved past its backlinks.
Outline readOutline(Cursor& objects, const ObjectRecord& record);
void noteOutline(Step& step, ObjectId id, const Outline& outline);

class Outlines {
 public:
  Outlines(SegmentCache& cache, const Tables& tables);

  // For one fiber, which asks for ascending ids.
  class Scan {
   public:
    Scan(Outlines& outlines, KeyRange range);
    // As the catalog has it now. Nothing means that the catalog must be asked.
    std::optional<Outline> seek(ObjectId id);

   private:
    Outlines& outlines_;
    KeyRange range_;
    Cursor noted_;
    std::optional<Cursor> recent_;
  };

 private:
  TableReader noted_;
  TableReader recent_;
};

}  // namespace sheaf
