#pragma once

// Lists stand between a large table and its segments, so that plans, checkpoints and manifests stay small. A list is an
// object that holds a Table of segments, and no list. The entry that names it sums them up (docs/format.md).

#include <map>

#include "crypto/sealer.h"
#include "store/store.h"
#include "table/table.h"

namespace sheaf {

// The entry for a new list of these segments. It does not wait.
Segment writeList(const Table& segments, uint64_t layer, Sealer& sealer, ObjectSink& sink);
// As few lists as hold these segments in their order, of equal length.
Table writeLists(const Table& segments, uint64_t layer, Sealer& sealer, ObjectSink& sink);

// For what a stage is writing: once `table` names many segments itself, moves all of them into lists, and returns
// them. It does not wait.
Table gatherLoose(Table& table, Sealer& sealer, ObjectSink& sink);

// All segments of a list as they are stored, from its twin if need be. Throws Error(kDamaged).
Table readList(Store& store, Sealer& sealer, const Segment& list);
// Throws Error(kDamaged) unless the bytes hold what the entry says.
Table openList(Sealer& sealer, const Segment& list, ByteView sealed);

// Visits the segments whose rows make up the table, in no order, each with its layer. It holds only a few lists at a
// time.
void forEachSegment(Store& store, Sealer& sealer, const Table& table, const std::function<void(Segment)>& visit);

// Visits all that the table needs in the store: each list, and then its segments, but none that is inlined. Calls may
// wait, and many run at once.
void forEachObject(Store& store, Sealer& sealer, const Table& table, const std::function<void(const Segment&)>& visit);

// Those of all tables of a stage or a snapshot.
Table allEntries(const std::map<uint8_t, Table>& tables);
// The entries whose objects a run has written. Only such a list can hold a segment of that run, while it is open.
Table writtenBy(const Table& table, const std::string& run);
bool wasWrittenBy(const Segment& segment, const std::string& run);

}  // namespace sheaf
