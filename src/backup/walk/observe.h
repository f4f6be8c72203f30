#pragma once

// Finding out what decide() asks for. Nothing here writes a row.

#include "backup/walk/decide.h"
#include "backup/walk/walk.h"

namespace sheaf {

// One filesystem can be mounted in many places, each of which is an empty directory of its own.
ObjectId mountPointId(ObjectId parent, ByteView name);
// Whether a mount that covers the object, or its own mount's absence, would cost anything.
bool hasEntriesOrBytes(CatalogView& catalog, ObjectId id);

// Answers that were fetched ahead, for many entries at once.
struct Prefetched {
  std::optional<ByteView> record;   // of Entry::guess(); empty if the catalog has none
  EntryCapture* capture = nullptr;  // stands for the first try
  std::optional<bool> unchanged;
};

// What the listing tells.
Facts listedFacts(const Source& source, const Filter& filter, const Node& parent, const Entry& entry);
// Adds what `facts.capture` tells.
void learnFromCapture(const Filter& filter, const Node& parent, Outcome outcome, Facts& facts);

void observe(Need need, Walk& walk, Directory& directory, const Node& parent, const Prefetched& prefetched,
             Facts& facts);

// What Need::kStatus asks the source. It points into `facts`.
KnownFile knownFile(const Facts& facts);
// The request for an entry that the catalog knows nothing of, unless that depends on the entry.
std::optional<CaptureRequest> requestForNew(Walk& walk, const Node& parent);

// The request points into `previous`.
CaptureRequest requestFor(Walk& walk, const std::optional<Previous>& previous, uint64_t read_limit);

}  // namespace sheaf
