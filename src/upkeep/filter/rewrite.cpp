// Writes the names and objects of all snapshots anew, in one pass. What they shared they share again. No row is kept
// that wins in no snapshot, nor a deletion that hides nothing: whose those were can no longer be told.

#include "table/lists.h"
#include "table/writer.h"
#include "upkeep/filter/tasks.h"

namespace sheaf::filter {
namespace {

// Of a key of kOutput: the table and hashOf().
constexpr size_t kLayerBytes = 17;
constexpr uint64_t kOutputsInTask = 1024;
// A layer gets lists if it fills this part of one.
constexpr size_t kLeastFilling = 8;

// For the rows of one table, in their order.
class Sieve {
 public:
  Sieve(Tools& tools, bool has_names, const Bytes& from)
      : extracts_(tools.selection.extracts()),
        has_names_(has_names),
        objects_(tools.table(kChosenObjects), {from}),
        names_(tools.table(has_names ? kChosenNames : kMet), {from}),
        spoilt_(tools.table(kSpoilt), {from}),
        spoilt_chunks_(tools.table(kSpoilt), {from}) {}

  // Leaves those in which the row stays.
  void apply(const Row& row, SnapshotSet& snapshots) {
    // A stub has no owner, and goes if its name does in any snapshot.
    if (has_names_ && !extracts_ && !names_.at(row.key).empty() && decodeName(row.value).excluded)
      return snapshots.clear();
    const SnapshotSet& object = objects_.at(row.key.substr(0, kIdBytes));
    const bool is_name = has_names_ || parseObjectKey(row.key).part == ObjectPart::kBacklink;
    if (extracts_) return snapshots.keep(is_name ? names_.at(row.key) : object);
    snapshots.remove(object);
    if (is_name) return snapshots.remove(names_.at(row.key));
    snapshots.remove(spoilt_.at(row.key.substr(0, kIdBytes)));
    snapshots.remove(spoilt_chunks_.at(row.key));
  }

  // Of those that have lost it: the ones that keep it as the record of a file which was never read.
  SnapshotSet whereUnread(const Row& row, const SnapshotSet& snapshots) {
    if (has_names_ || parseObjectKey(row.key).part != ObjectPart::kRecord) return {};
    const ByteView id = row.key.substr(0, kIdBytes);
    return (snapshots & spoilt_.at(id)) - objects_.at(id);
  }

 private:
  bool extracts_;
  bool has_names_;
  MarkCursor objects_;
  MarkCursor names_;
  MarkCursor spoilt_;
  MarkCursor spoilt_chunks_;
};

// One piece of one table. The rows that the same snapshots are to hold become one layer.
class Layers {
 public:
  Layers(Tools& tools, Sieve& sieve) : tools_(tools), sieve_(sieve), sink_(tools.services.run) {}

  // All rows of the cursor's key.
  void take(VersionCursor& rows) {
    key_ = rows.row()->key;
    size_t count = 0;
    bool is_cut = false;
    for (; rows.row() != nullptr && rows.row()->key == key_; rows.next(), ++count) {
      if (count == versions_.size()) versions_.emplace_back();
      Version& version = versions_[count];
      version.value = rows.row()->value;
      version.stamp = rows.row()->stamp;
      version.deleted = rows.row()->deleted;
      version.holders = rows.holders();
      version.wins = rows.won();
      if (!version.deleted) sieve_.apply(*rows.row(), version.wins);
      if (version.wins == rows.won()) continue;
      is_cut = true;
      ++counting_.in(rows.won() - version.wins).dropped;
      if (const SnapshotSet unread = sieve_.whereUnread(*rows.row(), rows.won()); !unread.empty()) {
        const ObjectRecord record{.attributes = decodeRecord(version.value).attributes, .data = ObjectRecord::kMissing};
        writerFor(unread).add({key_, encodeRecord(record), version.stamp});
      }
    }
    for (std::span left(versions_.data(), count); !left.empty(); left = left.subspan(1)) {
      const Version& version = left.front();
      const auto isHidden = [&](const Version& lower) { return !lower.deleted && lower.holders.meets(version.wins); };
      if (version.deleted ? is_cut || std::ranges::none_of(left, isHidden) : version.wins.empty()) continue;
      // A snapshot that loses a row must not see the one below it.
      writerFor(is_cut ? version.wins : version.holders).add({key_, version.value, version.stamp, version.deleted});
    }
  }

  void finish(TableId table, Step& step) {
    for (auto& [snapshots, writer] : writers_) {
      const Table segments = writer.finish();
      step.put(kOutput, static_cast<char>(table) + hashOf(snapshots) + segments.front().first_key,
               encode(Written{snapshots, segments}));
    }
    sink_.storeTwice(tools_.repository.store());
    counting_.write(step);
  }

 private:
  struct Version {
    Bytes value;
    uint64_t stamp = 0;
    bool deleted = false;
    SnapshotSet holders;
    SnapshotSet wins;
  };

  SegmentWriter& writerFor(const SnapshotSet& snapshots) {
    return writers_.try_emplace(snapshots, tools_.repository.sealer(), sink_).first->second;
  }

  Tools& tools_;
  Sieve& sieve_;
  CatalogSink sink_;
  std::map<SnapshotSet, SegmentWriter> writers_;
  Counting counting_;
  Bytes key_;
  std::vector<Version> versions_;
};

void rewrite(Tools& tools, TreeTable table, const Task& task, Step& step) {
  const KeyRange range = decode<VersionRange>(task.state).range;
  const KeyRange ids{range.from.substr(0, kIdBytes), prefixRange(range.to.substr(0, kIdBytes)).to};
  if (tools.selection.extracts() && tools.table(kChosenObjects).scan(ids).row() == nullptr) return;
  readVersionPiece(tools.cache, task, 0, Deletions::kShow, step, [&](VersionCursor& rows) {
    Sieve sieve(tools, table.has_names, ids.from);
    Layers layers(tools, sieve);
    for (; rows.row() != nullptr; yieldIfBusy()) layers.take(rows);
    layers.finish(table.id, step);
  });
}

// Gives each snapshot its layers.
void gather(Tools& tools, const Task& task, Step& step) {
  TableReader& output = tools.table(kOutput);
  const auto range = decode<KeyRange>(task.state);
  if (spawnPartitions(output, range, {task.kind, kOutputsInTask, kLayerBytes, task.weight}, step)) return;
  CatalogSink sink(tools.services.run);
  for (Cursor rows = output.scan(range); rows.row() != nullptr;) {
    const Bytes layer(rows.row()->key.substr(0, kLayerBytes));
    const SnapshotSet snapshots = decode<Written>(rows.row()->value).snapshots;
    Table entries;
    for (; rows.row() != nullptr && rows.row()->key.starts_with(layer); rows.next(), yieldIfBusy())
      append(entries, decode<Written>(rows.row()->value).segments);
    const uint64_t number = entries.size() > 1 ? randomNumber() | 1 : 0;
    for (Segment& segment : entries) segment.layer = number;
    if (entries.size() > 1 && entries.size() * kLeastFilling >= tableShape().list_length)
      entries = writeLists(entries, number, tools.repository.sealer(), sink);
    for (const size_t place : snapshots.places()) step.put(kEntries, placeKey(place) + layer, encode(entries));
  }
  sink.storeTwice(tools.repository.store());
}

}  // namespace

void addRewriting(TaskKinds& kinds, Tools& tools) {
  for (const TreeTable table : kTreeTables)
    kinds.add(kRewrite + table.id, std::bind_front(rewrite, std::ref(tools), table));
  kinds.add(kGather, std::bind_front(gather, std::ref(tools)));
}

}  // namespace sheaf::filter
