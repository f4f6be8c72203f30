// Moving the new directories of the root out of the veil. Each stage before has ended with a sync, so no name comes to
// lead to contents that a loss of power could take.

#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

// What is not moved is restored again.
constexpr size_t kMostMergedNames = 1'000'000;
constexpr int kMostMergedLevels = 64;

// Moves what `made` holds into the directory that has taken its name, as one does that an urgent restore of one file
// has made. Nothing goes into another user's. NOLINTNEXTLINE(misc-no-recursion): at most kMostMergedLevels deep
void merge(TargetObject& made, TargetObject& parent, ByteView name, uint32_t own_user, int level = 1) {
  const std::unique_ptr<TargetObject> holder = parent.lookUp(name);
  if (!holder || holder->type() != FileType::kDirectory || holder->status().uid != own_user) return;
  std::vector<Bytes> names;
  made.list([&](ByteView each) {
    names.emplace_back(each);
    return names.size() < kMostMergedNames;
  });
  for (const Bytes& each : names) {
    if (made.move(each, *holder, each, TargetObject::IfTaken::kFail) != EEXIST || level == kMostMergedLevels) continue;
    const std::unique_ptr<TargetObject> below = made.lookUp(each);
    if (below && below->type() == FileType::kDirectory) merge(*below, *holder, each, own_user, level + 1);
  }
}

// False if it is not in the root afterwards.
bool unveil(Context& context, const DirectoryTask& directory) {
  const Bytes& name = directory.place.name;
  const auto is_in = [&](TargetObject& parent) {
    const std::unique_ptr<TargetObject> found = parent.lookUp(name);
    return found && found->handle().id == directory.target.handle.id;
  };
  const std::unique_ptr<TargetObject> root = openObject(context.target, context.target.root(), FileType::kDirectory);
  const std::unique_ptr<TargetObject> veil = context.staging.openVeil(context.parameters.snapshot.id);
  if (is_in(*veil) && veil->move(name, *root, name, TargetObject::IfTaken::kFail) == 0) return true;
  if (is_in(*root)) return true;
  context.staging.discardVeiled(*veil, name, [&](TargetObject& made) {
    if (made.handle().id == directory.target.handle.id) merge(made, *root, name, context.parameters.own_user);
  });
  return false;
}

}  // namespace

void unveilDirectories(Context& context, const RangeTask& task, Step& step) {
  const std::vector<Batch::Entry> rows = takeBatch(context.table(inputOf(kVeiled)), TaskKind::kUnveil, task, step);
  parallelFor(rows.size(), context.callsAtOnce(), [&](size_t i) {
    bool unveiled = false;
    std::ignore = catchTrouble({}, [&] { unveiled = unveil(context, decode<DirectoryTask>(rows[i].value)); });
    // Its name has been taken meanwhile. The next pass treats it as any that is there.
    if (!unveiled) step.count(kRemoved);
  });
}

}  // namespace sheaf::restoring
