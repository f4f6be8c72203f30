#pragma once

// Damage belongs to stored bytes, and the check's record has their packs (notes.h). A source's reports
// (repository/damage.h) only say which files of its newest snapshot refer to those bytes.

#include <set>

#include "format/content_ref.h"
#include "repository/repository.h"

namespace sheaf {

// For files that have failed in `snapshot`, as those ids or under their paths: reports the ones in the newest snapshot
// that share the bytes. Of an extract, the source that it is made of is told too. `next` gives the ids.
void reportHeirs(Repository& repository, const Snapshot& snapshot, const std::function<bool(const PackId&)>& has_failed,
                 const std::function<std::optional<ObjectId>()>& next);

// For a check that has found the catalog of `newest` sound, has read all `suspects`, and has since reported what is
// still damaged. `keys` are the source's reports from before that. One that a backup will deal with ends only if all of
// its files lay in those packs: a drill also reports what differs from the source.
void endReports(Repository& repository, const SnapshotInfo& newest, const std::set<PackId>& suspects,
                const std::vector<std::string>& keys);

}  // namespace sheaf
