#pragma once

#include "repository/repository.h"
#include "table/reader.h"

namespace sheaf {

// The values of Repository::damagedFiles(). Where two reports name a file, the greater counts.
constexpr ByteView kBeingMended = "m";  // the chunks of its unfinished attempt are younger than the report
constexpr ByteView kNewlyDamaged = "n";

// Adds ids to Repository::damagedFiles(). `next` gives them in ascending order, and then nothing.
void reportDamage(Repository& repository, const std::string& source,
                  const std::function<std::optional<ObjectId>()>& next);

// Reports those of a run's `damaged` ids that its snapshot has not stored again, also in `~lost`.
void carryReports(Repository& repository, SegmentCache& cache, const Snapshot& snapshot, const Table& damaged);

// One object under "damage/". Throws Error(kDamaged) if it, or any of its rows, is unsound.
Table loadDamageReport(Repository& repository, const std::string& key);

}  // namespace sheaf
