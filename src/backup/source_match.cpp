#include "backup/source_match.h"

#include "backup/run/handover.h"
#include "backup/run/stand_ins.h"
#include "base/retry.h"
#include "engine/partition.h"
#include "format/catalog.h"
#include "source/identity/identity.h"
#include "table/reader.h"

namespace sheaf {
namespace {

constexpr size_t kNamesTried = 1000;

// Any name will do on the same server, since users may clear out the top of their tree. A name that cannot be looked
// up counts as there. With `by_ids`, a root that had directories must also have one of its objects, since shares are
// often laid out alike.
bool hasNamesOf(Repository& repository, Source& source, const Snapshot& snapshot, bool other_server, bool by_ids) {
  std::unique_ptr<Directory> root;
  if (!source.openDirectory(source.info().root, root).ok()) return true;
  SegmentCache cache(repository.store(), repository.sealer());
  TableReader names(cache, tableOf(snapshot.tables, kNamesTable));
  size_t tried = 0;
  size_t found = 0;
  bool has_same = !by_ids;
  bool has_other_directory = false;
  for (Cursor rows = names.scan(prefixRange(idKey(snapshot.root))); rows.row() && tried < kNamesTried; rows.next()) {
    Handle handle;
    FileType type = FileType::kUnknown;
    const NameRow saved = decodeName(rows.row()->value);
    const Outcome outcome = root->lookUp(parseNameKey(rows.row()->key).name, handle, type);
    ++tried;
    if (!outcome.gone()) ++found;
    const bool tells = !saved.excluded && !isStandIn(saved.id) && !isOnCrossedMount(handle.id);
    has_same |= tells && !outcome.gone() && (!outcome.ok() || handle.id == saved.id);
    has_other_directory |= tells && saved.type == FileType::kDirectory;
    if (found > 0 && has_same && !other_server) return true;
  }
  return tried == 0 || (found > 0 && (has_same || !has_other_directory) && (!other_server || 2 * found >= tried));
}

// A pool that is called by its members gets another name with one more or less. One of its disks then tells.
bool isSamePool(Source& source, const Snapshot& snapshot, ByteView identity) {
  const SourceInfo& now = source.info();
  const auto place = [](ByteView whole, ObjectId root) {
    return whole.substr(posix::filesystemIn(whole, root).size());
  };
  if (now.trust.ids != Trust::Ids::kByPath || place(identity, snapshot.root) != place(now.identity, now.root.id))
    return false;
  const std::vector<KnownPool> pools = readHandover(snapshot).pools;
  const auto known = std::ranges::find(pools, now.root.id, &KnownPool::top);
  ObjectId found;
  Pool pool;
  if (known == pools.end() || known->pool.members.empty() || !source.askPool(now.root, "", found, pool).ok())
    return false;
  return std::ranges::any_of(pool.members, [&](const Pool::Member& member) {
    return !member.is_down && std::ranges::count(known->pool.members, member.disk, &Pool::Member::disk) > 0;
  });
}

}  // namespace

SourceMatch matchWith(Repository& repository, Source& source, const Snapshot& snapshot, ByteView identity) {
  const SourceInfo& now = source.info();
  const RunFacts& then = snapshot.facts;
  SourceMatch source_match = source.source_match(identity);
  const bool is_renamed = source_match == SourceMatch::kOther || (!then.server.empty() && then.server != now.server);
  const bool is_same_pool = is_renamed && isSamePool(source, snapshot, identity);
  if (is_same_pool) source_match = SourceMatch::kSame;
  if (source_match == SourceMatch::kOther || (source_match == SourceMatch::kSame && !now.identity_is_weak))
    return source_match;
  if (source_match == SourceMatch::kSame && !now.birth.empty() && !then.birth.empty()) {
    return now.birth == then.birth ? source_match : SourceMatch::kOther;
  }
  const bool other_server = is_renamed && !is_same_pool;
  const bool by_ids = source_match == SourceMatch::kSame && now.ids_tell_shares;
  bool has_names = true;
  // Damage to the catalog is for the run to meet.
  tolerate(Fault::kDamaged, [&] {
    tolerate(Fault::kNotFound, [&] { has_names = hasNamesOf(repository, source, snapshot, other_server, by_ids); });
  });
  return has_names ? source_match : SourceMatch::kOther;
}

}  // namespace sheaf
