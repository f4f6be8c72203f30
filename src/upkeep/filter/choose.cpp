// Finds the names that a path or patterns choose in each snapshot, and then the other names of those objects.

#include "upkeep/filter/tasks.h"

namespace sheaf::filter {
namespace {

constexpr size_t kRowsInTask = 16384;
constexpr size_t kWaysInTask = 256;
constexpr size_t kExamplesInTask = 8;

// Directories with neighbouring ids are read together.
class Ways {
 public:
  void add(ObjectId id, const std::optional<Bytes>& state, const SnapshotSet& snapshots) {
    if (!snapshots.empty()) ways_[{id, state}].add(snapshots);
  }

  void spawn(Step& step) const {
    Descent descent;
    for (const auto& [key, snapshots] : ways_) {
      descent.ways.push_back({key.first, key.second, snapshots});
      if (descent.ways.size() == kWaysInTask) step.spawn(makeTask(kDescend, std::exchange(descent, {})));
    }
    if (!descent.ways.empty()) step.spawn(makeTask(kDescend, descent));
  }

 private:
  std::map<std::pair<ObjectId, std::optional<Bytes>>, SnapshotSet> ways_;
};

// The paths of `~lost` begin two levels down. Returns the snapshots in which it is entered.
SnapshotSet enterLost(Tools& tools, ObjectId directory, const SnapshotSet& snapshots, Ways& below) {
  SnapshotSet entered;
  for (const size_t place : snapshots.places()) {
    const Subject& subject = tools.state.snapshots[place];
    if (tools.selection.extracts() && !subject.takes_lost) continue;
    SnapshotSet one;
    one.add(place);
    below.add(directory, tools.matcher.rootState(subject.info.location), one);
    entered.add(place);
  }
  return entered;
}

void meetEntry(Tools& tools, const Row& row, Way way, Ways& below, Step& step) {
  const NameRow entry = decodeName(row.value);
  const ByteView name = row.key.substr(kIdBytes);
  const bool is_directory = entry.type == FileType::kDirectory;
  if (entry.id == kLostId || way.id == kLostId) {
    const SnapshotSet entered = enterLost(tools, entry.id, way.snapshots, below);
    if (tools.selection.extracts()) return mark(step, kMet, backlinkKey(entry.id, way.id, name), entered);
  }
  const LostParts& lost = tools.state.lost_parts;
  if (way.state && (tools.matcher.step(*way.state, name, is_directory) || lost.tops.contains(entry.id)))
    way.state.reset();
  if (way.state && way.state->empty() && !lost.above.contains(entry.id)) return;
  if (entry.excluded) {
    if (!way.state && !tools.selection.extracts()) mark(step, kChosenNames, row.key, way.snapshots);
    return;
  }
  // An extract needs the directories above its projects.
  if (!way.state || tools.selection.extracts()) mark(step, kMet, backlinkKey(entry.id, way.id, name), way.snapshots);
  if (is_directory) below.add(entry.id, way.state, way.snapshots);
}

void descend(Tools& tools, const Descent& descent, Step& step) {
  Ways below;
  size_t rows = 0;
  VersionCursor names = tools.history().names().scan({std::max(descent.from, idKey(descent.ways.front().id))});
  for (auto first = descent.ways.begin(); first != descent.ways.end(); step.noteProgress()) {
    const std::span ways(first, std::ranges::upper_bound(descent.ways, first->id, {}, &Way::id));
    const Bytes directory = idKey(first->id);
    for (const Way& way : ways) {
      if (way.state && tools.matcher.endsInside(*way.state)) mark(step, kChosenNames, directory, way.snapshots);
      // The root has no name that could be met.
      if (way.state && tools.selection.extracts()) mark(step, kChosenObjects, directory, way.snapshots);
    }
    for (names.seek(directory); names.isAt(directory); names.next(), yieldIfBusy()) {
      if (++rows > kRowsInTask && names.row()->key != descent.from) {
        step.spawn(makeTask(kDescend, Descent{{first, descent.ways.end()}, Bytes(names.row()->key)}));
        return below.spawn(step);
      }
      for (const Way& way : ways) {
        if (way.snapshots.meets(names.won()))
          meetEntry(tools, *names.row(), {way.id, way.state, way.snapshots & names.won()}, below, step);
      }
    }
    first += std::ssize(ways);
  }
  below.spawn(step);
}

// Those in which the object is chosen, and all in which its id means the same.
SnapshotSet whereChosen(Tools& tools, ObjectId id) {
  MarkCursor met(tools.table(kMet), prefixRange(idKey(id)));
  SnapshotSet all;
  for (; !met.ended(); met.next()) all.add(met.snapshots());
  return tools.kinOf(id, all);
}

// What has an id of its own in `~lost` is one object with its original, and so with all else that stands for that.
void followLost(Tools& tools, const Task& task, Step& step) {
  scanVersionRows(tools.cache, task, 0, step, [&](const Row& row, const SnapshotSet& snapshots) {
    const ObjectId lost = keyId(row.key);
    const ObjectId original = keyId(row.value);
    if (task.kind == kFindOriginals) {
      mark(step, kMet, recordKey(original), tools.kinOf(original, snapshots & whereChosen(tools, lost)));
    } else {
      mark(step, kMet, recordKey(lost), snapshots & whereChosen(tools, original));
    }
    step.noteProgress();
  });
}

// The names that chosen objects have outside the selection.
class OtherNames {
 public:
  OtherNames(Tools& tools, Step& step) : tools_(tools), step_(step) {}

  // In the snapshots `same`, it is a chosen object. `marks` are its own in kMet.
  void add(ObjectId id, const ObjectVersions& object, SnapshotSet same, ObjectMarks marks) {
    const SnapshotSet as_directory = object.asDirectory();
    // There it holds what others own.
    if (tools_.selection.owner) same.remove(as_directory);
    for (const auto& [key, snapshots] : object.backlinks) {
      const SnapshotSet elsewhere = (snapshots & same) - marks[key];
      if (elsewhere.empty()) continue;
      ++counting_.in(elsewhere).elsewhere;
      step_.count(kWidened);
      const ObjectKey name = parseObjectKey(key);
      // Directories tell most.
      examples_[encode(as_directory.empty()) + idKey(id)] = {static_cast<uint32_t>(elsewhere.places().back()), id,
                                                             name.parent,
                                                             digestOfName(tools_.repository.sealer(), name.name)};
      if (examples_.size() > kExamplesInTask) examples_.erase(std::prev(examples_.end()));
      if (tools_.selection.elsewhere != Selection::Elsewhere::kChoose) continue;
      mark(step_, kMet, key, elsewhere);
      below_.add(id, std::nullopt, elsewhere & as_directory);
    }
  }

  void finish() {
    for (const auto& [key, example] : examples_) step_.put(kExamples, key, encode(example));
    below_.spawn(step_);
    counting_.write(step_);
  }

 private:
  Tools& tools_;
  Step& step_;
  Counting counting_;
  Ways below_;
  std::map<Bytes, Example> examples_;
};

void widen(Tools& tools, const Task& task, Step& step) {
  OtherNames others(tools, step);
  tools.visitObjects(kMet, task, step, [&](ObjectId id, MarkCursor& met, VersionCursor& objects) {
    ObjectMarks marks = met.takeObject();
    SnapshotSet same = tools.kinOf(id, withChosenName(marks));
    same.add(marks[recordKey(id)]);
    others.add(id, {objects, id}, same, std::move(marks));
  });
  others.finish();
}

// Only to the versions that have the contents: the rest of such an id's history may be all new work.
void widenToSharers(Tools& tools, const Task& task, Step& step) {
  OtherNames others(tools, step);
  tools.visitObjects(kShared, task, step, [&](ObjectId id, MarkCursor& shared, VersionCursor& objects) {
    const ObjectVersions object(objects, id);
    others.add(id, object, sharesChosenContents(tools, id, shared.takeObject(), object) - whereChosen(tools, id), {});
  });
  others.finish();
}

}  // namespace

void addChoosing(TaskKinds& kinds, Tools& tools) {
  kinds.add(kDescend, tools, descend);
  for (const TaskKind kind : {kFindOriginals, kFindStandIns})
    kinds.add(kind, std::bind_front(followLost, std::ref(tools)));
  kinds.add(kWidenToSharers, std::bind_front(widenToSharers, std::ref(tools)));
  kinds.add(kWiden, std::bind_front(widen, std::ref(tools)));
}

}  // namespace sheaf::filter
