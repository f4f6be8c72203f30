#include "backup/run/orphans.h"

namespace sheaf {

void dropIfNameless(Step& step, ObjectId id) { step.put(kOrphanTable, idKey(id), {}); }

Bytes deathKey(ObjectId id) { return idKey(id).append(OrphanRow::kDead); }

void dropUnusedChunks(Step& step, ObjectId id) { step.put(kOrphanTable, idKey(id).append(OrphanRow::kChunks), {}); }

void dropEntriesOfFile(Step& step, ObjectId id) { step.put(kOrphanTable, idKey(id).append(OrphanRow::kEntries), {}); }

void salvageObject(Step& step, ObjectId id) { step.put(kOrphanTable, idKey(id).append(OrphanRow::kBroken), {}); }

void countLinksByNames(Step& step, ObjectId id) {
  step.put(kOrphanTable, idKey(id).append(OrphanRow::kTooFewLinks), {});
}

void dropSurplusNames(Step& step, ObjectId id) {
  step.put(kOrphanTable, idKey(id).append(OrphanRow::kSurplusNames), {});
}

}  // namespace sheaf
