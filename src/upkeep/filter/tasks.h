#pragma once

// What the tasks of a filter share in one walker.

#include "engine/partition.h"
#include "engine/task_kinds.h"
#include "exclude/exclude.h"
#include "repository/contents.h"
#include "table/buffered_sink.h"
#include "upkeep/filter/history.h"
#include "upkeep/filter/marks.h"
#include "upkeep/filter/stale.h"
#include "upkeep/scratch.h"

namespace sheaf::filter {

// Follows a path down from the root, name by name.
class Matcher {
 public:
  Matcher(const Selection& selection, Sealer& sealer);

  // Of a snapshot of that location. Unset if all below its root is chosen.
  std::optional<Bytes> rootState(const std::string& location = {}) const;
  // Whether the entry is chosen, with all below it. If not, `state` becomes its own, which is empty unless something
  // below it may be.
  bool step(Bytes& state, ByteView name, bool is_directory) const;
  bool endsInside(ByteView state) const;
  bool covers(ByteView path, const std::string& location = {}) const;

 private:
  const Selection& selection_;
  Sealer& sealer_;
  ExcludeRules rules_;
  std::vector<Bytes> path_;  // from the widest root
};

class Tools {
 public:
  // All must outlive it.
  Tools(Repository& repository, const Selection& selection, const Stage& stage, Services& services);

  ContentReader& contents();
  History& history();
  TableReader& table(TableId id);
  const SnapshotSet& all() const { return all_; }
  // The snapshots whose filesystem vouches for that id.
  SnapshotSet whereLasting(ObjectId id) const;
  // Those, and all in which the id means the same.
  SnapshotSet kinOf(ObjectId id, const SnapshotSet& snapshots) const;
  // Runs a task whose state is a KeyRange of marks: spawns its pieces, or calls `visit` until that has passed them all.
  void visitObjects(TableId marks, const Task& task, Step& step,
                    const std::function<void(ObjectId, MarkCursor&, VersionCursor& objects)>& visit);

  Repository& repository;
  const Selection& selection;
  Services& services;
  const State state;
  const Matcher matcher;
  SegmentCache cache;  // of the repository
  Staleness staleness;

 private:
  const Tables& tables_;
  std::map<TableId, TableReader> readers_;
  std::map<uint32_t, SnapshotSet> lineages_;
  SnapshotSet all_;
  SnapshotSet with_lasting_ids_;
  Budget opening_{1};
  std::optional<History> history_;
  std::optional<ContentReader> contents_;
};

// What one task adds to kCounts.
class Counting {
 public:
  Counts& in(const SnapshotSet& snapshots) { return counts_[snapshots]; }
  void write(Step& step) const;

 private:
  std::map<SnapshotSet, Counts> counts_;
};

// Holds the segments of new catalogs until they are stored, with their twins.
class CatalogSink final : public BufferedSink {
 public:
  using BufferedSink::BufferedSink;
  void add(std::string key, Buffer bytes) override;
  void storeTwice(Store& store);

 private:
  BufferedSink twins_;
};

// Choosing the names, in choose.cpp and owner.cpp; deciding what goes with them, in cut.cpp; and writing what is left.
void addChoosing(TaskKinds& kinds, Tools& tools);
void addChoosingByOwner(TaskKinds& kinds, Tools& tools);
void addContents(TaskKinds& kinds, Tools& tools);
void addTrails(TaskKinds& kinds, Tools& tools);
void addErased(TaskKinds& kinds, Tools& tools);
void addLeft(TaskKinds& kinds, Tools& tools);
void addTops(TaskKinds& kinds, Tools& tools);
void addSpoilt(TaskKinds& kinds, Tools& tools);
void addCutting(TaskKinds& kinds, Tools& tools);
void addRewriting(TaskKinds& kinds, Tools& tools);
void addSideTables(TaskKinds& kinds, Tools& tools);

// By its marks in kShared: the snapshots in which it is a chosen file that has only got another id, or lies on another
// filesystem. With another id and another owner it is somebody's own copy.
SnapshotSet sharesChosenContents(Tools& tools, ObjectId id, ObjectMarks marks, const ObjectVersions& object);

// Runs a task whose state is a KeyRange of that table: spawns its pieces, or returns its keys.
std::vector<Bytes> someKeys(Tools& tools, TableId table, const Task& task, Step& step);

// With its new tables and sums. It stores the rows of its projects.
Snapshot filtered(Tools& tools, size_t place, const std::string& new_id);

}  // namespace sheaf::filter
