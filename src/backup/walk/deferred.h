#pragma once

// Work that needs all of a stage's tasks to have ended, or that must be done once for an object
// however often it was met. A stage writes it to kDeferredTable, and the next one does it, by id.

#include "backup/run/planner.h"
#include "backup/walk/attempts.h"

namespace sheaf {

void deferFile(const FileTask& file, Step& step);
void deferAttempt(const Attempt& attempt, Step& step);
// What the ranges of an attempt report: see Findings.
void spoilAttempt(const ChunkRows& attempt, Outcome outcome, Step& step);
void reportGrowth(const ChunkRows& attempt, Step& step);
void reportOutdatedDigest(const ChunkRows& attempt, Step& step);
// Lists the directory again from its start, in one go.
void deferStream(const Node& directory, Step& step);
// Takes the directory's entries from kSeenTable.
void deferCompare(const Node& directory, Step& step);

// An entry that a lookup has not found. It is not written until that is confirmed (backup/walk/unfound.h).
struct UnfoundEntry {
  Entry entry;
  Outcome outcome;
};
// All batches of a large directory share the listings for that.
void deferDoubt(const Node& directory, const UnfoundEntry& doubt, Step& step);
// Those of a task of the kind kDoubts, by name, each with what the catalog holds by now.
std::vector<UnfoundEntry> deferredDoubts(Walk& walk, const NamesTask& task);

void planDeferred(Planner& run);
void runDeferred(Walk& walk, const KeyRange& range, Step& step);

}  // namespace sheaf
