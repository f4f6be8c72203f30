// Once the names are chosen: an object stays in each snapshot in which one of its names does. That gives the new sums.

#include "table/writer.h"
#include "upkeep/filter/tasks.h"

namespace sheaf::filter {
namespace {

constexpr size_t kClimbsAtOnce = 16;

bool namesLost(ByteView backlink) { return keyId(backlink) == kLostId || isInLost(parseObjectKey(backlink).parent); }

// Remembers where each climb has ended, so that a deep tree is climbed only once.
class ProjectFinder {
 public:
  explicit ProjectFinder(History& history) : history_(history) {}

  // No id stands for no project.
  std::map<ObjectId, SnapshotSet> projectsOf(ObjectId directory, const SnapshotSet& snapshots) {
    std::map<ObjectId, SnapshotSet> found{{ObjectId(), snapshots}};
    Versions<ObjectId> passed;
    history_.climb(directory, snapshots, [&](ObjectId id, SnapshotSet going) {
      const auto arrive = [&](ObjectId project, const SnapshotSet& arrived) {
        found[ObjectId()].remove(arrived);
        if (!arrived.empty()) found[project].add(arrived);
        going.remove(arrived);
      };
      arrive(id, going & history_.asProject(id));
      for (const auto& [project, within] : known_[id]) arrive(project, going & within);
      passed.emplace_back(id, going);
      return going;
    });
    for (const auto& [id, going] : passed) {
      for (const auto& [project, within] : found) {
        if (within.meets(going)) known_[id][project].add(within & going);
      }
    }
    return found;
  }

 private:
  History& history_;
  std::map<ObjectId, std::map<ObjectId, SnapshotSet>> known_;
};

class SumsByDirectory {
 public:
  // It counts as backup/projects/sums.h does: the bytes go to the first name.
  void post(const Versions<ObjectRecord>& records, const Versions<Bytes>& backlinks, bool adds) {
    for (const auto& [record, versions] : records) {
      if (record.data == ObjectRecord::kMissing) continue;
      const bool is_directory = record.attributes.type == FileType::kDirectory;
      SnapshotSet unnamed = versions;
      for (const auto& [key, snapshots] : backlinks) {
        if (namesLost(key)) continue;
        const auto add = [&, parent = parseObjectKey(key).parent](const SnapshotSet& within, const Sums& sums) {
          if (within.empty()) return;
          Sums& posted = posted_[{parent, within}];
          posted = adds ? posted + sums : posted - sums;
        };
        add(snapshots & versions, {.files = is_directory ? 0U : 1U, .directories = is_directory});
        add(snapshots & unnamed, {.bytes = ByteSum::of(record.attributes.size)});
        unnamed.remove(snapshots);
      }
    }
  }

  void write(History& history, Counting& counting, Step& step) const {
    std::map<std::pair<ObjectId, SnapshotSet>, Sums> by_project;
    ProjectFinder projects(history);
    const std::vector posted(posted_.begin(), posted_.end());
    parallelFor(posted.size(), kClimbsAtOnce, [&](size_t i) {
      const auto& [directory, snapshots] = posted[i].first;
      counting.in(snapshots).add({.sums = posted[i].second});
      for (const auto& [id, within] : projects.projectsOf(directory, snapshots)) {
        if (id) by_project[{id, within}] = by_project[{id, within}] + posted[i].second;
      }
      step.noteProgress();
    });
    std::map<Bytes, Sums> rows;
    for (const auto& [project, sums] : by_project) {
      for (const size_t place : project.second.places()) {
        Sums& row = rows[placeKey(place) + idKey(project.first)];
        row = row + sums;
      }
    }
    for (const auto& [key, sums] : rows) step.put(kProjectSums, key + randomBytes(kIdBytes), encode(sums));
  }

 private:
  std::map<std::pair<ObjectId, SnapshotSet>, Sums> posted_;
};

void cut(Tools& tools, const Task& task, Step& step) {
  const bool extracts = tools.selection.extracts();
  SumsByDirectory sums;
  Counting counting;
  tools.visitObjects(kMet, task, step, [&](ObjectId id, MarkCursor& met, VersionCursor& objects) {
    auto marks = met.takeObject();
    const ObjectVersions object(objects, id);
    Versions<Bytes> left;
    SnapshotSet chosen;
    SnapshotSet named;
    for (const auto& [key, snapshots] : object.backlinks) {
      mark(step, kChosenNames, key.substr(kIdBytes + 1), marks[key]);
      chosen.add(marks[key]);
      if (namesLost(key) && !isInLost(id)) ++counting.in(marks[key] & snapshots).lost;
      named.add(left.emplace_back(key, extracts ? snapshots & marks[key] : snapshots - marks[key]).second);
    }
    mark(step, kChosenObjects, idKey(id), extracts ? chosen : chosen - named);
    if (chosen.empty()) return;
    if (!extracts) sums.post(object.records, object.backlinks, /*adds=*/false);
    sums.post(object.records, left, /*adds=*/true);
  });
  sums.write(tools.history(), counting, step);
  counting.write(step);
}

// For the spoilt files whose records were not old, and so have none.
class NewNotes {
 public:
  void add(ObjectId id, const SnapshotSet& snapshots) {
    const Note note{.reason = Note::kUnreadable, .id = id, .error = Note::kDamagedCopyErrno};
    for (const size_t place : snapshots.places()) rows_[place].add({noteKey(note), encode(note), /*stamp=*/1});
  }

  void write(Tools& tools, Step& step) {
    CatalogSink sink(tools.services.run);
    for (auto& [place, rows] : rows_)
      step.put(kEntries, newEntriesKey(place, kNotesTable), encode(rows.drain(tools.repository.sealer(), sink)));
    sink.storeTwice(tools.repository.store());
  }

 private:
  std::map<size_t, RowBuffer> rows_;
};

void countSpoilt(Tools& tools, const Task& task, Step& step) {
  SumsByDirectory sums;
  Counting counting;
  NewNotes notes;
  tools.visitObjects(kSpoilt, task, step, [&](ObjectId id, MarkCursor& marks, VersionCursor& objects) {
    SnapshotSet spoilt = marks.takeObject()[idKey(id)];
    ObjectVersions object(objects, id);
    // `~lost` has no notes, so there the names go too.
    SnapshotSet lost;
    for (const auto& [key, snapshots] : object.backlinks) {
      if (!namesLost(key)) continue;
      mark(step, kMet, key, snapshots & spoilt);
      lost.add(snapshots);
    }
    spoilt.remove(lost);
    for (auto& [record, snapshots] : object.records) {
      snapshots.keep(spoilt);
      if (record.old) continue;
      notes.add(id, snapshots);
      ++counting.in(snapshots).listed;
    }
    sums.post(object.records, object.backlinks, /*adds=*/false);
  });
  sums.write(tools.history(), counting, step);
  counting.write(step);
  notes.write(tools, step);
}

}  // namespace

void addCutting(TaskKinds& kinds, Tools& tools) {
  kinds.add(kCut, std::bind_front(cut, std::ref(tools)));
  kinds.add(kCountSpoilt, std::bind_front(countSpoilt, std::ref(tools)));
}

}  // namespace sheaf::filter
