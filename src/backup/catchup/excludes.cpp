// Applies exclude rules that depend on paths again below directories that moved. It reads only the
// catalog, and marks the names that the rules now judge otherwise, to be looked up again.

#include "backup/catchup/worker.h"

namespace sheaf {
namespace {

void descend(ObjectId directory, Step& step) {
  step.spawn(makeTask(CatchUpTask::kApplyRules, Slice{prefixRange(idKey(directory))}));
}

}  // namespace

void findMoved(CatchUpTools& tools, Rows rows, Step& step) {
  tools.fanOut(rows.size(), [&](size_t i) {
    if (tools.ancestry.reached(keyId(rows[i].key))) descend(keyId(rows[i].key), step);
  });
}

void applyRules(CatchUpTools& tools, Rows rows, Step& step) {
  const Bytes prefix = tools.rulePath({keyId(rows[0].key), {}});
  for (const BatchRow& entry : rows) {
    const Place place = parseNameKey(entry.key);
    const NameRow row = decodeName(entry.value);
    if (tools.visitor.excluded(prefix + place.name, place, {row.id}, row.type) != row.excluded) {
      step.put(kDirtyPlaces, placeKey(place), {});
    } else if (!row.excluded && row.type == FileType::kDirectory && tools.ancestry.placeOf(row.id) == place &&
               !tools.table(kMovedDirectories).get(idKey(row.id))) {
      // Until all is settled a directory may have two names, even one below itself. One of them counts.
      descend(row.id, step);
    }
  }
}

}  // namespace sheaf
