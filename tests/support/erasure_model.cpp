#include "support/erasure_model.h"

#include "browse/projects.h"
#include "engine/partition.h"
#include "repository/bundles.h"
#include "repository/joined_bundle.h"
#include "repository/pack.h"
#include "repository/pack_tables.h"
#include "repository/sealed_object.h"
#include "table/lists.h"
#include "upkeep/filter/trail.h"

namespace sheaf {
namespace {

using Places = std::set<Place>;

// How a stored trail's keys for it begin.
Bytes keyOf(const ContentRef& piece) { return packRowKey(piece.pack) + encode(std::pair(piece.block, piece.offset)); }

std::vector<Place> entriesOf(const SnapshotRows& rows, ObjectId directory) {
  std::vector<Place> entries;
  for (auto name = rows.names.lower_bound({directory}); name != rows.names.end() && name->first.parent == directory;
       ++name)
    entries.push_back(name->first);
  return entries;
}

void addTree(const SnapshotRows& rows, const Place& top, Places& places) {
  for (std::vector open{top}; !open.empty();) {
    const Place place = open.back();
    open.pop_back();
    places.insert(place);
    std::ranges::copy(entriesOf(rows, rows.names.at(place).id), std::back_inserter(open));
  }
}

Places chosenIn(const SnapshotRows& rows, const std::vector<Bytes>& path, std::optional<uint32_t> owner) {
  Places chosen;
  if (!owner) {
    std::vector<std::vector<Bytes>> starts(1);
    for (const Place& night : entriesOf(rows, kLostId)) starts.push_back({Bytes(kLostName), night.name});
    for (std::vector<Bytes> directory : starts) {
      directory.insert(directory.end(), path.begin(), path.end() - 1);
      const Place top{rows.at(directory), path.back()};
      if (rows.names.contains(top)) addTree(rows, top, chosen);
    }
    return chosen;
  }
  for (const auto& [place, name] : rows.names) {
    Places tree;
    addTree(rows, place, tree);
    const auto isOwned = [&](const Place& each) {
      const ObjectId id = rows.names.at(each).id;
      const Attributes& own = rows.records.at(id).attributes;
      const bool is_bare = own.uid == 0 && own.ctime == Time{} && entriesOf(rows, id).empty();
      return own.uid == owner || (is_bare && rows.records.at(each.parent).attributes.uid == owner);
    };
    if (std::ranges::all_of(tree, isOwned)) chosen.insert(place);
  }
  return chosen;
}

void addEmptiedOfLost(const SnapshotRows& rows, Places& chosen) {
  for (const auto& [place, name] : rows.names) {
    if (!isInLost(name.id)) continue;
    Places tree;
    addTree(rows, place, tree);
    const auto goes = [&](const Place& each) { return chosen.contains(each) || isInLost(rows.names.at(each).id); };
    if (std::ranges::all_of(tree, goes)) chosen.insert(place);
  }
}

// By snapshot, the files that have the stored contents and the owner of one of `objects`. A new file that a night could
// not read has those of the file that it replaced, as its last good version.
std::map<std::string, std::set<ObjectId>> sharersOf(const RowsById& snapshots, const std::set<ObjectId>& objects) {
  const auto forEachPiece = [&](const auto& visit) {
    for (const auto& [id, rows] : snapshots) {
      for (const auto& [object, pieces] : rows.pieces) {
        for (const ContentRef& piece : pieces) {
          if (piece.size > 0) visit(id, object, std::pair(keyOf(piece), rows.records.at(object).attributes.uid));
        }
      }
    }
  };
  std::set<std::pair<Bytes, uint32_t>> chosen;
  forEachPiece([&](const std::string& id, ObjectId object, const auto& piece) {
    if (objects.contains(snapshots.at(id).originalOf(object))) chosen.insert(piece);
  });
  std::map<std::string, std::set<ObjectId>> sharers;
  forEachPiece([&](const std::string& id, ObjectId object, const auto& piece) {
    if (chosen.contains(piece)) sharers[id].insert(object);
  });
  return sharers;
}

SnapshotRows without(SnapshotRows rows, const Places& places) {
  for (const Place& place : places) {
    const ObjectId id = rows.names.extract(place).mapped().id;
    rows.backlinks[id].erase(place);
    if (!rows.backlinks[id].empty()) continue;
    rows.backlinks.erase(id);
    rows.records.erase(id);
    rows.contents.erase(id);
    rows.pieces.erase(id);
    rows.originals.erase(id);
  }
  std::erase_if(rows.stubs, [&](const Place& stub) { return !rows.records.contains(stub.parent); });
  return rows;
}

void requireSums(Repository& repository, const SnapshotInfo& info, const SnapshotRows& rows) {
  const std::vector<Project> projects = readProjects(repository, info);
  std::map<ObjectId, std::array<uint64_t, 3>> sums;
  for (const Project& project : projects) sums[project.row.id];
  uint64_t all_bytes = 0;
  for (const auto& [id, places] : rows.backlinks) {
    const ObjectRecord& record = rows.records.at(id);
    if (record.data == ObjectRecord::kMissing || id == kLostId || isInLost(places.begin()->parent)) continue;
    all_bytes += record.attributes.size;
    for (const Place& place : places) {
      ObjectId top = place.parent;
      while (!sums.contains(top)) top = rows.backlinks.at(top).begin()->parent;
      ++sums[top][record.attributes.type == FileType::kDirectory ? 1 : 0];
      if (place == *places.begin()) sums[top][2] += record.attributes.size;
    }
  }
  if (all_bytes != info.bytes) fail(Fault::kFailed, "snapshot {} has {} bytes, not {}", info.id, all_bytes, info.bytes);
  for (const auto& [path, row] : projects) {
    if (!rows.records.contains(row.id) || sums[row.id] != std::array{row.files, row.directories, row.bytes})
      fail(Fault::kFailed, "snapshot {} has a wrong row for the project {:?}", info.id, path);
  }
}

class Inventory {
 public:
  explicit Inventory(Repository& repository) : repository_(repository) {
    for (const SnapshotInfo& info : repository.snapshots()) {
      snapshots_.push_back(repository.load(info));
      objects_.insert(info.manifest);
      for (const auto& [id, table] : snapshots_.back().tables) addShown(id, table);
    }
  }

  void judgeCatalogs() {
    for (const Snapshot& snapshot : snapshots_) {
      forEachObject(store_, sealer_, allEntries(snapshot.tables),
                    [&](const Segment& each) { objects_.insert(each.object); });
      for (const filter::TreeTable table : filter::kTreeTables)
        forEachSegment(store_, sealer_, tableOf(snapshot.tables, table.id),
                       [&](const Segment& each) { judgeRows(each); });
    }
    for (const ObjectKind& kind : {stored::kSegments, stored::kManifests, stored::kLogCopies, stored::kRunStates}) {
      for (const std::string& key : listKeys(store_, kind.folder())) {
        if (!objects_.contains(key)) fail(Fault::kFailed, "{} is left after an erasure", key);
      }
    }
  }

  void judgePacks() {
    PackTables tables(store_, sealer_);
    std::map<std::string, PlacedPacks> bundles;
    for (const auto& [pack, blocks] : used_) {
      const PackPlace place = tables.latest(pack).value();
      bundles[place.bundle].emplace_back(pack, place);
    }
    for (const std::string& key : listKeys(store_, stored::kPacks.folder())) {
      Bytes bytes = store_.get(key);
      if (isJoinedBundle(key)) bundles[key] = readBundleIndex(store_, sealer_, {key, bytes.size()});
      for (const auto& [pack, place] : bundles[key]) {
        const size_t size = PackHeader(place).copySize();
        judgeBlocks(pack, ByteView(bytes).substr(place.offset, size));
        bytes.replace(place.offset, size, size, '\0');
      }
      if (!isJoinedBundle(key) && bytes.find_first_not_of('\0') != Bytes::npos)
        fail(Fault::kFailed, "an unused pack in {} is left after an erasure", key);
    }
  }

 private:
  void addShown(TableId id, const Table& table) {
    const auto* tree = std::ranges::find(filter::kTreeTables, id, &filter::TreeTable::id);
    TableReader reader(cache_, table);
    for (Cursor rows = reader.scan({}); rows.row(); rows.next()) {
      shown_.emplace(rows.row()->key);
      if (tree == filter::kTreeTables.end() || tree->has_names) continue;
      if (const ContentRef ref = pieceOf(*rows.row()).content; ref.size > 0)
        used_[ref.pack][ref.block][ref.offset] = ref.size;
    }
  }

  void judgeRows(const Segment& segment) {
    TableReader reader(cache_, {segment});
    for (Cursor rows = reader.scan({}, Deletions::kShow); rows.row(); rows.next()) {
      if (!shown_.contains(Bytes(rows.row()->key))) fail(Fault::kFailed, "a hidden row is left after an erasure");
    }
  }

  void judgeBlocks(const PackId& pack, ByteView copy) {
    const PackHeader header(sealer_, pack, copy);
    for (uint32_t number = 0; number < header.slots.size(); ++number) {
      const BlockSlot& slot = header.slots[number];
      if (slot.stored_size == 0) continue;
      const ContentBlock block(sealer_, pack, number, slot, copy.substr(slot.offset, slot.stored_size));
      uint64_t unused = 0;
      for (const Extent& extent : block.extents()) unused += extent.size;
      for (const auto& [offset, size] : used_[pack][number]) unused -= size;
      if (unused != 0) fail(Fault::kFailed, "an unused part of a block is left after an erasure");
    }
  }

  Repository& repository_;
  Store& store_ = repository_.store();
  Sealer& sealer_ = repository_.sealer();
  SegmentCache cache_{store_, sealer_};
  std::vector<Snapshot> snapshots_;
  std::set<std::string> objects_;
  std::set<Bytes> shown_;
  std::map<PackId, std::map<uint32_t, std::map<uint32_t, uint32_t>>> used_;  // sizes, by block and offset
};

}  // namespace

ModelledErasure::ModelledErasure(const RowsById& snapshots, const std::vector<Bytes>& path,
                                 const filter::Selection& selection, const Places& former_tops, const TrailLeads& leads)
    : objects(leads.objects) {
  using Elsewhere = filter::Selection::Elsewhere;
  std::map<std::string, Places> chosen;
  for (const auto& [id, rows] : snapshots) chosen[id] = chosenIn(rows, path, selection.owner);
  for (std::map<std::string, Places> before; before != chosen;) {
    before = chosen;
    for (const auto& [id, rows] : snapshots) {
      for (const Place& place : chosen[id]) objects.insert(rows.originalOf(rows.names.at(place).id));
    }
    for (const auto& [id, rows] : snapshots) {
      for (const auto& [place, name] : rows.names) {
        if (!objects.contains(rows.originalOf(name.id)) || before[id].contains(place) ||
            (selection.owner && name.type == FileType::kDirectory))
          continue;
        with_other_names.insert(id);
        has_old_path_in_lost |= isInLost(name.id);
        if (selection.elsewhere == Elsewhere::kChoose) addTree(rows, place, chosen[id]);
      }
    }
  }
  std::map<std::string, std::set<ObjectId>> versions = sharersOf(snapshots, objects);
  for (const auto& [id, files] : leads.versions) versions[id].insert(files.begin(), files.end());
  for (const auto& [id, files] : versions) {
    for (const auto& [place, name] : snapshots.at(id).names) {
      if (!files.contains(name.id) || objects.contains(snapshots.at(id).originalOf(name.id))) continue;
      with_other_names.insert(id);
      if (selection.elsewhere == Elsewhere::kChoose) chosen[id].insert(place);
    }
  }
  Places stubs;
  for (const auto& [id, rows] : snapshots) {
    if (!objects.empty() || !with_other_names.empty()) addEmptiedOfLost(rows, chosen[id]);
    const SnapshotRows& rest = left.emplace(id, without(rows, chosen[id])).first->second;
    for (const Place& stub : rows.stubs) {
      const bool is_top =
          rest.stubs.contains(stub) &&
          (rest.records.at(stub.parent).attributes.uid == selection.owner || former_tops.contains(stub));
      if (is_top) top_stubs.insert(stub);
      if (is_top || !rest.stubs.contains(stub)) stubs.insert(stub);
    }
  }
  // An excluded name counts as its directory's owner's, and goes from all snapshots if it does from one.
  for (auto& [id, rest] : left) std::erase_if(rest.stubs, [&](const Place& stub) { return stubs.contains(stub); });
  if (!objects.empty() || !stubs.empty() || !with_other_names.empty()) outcome = EraseResult::kErased;
  if (!with_other_names.empty() && selection.elsewhere == Elsewhere::kRefuse) outcome = EraseResult::kElsewhere;
}

// An id counts if a snapshot that is no later than the trail still has it. Stored contents count wherever they are.
TrailLeads ModelledTrails::follow(const RowsById& snapshots) const {
  TrailLeads leads;
  for (const Trail& trail : open_) {
    const auto isOnTrail = [&](const ContentRef& piece) { return trail.pieces.contains(keyOf(piece)); };
    for (const auto& [id, rows] : snapshots) {
      for (const auto& [object, record] : rows.records) {
        if (rows.started <= trail.until && trail.ids.contains(object)) leads.objects.insert(object);
        if (rows.pieces.contains(object) && std::ranges::any_of(rows.pieces.at(object), isOnTrail))
          leads.versions[id].insert(object);
      }
    }
  }
  return leads;
}

void ModelledTrails::add(const RowsById& snapshots, const ModelledErasure& erasure) {
  Trail& trail = open_.emplace_back(erasure.objects);
  for (const auto& [id, rows] : snapshots) {
    trail.until = std::max(trail.until, rows.started);
    for (const auto& [object, record] : rows.records) {
      if (!erasure.left.at(id).records.contains(object)) trail.ids.insert(object);
      if (!rows.pieces.contains(object) || !erasure.objects.contains(rows.originalOf(object))) continue;
      for (const ContentRef& piece : rows.pieces.at(object)) trail.pieces.insert(keyOf(piece));
    }
  }
  std::erase_if(trail.ids, [](ObjectId id) { return id == kLostId || isInLost(id); });
}

void ModelledTrails::keepStoredParts(Repository& repository, const std::string& run) {
  const Trail whole = std::exchange(open_.back(), {});
  Trail& kept = open_.back();
  for (const std::string& key : listKeys(repository.store(), stored::kTrails.folder())) {
    if (runOfTrail(key) != run) continue;
    const auto part = getSealed<filter::Trail>(repository.store(), repository.sealer(), key);
    kept.until = std::max(kept.until, std::min(part.until, whole.until));
    for (const Bytes& id : part.ids) {
      if (whole.ids.contains(keyId(id))) kept.ids.insert(keyId(id));
    }
    for (const Bytes& piece : whole.pieces) {
      if (std::ranges::any_of(part.contents, [&](const Bytes& each) { return each.starts_with(piece); }))
        kept.pieces.insert(piece);
    }
  }
}

SnapshotRows extractOf(const SnapshotRows& rows, ByteView project) {
  Places others;
  const auto keepProject = [&](ObjectId root) {
    bool has_it = false;
    for (const Place& top : entriesOf(rows, root)) {
      const bool is_it = top.name == project && rows.names.at(top).type == FileType::kDirectory;
      if (!is_it && rows.names.at(top).id != kLostId) addTree(rows, top, others);
      has_it |= is_it;
    }
    return has_it;
  };
  keepProject(rows.root);
  bool is_lost = false;
  for (const Place& night : entriesOf(rows, kLostId)) is_lost |= keepProject(rows.names.at(night).id);
  if (!is_lost && rows.backlinks.contains(kLostId)) addTree(rows, *rows.backlinks.at(kLostId).begin(), others);
  SnapshotRows extract = without(rows, others);
  extract.stubs.clear();
  return extract;
}

void requireRows(Repository& repository, const SnapshotInfo& info, const SnapshotRows& expected) {
  const SnapshotRows rows = rowsWithLost(repository, info);
  for (const auto& [place, name] : expected.names) {
    if (!rows.names.contains(place))
      fail(Fault::kFailed, "snapshot {} of {} lacks {:?} in {}", info.id, info.source, place.name,
           formatId(place.parent));
  }
  if (rows.names != expected.names || rows.backlinks != expected.backlinks || rows.records != expected.records ||
      rows.contents != expected.contents || rows.originals != expected.originals)
    fail(Fault::kFailed, "snapshot {} of {} has {} names, and not the {} expected", info.id, info.source,
         rows.names.size(), expected.names.size());
  if (rows.stubs != expected.stubs)
    fail(Fault::kFailed, "snapshot {} of {} has {} excluded names, and not the {} expected", info.id, info.source,
         rows.stubs.size(), expected.stubs.size());
  requireSums(repository, info, rows);
}

void requireNothingElse(Repository& repository) {
  Inventory inventory(repository);
  inventory.judgeCatalogs();
  inventory.judgePacks();
}

}  // namespace sheaf
