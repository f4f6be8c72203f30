#include "browse/damage.h"

#include <algorithm>

#include "browse/file_reader.h"
#include "browse/tree_walk.h"
#include "store/unserved.h"

namespace sheaf {
namespace {

// Each costs the lookup of a path.
constexpr size_t kMostTraced = 10'000;

// Not if the bytes are only out of reach.
bool meetsDamage(const std::function<void()>& read) try {
  read();
  return false;
} catch (const Error& error) {
  if (error.fault() != Fault::kDamaged && error.fault() != Fault::kArchived) throw;
  return error.fault() == Fault::kDamaged && !isUnserved(error);
}

}  // namespace

ReportedFiles reportedFilesOf(Repository& repository, SnapshotReader& snapshot) {
  const SnapshotInfo& info = snapshot.snapshot().info;
  const Table reports = repository.damagedFiles(info.source);
  const auto is_newer = [&](const Listed& each) { return each.sequence > info.sequence && !each.forgotten(); };
  if (reports.empty() || std::ranges::any_of(repository.listing(info.source), is_newer)) return {};
  ReportedFiles files;
  TableReader reported(snapshot.cache(), reports);
  for (Cursor rows = reported.scan({}); rows.row() && files.ids.size() <= kMostTraced; rows.next())
    files.ids.push_back(keyId(rows.row()->key));
  files.may_be_any = std::erase(files.ids, ObjectId{}) > 0 || files.ids.size() > kMostTraced;
  return files;
}

DamageSearch::DamageSearch(Repository& repository, const std::vector<PackId>& suspects)
    : suspects_(suspects.begin(), suspects.end()), contents_(repository.store(), repository.sealer()) {}

bool DamageSearch::isDamaged(SnapshotReader& snapshot, ObjectId id, const ObjectRecord& record) {
  if (suspects_.empty() || record.attributes.type != FileType::kRegular || record.data == ObjectRecord::kMissing)
    return false;
  return meetsDamage([&] {
    forEachPiece(snapshot, id, record, {0, record.attributes.size}, [&](const FilePiece& piece) {
      if (suspects_.contains(piece.chunk.content.pack)) readPieceUnnoted(contents_, piece);
      return true;
    });
  });
}

bool DamageSearch::hasDamageBelow(SnapshotReader& snapshot, const Bytes& path) {
  if (suspects_.empty()) return false;
  bool has = false;
  const auto search = [&] {
    const auto likely = pathWithin(last_found_, path) ? snapshot.find(last_found_) : std::nullopt;
    has = likely && isDamaged(snapshot, likely->id, likely->record);
    if (has) return;
    walkTree(snapshot, snapshot.resolve(path).id, path, {}, [&](const Bytes& each, const SnapshotEntry& entry) {
      has = isDamaged(snapshot, entry.id, entry.record);
      if (has) last_found_ = each;
      return !has;
    });
  };
  return meetsDamage(search) || has;
}

}  // namespace sheaf
