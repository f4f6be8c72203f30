// Moving the new trees out of the veil. Each stage before has ended with a sync, so no name comes to
// lead to contents that a loss of power could take.

#include "restore/entering.h"
#include "restore/worker.h"

namespace sheaf::restoring {
namespace {

// What is not moved is restored again.
constexpr size_t kMostMergedNames = 1'000'000;
constexpr int kMostMergedLevels = 64;

// The way through a directory that has taken the name of a hidden one, if that one's entries may go into it as they
// are. One of this user's that is too open was made beside this restore, as by `mkdir -p`, and becomes the restore's
// own, unless it holds other work.
std::optional<Way> wayThrough(Context& context, TargetObject& holder, ObjectId id, const Way& way) {
  const uint32_t own_user = context.parameters.own_user;
  const Attributes saved = context.scope.wanted(context.snapshot.requireRecord(id).attributes);
  const Attributes found = holder.attributes();
  if (found.uid != own_user && found.uid != saved.uid) return std::nullopt;
  Way planned = way.through(way.fit(saved), saved, own_user);
  if (hasUnfinishedMode(found)) return planned;
  if (Way as_it_is = way.through(found, saved, own_user); !as_it_is.isExposed()) return as_it_is;
  bool has_only_saved_names = true;
  holder.list([&](ByteView name) {
    return has_only_saved_names = name.starts_with(kStagingPrefix) || context.snapshot.lookUp(id, name);
  });
  return found.uid == own_user && has_only_saved_names && adopt(holder, found, context.parameters)
             ? std::optional(planned)
             : std::nullopt;
}

// Moves what `made` holds into the directory that has taken its name, as one does that an urgent restore of one file
// has made. NOLINTNEXTLINE(misc-no-recursion): at most kMostMergedLevels deep
void merge(Context& context, TargetObject& made, TargetObject& parent, const Place& place, const Way& way, int level) {
  const std::unique_ptr<TargetObject> holder = parent.lookUp(place.name);
  const std::optional<NameRow> saved = context.snapshot.lookUp(place.parent, place.name);
  if (!holder || holder->type() != FileType::kDirectory || !saved) return;
  const std::optional<Way> further = wayThrough(context, *holder, saved->id, way);
  if (!further) return;
  std::vector<Bytes> names;
  made.list([&](ByteView each) {
    names.emplace_back(each);
    return names.size() < kMostMergedNames;
  });
  for (const Bytes& each : names) {
    if (made.move(each, *holder, each, TargetObject::IfTaken::kFail) != EEXIST || level == kMostMergedLevels) continue;
    const std::unique_ptr<TargetObject> below = made.lookUp(each);
    if (below && below->type() == FileType::kDirectory)
      merge(context, *below, *holder, {saved->id, each}, *further, level + 1);
  }
}

// False if it is not in its place afterwards.
bool unveil(Context& context, const MadeDirectory& veiled) {
  const DirectoryTask& directory = veiled.directory;
  const Bytes& name = directory.place.name;
  const auto is_in = [&](TargetObject& parent) {
    const std::unique_ptr<TargetObject> found = parent.lookUp(name);
    return found && found->handle().id == directory.target.handle.id;
  };
  // Its users may have moved one that has been handed over.
  std::unique_ptr<TargetObject> parent = context.target.open(veiled.parent, FileType::kDirectory);
  if (parent && directory.depth > 1 && !context.target.leadsTo(*parent)) parent.reset();
  const std::unique_ptr<TargetObject> veil = context.openVeilFor(directory.place.parent);
  if (parent && is_in(*veil) && veil->move(name, *parent, name, TargetObject::IfTaken::kFail) == 0) return true;
  if (parent && is_in(*parent)) return true;
  context.staging.discardVeiled(*veil, name, [&](TargetObject& made) {
    if (parent && made.handle().id == directory.target.handle.id)
      merge(context, made, *parent, directory.place, veiled.way, 1);
  });
  return false;
}

}  // namespace

void unveilDirectories(Context& context, const RangeTask& task, Step& step) {
  const std::vector<Batch::Entry> rows = takeBatch(context.table(inputOf(kVeiled)), TaskKind::kUnveil, task, step);
  parallelFor(rows.size(), context.callsAtOnce(), [&](size_t i) {
    bool unveiled = false;
    std::ignore = catchTrouble({}, [&] { unveiled = unveil(context, decode<MadeDirectory>(rows[i].value)); });
    // Its name has been taken meanwhile. The next pass treats it as any that is there.
    if (!unveiled) step.count(kRemoved);
  });
}

}  // namespace sheaf::restoring
