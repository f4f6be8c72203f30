// A migration gives an object a new id. To the catch-up the old one has left its place and the new one has come there.
// That is right for a migration before the first cut. If a later one matters, the catch-up takes new cuts.

#include "backup/catchup/worker.h"

namespace sheaf {
namespace {

constexpr size_t kRowsPerTask = 16384;

// Calls take(row) for the first rows of the task's range, and spawns the rest.
template <typename Take>
void takeRows(const CatchUpTools& tools, TableReader& table, BackupTask kind, Migration task, Step& step, Take take) {
  size_t count = 0;
  for (Cursor rows = table.scan(task.range); rows.row(); rows.next()) {
    if (++count > kRowsPerTask) {
      task.range.from = rows.row()->key;
      return step.spawn(makeTask(kind, task, taskWeight(tools.context)));
    }
    take(*rows.row());
  }
}

}  // namespace

// They get their new parent without a record of their own, if their ids stay.
void markOldEntries(CatchUpTools& tools, const Migration& task, Step& step) {
  takeRows(tools, tools.catalog.names, BackupTask::kMarkOldEntries, task, step,
           [&](const Row& row) { step.put(kDirtyPlaces, placeKey(parseNameKey(row.key)), {}); });
}

// The walk then reads the file only if its version has changed, and stores no chunk again.
void offerOldContents(CatchUpTools& tools, const Migration& task, Step& step) {
  takeRows(tools, tools.catalog.objects, BackupTask::kOfferOldContents, task, step, [&](const Row& row) {
    if (parseObjectKey(row.key).part == ObjectPart::kBacklink) return;
    step.put(kReusableTable, idKey(task.successor).append(row.key.substr(kIdBytes)), row.value);
  });
}

void joinMigrations(CatchUpTools& tools, Rows rows, Step& step) {
  tools.fanOut(rows.size(), [&](size_t i) {
    const ObjectId id = keyId(rows[i].key);
    const Migration task{keyId(rows[i].value), prefixRange(idKey(id))};
    const std::optional<ObjectRecord> record = tools.catalog.record(id);
    if (!record) return;
    if (record->attributes.type == FileType::kDirectory) return markOldEntries(tools, task, step);
    if (!tools.table(kDamagedTable).get(idKey(id))) offerOldContents(tools, task, step);
  });
}

// A call that found the old id dead, or met the new one, may have misled the catch-up. Elsewhere nothing can have.
void countLateMigrations(CatchUpTools& tools, Rows rows, Step& step) {
  tools.fanOut(rows.size(), [&](size_t i) {
    const auto [place, id] = parsePlaceKey(rows[i].key);
    const auto was_met = [&](ObjectId each) {
      return tools.catalog.record(each) || tools.table(kDeadObjects).get(idKey(each));
    };
    if (!was_met(id) && !was_met(place.parent)) return;
    if (tools.state.retakes < kMostRetakes) return step.count(kLateMigrationsCounter);
    putLookupFailed(step, place, ESTALE);
    // That note goes if the snapshot lacks its directory.
    putLookupFailed(step, {tools.catalog.root, "~migration"}, ESTALE);
  });
}

}  // namespace sheaf
