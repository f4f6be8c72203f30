// Applies exclude rules that depend on paths again below directories that moved. It reads only the
// catalog, and marks the names that the rules now judge otherwise, to be looked up again.

#include "backup/catchup/worker.h"
#include "backup/partition.h"

namespace sheaf {
namespace {

// Most hold a few names, and wait for the store.
constexpr size_t kDirectoriesAtOnce = 32;

void descend(const CatchUpTools& tools, ObjectId directory, Step& step) {
  const uint32_t weight = shareOf(tools.context.source.info().width, kDirectoriesAtOnce);
  step.spawn(makeTask(CatchUpTask::kApplyRules, Slice{prefixRange(idKey(directory))}, weight));
}

}  // namespace

void findMoved(CatchUpTools& tools, Rows rows, Step& step) {
  tools.fanOut(rows.size(), [&](size_t i) {
    if (tools.ancestry.connect(keyId(rows[i].key))) descend(tools, keyId(rows[i].key), step);
  });
}

void applyRules(CatchUpTools& tools, Rows rows, Step& step) {
  const Bytes prefix = tools.rulePath({keyId(rows[0].key), {}});
  // Leaving out what has been read can wait for the next run, which will know the path.
  const bool steady = tools.steady(keyId(rows[0].key));
  for (const BatchRow& entry : rows) {
    const Place place = parseNameKey(entry.key);
    const NameRow row = decodeName(entry.value);
    const bool excluded = tools.visitor.excluded(prefix + place.name, place, {row.id}, row.type);
    if (excluded != row.excluded && (steady || !excluded)) {
      step.put(kDirtyPlaces, placeKey(place), {});
    } else if (!row.excluded && row.type == FileType::kDirectory && tools.ancestry.placeOf(row.id) == place &&
               !tools.table(kMovedDirectories).get(idKey(row.id))) {
      // Until all is settled a directory may have two names, even one below itself. One of them counts.
      descend(tools, row.id, step);
    }
  }
}

}  // namespace sheaf
