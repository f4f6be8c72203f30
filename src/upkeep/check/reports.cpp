#include "upkeep/check/reports.h"

#include <algorithm>

#include "backup/seal/stored_objects.h"
#include "browse/snapshot_reader.h"
#include "format/lost.h"
#include "repository/damage.h"
#include "repository/sealed_object.h"
#include "upkeep/extract/members.h"
#include "upkeep/scratch.h"

namespace sheaf {
namespace {

constexpr size_t kIdsAtOnce = 1 << 20;

std::set<PackId> packsOf(SnapshotReader& snapshot, ObjectId id) {
  std::set<PackId> packs;
  forEachContent(snapshot.objects(), prefixRange(idKey(id)), [&](ByteView, const ContentRef& content, bool) {
    packs.insert(content.pack);
    return true;
  });
  return packs;
}

class Heirs {
 public:
  Heirs(Repository& repository, SegmentCache& cache, std::string source)
      : repository_(repository), source_(std::move(source)) {
    // A backup notices by itself that it cannot read its base's manifest.
    lossIn([&] { newest_.emplace(cache, withLost(repository.load(repository.findSnapshot("latest", source_)))); });
  }

  void add(SnapshotReader& snapshot, ObjectId id, const std::function<bool(const PackId&)>& has_failed) {
    const auto find = [&] {
      std::set<PackId> packs = packsOf(snapshot, id);
      if (std::ranges::any_of(packs, has_failed)) std::erase_if(packs, std::not_fn(has_failed));
      for (const ObjectId heir : {id, newest_->find(snapshot.pathOf(id)).value_or(SnapshotEntry{.id = id}).id}) {
        const std::set<PackId> own = packsOf(*newest_, heir);
        // A drill may find a hole or an empty file wrong.
        if (packs.empty() ? snapshot.record(id) == newest_->record(heir)
                          : std::ranges::any_of(own, [&](const PackId& pack) { return packs.contains(pack); }))
          ids_.insert(heir);
      }
    };
    if (newest_ && damageIn(find)) ids_.insert(id);
    if (ids_.size() >= kIdsAtOnce) report();
  }

  void report() {
    reportDamage(repository_, source_,
                 [&] { return ids_.empty() ? std::nullopt : std::optional(ids_.extract(ids_.begin()).value()); });
  }

 private:
  Repository& repository_;
  std::string source_;
  std::optional<SnapshotReader> newest_;
  std::set<ObjectId> ids_;
};

}  // namespace

void reportHeirs(Repository& repository, const Snapshot& snapshot, const std::function<bool(const PackId&)>& has_failed,
                 const std::function<std::optional<ObjectId>()>& next) {
  SegmentCache cache(repository.store(), repository.sealer());
  SnapshotReader reader(cache, snapshot);
  Heirs own(repository, cache, snapshot.info.source);
  std::optional<Heirs> of_origin;
  if (!snapshot.info.extract_of.empty()) of_origin.emplace(repository, cache, snapshot.info.extract_of);
  while (const std::optional<ObjectId> id = next()) {
    own.add(reader, *id, has_failed);
    if (of_origin) of_origin->add(reader, *id, has_failed);
  }
  own.report();
  if (of_origin) of_origin->report();
}

void endReports(Repository& repository, const SnapshotInfo& newest, const std::set<PackId>& suspects,
                const std::vector<std::string>& keys) {
  SegmentCache cache(repository.store(), repository.sealer());
  const auto isExplained = [&](const Table& rows) {
    SnapshotReader snapshot(cache, withLost(repository.load(newest)));
    TableReader reported(cache, rows);
    for (Cursor ids = reported.scan({}); ids.row() != nullptr; ids.next()) {
      if (std::ranges::none_of(packsOf(snapshot, keyId(ids.row()->key)),
                               [&](const PackId& pack) { return suspects.contains(pack); }))
        return false;
    }
    return true;
  };
  const bool is_backed_up = newest.extract_of.empty() && !newest.arrival;
  // Once a later one has been given up, the next backup stores everything again anyway.
  const auto is_later = [&](const Listed& listed) { return listed.sequence > newest.sequence && listed.forgotten(); };
  const bool is_awaited = is_backed_up && std::ranges::none_of(repository.listing(newest.source), is_later);
  for (const std::string& key : keys) {
    lossIn([&] {
      const Table rows = loadDamageReport(repository, key);
      if (is_awaited && !isExplained(rows)) return;
      removeWithTwins(repository.store(), {key});
      // An open backup may be reading its rows.
      for (const Segment& segment : is_backed_up ? Table() : rows) {
        if (!segment.object.empty()) removeWithTwins(repository.store(), {segment.object});
      }
    });
  }
}

}  // namespace sheaf
