#include "backup/kinship.h"

#include "base/retry.h"
#include "engine/partition.h"
#include "format/catalog.h"
#include "table/reader.h"

namespace sheaf {
namespace {

constexpr size_t kNamesTried = 1000;

// Any name will do on the same server, since users may clear out the top of their tree. A name that cannot be looked
// up counts as there.
bool hasNamesOf(Repository& repository, Source& source, const Snapshot& snapshot, bool other_server) {
  std::unique_ptr<Directory> root;
  if (!source.openDirectory(source.info().root, root).ok()) return true;
  SegmentCache cache(repository.store(), repository.sealer());
  TableReader names(cache, tableOf(snapshot.tables, kNamesTable));
  size_t tried = 0;
  size_t found = 0;
  for (Cursor rows = names.scan(prefixRange(idKey(snapshot.root))); rows.row() && tried < kNamesTried; rows.next()) {
    Handle handle;
    FileType type = FileType::kUnknown;
    ++tried;
    if (!root->lookUp(parseNameKey(rows.row()->key).name, handle, type).gone()) ++found;
    if (found > 0 && !other_server) return true;
  }
  return tried == 0 || (found > 0 && 2 * found >= tried);
}

}  // namespace

Kinship kinshipWith(Repository& repository, Source& source, const Snapshot& snapshot, ByteView identity) {
  const SourceInfo& now = source.info();
  const RunFacts& then = snapshot.facts;
  const Kinship kinship = source.kinship(identity);
  if (kinship == Kinship::kOther || (kinship == Kinship::kSame && !now.identity_is_weak)) return kinship;
  if (kinship == Kinship::kSame && !now.birth.empty() && !then.birth.empty()) {
    return now.birth == then.birth ? kinship : Kinship::kOther;
  }
  const bool other_server = !then.server.empty() && then.server != now.server;
  bool has_names = true;
  // Damage to the catalog is for the run to meet.
  tolerate(Fault::kDamaged, [&] {
    tolerate(Fault::kNotFound, [&] { has_names = hasNamesOf(repository, source, snapshot, other_server); });
  });
  return has_names ? kinship : Kinship::kOther;
}

}  // namespace sheaf
