#pragma once

// A guess never replaces anything: these refuse a restore whose words may mean something else than their user did.

#include "cli/arguments/path_list.h"
#include "cli/arguments/snapshot_choice.h"
#include "restore/restore.h"

namespace sheaf {

// Whether it is "latest" or a date.
bool choosesByTime(const SnapshotChoice& choice);
// Whether neither --source, an id nor an absolute path says which source is meant. `hint` is a typed path, if any.
bool leavesSourceOpen(Session& session, const SnapshotChoice& choice, ByteView hint);
// Those that have had `target` at that path from their root; with none, at any.
std::set<std::string> sourcesAt(Session& session, const std::string& target, std::optional<ByteView> path);

// These throw Error(kUsage).
// For a source that was left open: the target must not be another one's place. `path` is what becomes the target.
void checkSource(Session& session, const RestoreParameters& parameters, ByteView path);
// TARGET stands for the snapshot's root. Where the source's root has been widened or narrowed, it may be another one.
void checkRoot(Session& session, const SnapshotInfo& snapshot, const std::string& target);
// A pattern that misses what it was meant for would leave that to be overwritten. `paths` are the chosen ones.
void checkExcludes(SnapshotReader& snapshot, const RestoreParameters& parameters, const std::string& typed_target,
                   PathList& paths);

// For a project that has been renamed: patterns that leave out of its old path what these would of its new one.
std::vector<std::string> patternsForOldPath(const std::vector<std::string>& patterns, ByteView old_path,
                                            ByteView new_path);

}  // namespace sheaf
