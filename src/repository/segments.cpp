#include "repository/segments.h"

#include "base/budget.h"
#include "base/retry.h"
#include "repository/twins.h"
#include "store/side_by_side.h"
#include "table/lists.h"
#include "table/roll.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

constexpr size_t kCopiesAtOnce = 12;
constexpr size_t kRemovalsAtOnce = 1000;

}  // namespace

void completeSegments(Store& store, Sealer& sealer, const Snapshot& snapshot) {
  Roll roll(store);
  Budget copies(kCopiesAtOnce);
  const Table entries = allEntries(snapshot.tables);
  // So that a folder is listed beside that of its twins.
  Group ahead;
  ahead.spawn([&] { parallelFor(entries.size(), kCopiesAtOnce, [&](size_t i) { roll.shows(entries[i].object, 0); }); });
  forEachObject(store, sealer, entries, [&](const Segment& segment) {
    const uint64_t size = segment.objectSize();
    if (roll.shows(twinKey(segment.object), size) && roll.shows(segment.object, size)) return;
    const Budget::Lease turn = copies.take();
    // Damage to an older snapshot's segment must not cost this one all its other rows.
    const auto check = [&](const Bytes& bytes) {
      if (!writtenBy({segment}, snapshot.info.id).empty()) authenticate(store, sealer, segment, bytes);
    };
    if (tolerate(Fault::kNotFound, [&] { completePair(store, segment.object, size, check); })) return;
    fail(Fault::kDamaged,
         "{} is missing, so the run cannot become a snapshot. Run `sheaf abort` and `sheaf check`, then back up again",
         segment.object);
  });
}

void removeUnnamedSegments(Store& store, Sealer& sealer, const Snapshot& published) {
  const std::string& run = published.info.id;
  NameSet named;
  const auto collect = [&] {
    forEachObject(store, sealer, writtenBy(allEntries(published.tables), run),
                  [&](const Segment& segment) { named.add(segment.object); });
  };
  // The snapshot may have been forgotten and pruned since.
  if (!tolerate(Fault::kDamaged, collect)) return;
  named.close();
  const auto sweep = [&](const std::string& folder) {
    std::vector<std::string> unused;
    listInParts(store, folder, [&](const Store::Entry& entry) {
      if (!named.contains(firstKey(entry.key))) unused.push_back(entry.key);
      if (unused.size() == kRemovalsAtOnce) store.remove(std::exchange(unused, {}));
    });
    store.remove(unused);
  };
  const std::string folder = stored::kSegments.folder(run);
  // A first backup writes twins before it knows that its catalog needs no repair.
  if (published.info.mode != BackupMode::kFull) return sweep(folder);
  sideBySide(store, [&] { sweep(folder); }, [&] { sweep(twinKey(folder)); });
}

}  // namespace sheaf
