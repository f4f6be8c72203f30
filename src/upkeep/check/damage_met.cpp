#include "upkeep/check/damage_met.h"

#include "backup/seal/stored_objects.h"
#include "base/warnings.h"
#include "browse/damage.h"
#include "browse/file_reader.h"
#include "browse/tree_walk.h"
#include "format/lost.h"
#include "format/pack_place.h"
#include "repository/damage.h"
#include "repository/sealed_object.h"
#include "upkeep/check/notes.h"
#include "upkeep/check/reports.h"
#include "upkeep/extract/members.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

constexpr size_t kMostPacks = 100'000;
constexpr size_t kMostFiles = 100'000;

void reportFilesIn(Repository& repository, const SnapshotInfo& info, const std::set<PackId>& packs) {
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader snapshot(cache, withLost(repository.load(info)));
  TableReader reported(cache, repository.damagedFiles(info.source));
  DamageSearch search(repository, {packs.begin(), packs.end()});
  std::set<ObjectId> files;
  const auto report = [&] {
    reportDamage(repository, info.source,
                 [&] { return files.empty() ? std::nullopt : std::optional(files.extract(files.begin()).value()); });
  };
  ObjectId last;
  forEachContent(snapshot.objects(), {}, [&](ByteView key, const ContentRef& content, bool unfinished) {
    if (unfinished || !packs.contains(content.pack) || std::exchange(last, keyId(key)) == keyId(key)) return true;
    if (!reported.get(idKey(last)) && search.isDamaged(snapshot, last, snapshot.requireRecord(last)))
      files.insert(last);
    if (files.size() == kMostFiles) report();
    return true;
  });
  report();
}

}  // namespace

void DamageMet::add(SnapshotReader& snapshot, const std::function<Bytes()>& path) {
  met_ = true;
  if (packs_.size() == kMostPacks) return;
  try {
    const std::optional<SnapshotEntry> file = snapshot.find(path());
    if (!file || file->record.attributes.type != FileType::kRegular) return;
    if (files_.empty()) snapshot_ = snapshot.snapshot();
    if (files_.size() < kMostFiles) files_.insert(file->id);
    forEachPiece(snapshot, file->id, file->record, {0, file->record.attributes.size}, [&](const FilePiece& piece) {
      if (piece.chunk.content.size > 0) packs_.insert(piece.chunk.content.pack);
      return packs_.size() < kMostPacks;
    });
  } catch (const Error& error) {
    // Every check reads the whole catalog.
    untraced_ |= error.fault() != Fault::kDamaged;
  }
}

void DamageMet::addBelow(Repository& repository, SnapshotReader& snapshot, const Bytes& path,
                         const std::function<void(const Bytes& path)>& found) {
  untraced_ = met_ = true;
  const std::vector<PackId> noted = loadCheckRecord(repository).value_or(CheckRecord{}).damaged_packs;
  DamageSearch search(repository, noted);
  const auto visit = [&](const Bytes& each, const SnapshotEntry& entry) {
    if (!search.isDamaged(snapshot, entry.id, entry.record)) return true;
    add(snapshot, [&] { return each; });
    found(each);
    return files_.size() < kMostFiles;
  };
  if (!noted.empty()) damageIn([&] { walkTree(snapshot, snapshot.resolve(path).id, path, {}, visit); });
}

void DamageMet::tell(Repository& repository) const {
  if (!met_) return;
  bool noted = !untraced_ && packs_.size() < kMostPacks;
  try {
    // The reading itself has noted those.
    const std::vector<PackId> known = loadCheckRecord(repository).value_or(CheckRecord{}).damaged_packs;
    const std::set failed(known.begin(), known.end());
    if (!packs_.empty()) addSuspects(repository, snapshot_.info, {packs_.begin(), packs_.end()});
    auto file = files_.begin();
    const auto next = [&] { return file == files_.end() ? std::nullopt : std::optional(*file++); };
    if (!files_.empty())
      reportHeirs(repository, snapshot_, [&](const PackId& pack) { return failed.contains(pack); }, next);
  } catch (const Error&) {
    // A reader need not be able to write.
    noted = false;
  }
  warnUser(fmt::format(
      "`sheaf check{0}` names what is damaged, and has the next backup store it again; `sheaf check{0} --repair --from "
      "COPY` mends it",
      noted ? "" : " --read-data"));
}

DamageListener DamagedReads::listener() {
  return [this](const Snapshot& snapshot, ObjectId file, const PackId& pack) {
    const std::scoped_lock lock(mutex_);
    if (known_.size() == kMostFiles || !known_.emplace(snapshot.info.id, file, pack).second) return;
    Failures& failures = unreported_.try_emplace(snapshot.info.id, snapshot).first->second;
    failures.files.insert(file);
    failures.packs.insert(pack);
  };
}

void DamagedReads::report(Repository& repository) {
  const Budget::Lease turn = reporting_.take();
  std::unique_lock lock(mutex_);
  auto due = std::exchange(unreported_, {});
  lock.unlock();
  for (auto& [id, failures] : due) {
    auto file = failures.files.begin();
    try {
      reportHeirs(
          repository, failures.snapshot, [&](const PackId& pack) { return failures.packs.contains(pack); },
          [&] { return file == failures.files.end() ? std::nullopt : std::optional(*file++); });
    } catch (const Error&) {
      // A reader need not be able to write. The next failure tries again.
      const std::scoped_lock again(mutex_);
      known_.clear();
    }
  }
}

void noteSuspectsIn(Repository& repository, TableReader& rows, const std::function<ByteView(ByteView key)>& pack_in) {
  std::set<PackId> packs;
  for (Cursor cursor = rows.scan({}); cursor.row() != nullptr && packs.size() < kMostPacks; cursor.next()) {
    if (const ByteView key = pack_in(cursor.row()->key); !key.empty()) packs.insert(packOfKey(key));
  }
  if (packs.empty()) return;
  for (const PackId& known : loadCheckRecord(repository).value_or(CheckRecord{}).damaged_packs) packs.erase(known);
  if (packs.empty()) return;
  tryWriting("the damage", [&] {
    putSealed(repository.store(), repository.sealer(), stored::kFindings.key(randomName()),
              CheckRecord{.damaged_packs = {packs.begin(), packs.end()}});
  });
}

void reportFilesOfSuspects(Repository& repository) {
  const std::set<PackId> packs = loadCheckRecord(repository).value_or(CheckRecord{}).untraced_packs;
  if (packs.empty()) return;
  std::map<std::string, SnapshotInfo> newest;
  for (const SnapshotInfo& info : repository.snapshots([](const Error& /*damage*/) {})) newest[info.source] = info;
  for (const auto& [source, info] : newest)
    tryWriting("the damaged files", [&] { lossIn([&] { reportFilesIn(repository, info, packs); }); });
}

}  // namespace sheaf
