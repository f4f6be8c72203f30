// Moving the new directories of the root out of the veil. Each stage before has ended with a sync, so no name comes to
// lead to contents that a loss of power could take.

#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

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
  context.staging.discardVeiled(*veil, name);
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
