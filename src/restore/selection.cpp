// Turning the user's paths into the names that lead to them.

#include "restore/worker.h"

namespace sheaf {
namespace {

constexpr size_t kPathBytesHeld = 32 * kMiB;

}  // namespace

void RestoreSelection::add(ByteView path) {
  paths_.add({.key = normalPath(path)});
  if (paths_.memoryBytes() >= kPathBytesHeld) spill();
}

void RestoreSelection::spill() {
  for (Segment& segment : paths_.drain(sealer_, sink_)) table_.push_back(std::move(segment));
  sink_.storeIn(store_);
}

Stage RestoreSelection::startStage() {
  spill();
  Stage start;
  if (!table_.empty()) start.tables[restoring::kPaths] = table_;
  return start;
}

namespace restoring {
namespace {

// The names that lead to the last path. Sorted paths share most of them with the next.
struct Trail {
  struct Turn {
    Bytes name;
    NameRow row;
    bool chosen = false;
  };
  std::vector<Turn> turns;

  bool follow(SnapshotReader& snapshot, const std::vector<ByteView>& names) {
    size_t shared = 0;
    while (shared < std::min(turns.size(), names.size()) && turns[shared].name == names[shared]) ++shared;
    turns.resize(shared);
    for (size_t i = shared; i < names.size(); ++i) {
      const std::optional<NameRow> row = snapshot.lookUp(i == 0 ? snapshot.root() : turns.back().row.id, names[i]);
      if (!row) return false;
      turns.push_back({Bytes(names[i]), *row});
    }
    return true;
  }

  void choose(ObjectId parent, Step& step) {
    for (Turn& turn : turns) {
      const bool whole = &turn == &turns.back();
      if (whole || !turn.chosen) step.put(kChosen, nameKey(parent, turn.name), encode(ChosenName{whole, turn.row}));
      turn.chosen = true;
      parent = turn.row.id;
    }
  }
};

}  // namespace

void selectPaths(Context& context, const RangeTask& task, Step& step) {
  const std::vector<Batch::Entry> paths = takeBatch(context.table(kPaths), TaskKind::kSelect, task, step);
  constexpr size_t kLanes = 16;
  parallelFor(kLanes, kLanes, [&](size_t lane) {
    Trail trail;
    for (size_t i = paths.size() * lane / kLanes; i < paths.size() * (lane + 1) / kLanes; ++i) {
      const Place asked{{}, paths[i].key};
      bool found = false;
      const auto damage = catchDamage(asked, [&] { found = trail.follow(context.snapshot, splitPath(asked.name)); });
      if (found) {
        trail.choose(context.snapshot.root(), step);
      } else {
        remark(step, damage.value_or(RestoreRemark{RestoreRemark::kNotFound, asked}));
      }
      yieldIfBusy();
    }
  });
}

}  // namespace restoring
}  // namespace sheaf
