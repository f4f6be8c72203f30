// Turning the user's paths into the names that lead to them.

#include <algorithm>

#include "restore/worker.h"

namespace sheaf {
namespace {

constexpr size_t kPathBytesHeld = 32 * kMiB;

}  // namespace

void RestoreSelection::add(ByteView path) {
  // NULs keep the keys in the order of their first names. The root's id is not known here, so it is zero.
  Bytes names = normalPath(path);
  std::ranges::replace(names, '/', '\0');
  paths_.add({.key = nameKey({}, names), .value = encode(restoring::FollowedPath{})});
  if (paths_.memoryBytes() >= kPathBytesHeld) spill();
}

void RestoreSelection::spill() {
  for (Segment& segment : paths_.drain(sealer_, sink_)) table_.push_back(std::move(segment));
  sink_.storeIn(store_);
}

Stage RestoreSelection::startStage() {
  spill();
  Stage start;
  if (!table_.empty()) start.tables[restoring::kSelection] = table_;
  return start;
}

namespace restoring {
namespace {

struct Selected {
  ObjectId parent;
  ByteView rest;  // the names to go
  FollowedPath followed;
  bool ended = false;

  ByteView nextName() const { return rest.substr(0, rest.find('\0')); }

  Place asked() const {
    Bytes path;
    for (const FollowedPath::Part& part : followed.parts) path.append(part.name).push_back('/');
    std::ranges::replace_copy(rest, std::back_inserter(path), '\0', '/');
    return {{}, path};
  }
};

// Only a path that is there to its end has the directories on its way made.
void choose(ObjectId parent, const FollowedPath& followed, Step& step) {
  for (const FollowedPath::Part& part : followed.parts) {
    step.put(kChosen, nameKey(parent, part.name), encode(ChosenName{&part == &followed.parts.back(), part.row}));
    parent = part.row.id;
  }
}

// Takes each path one name further, and drops those that have ended.
void followOneName(Context& context, std::vector<Selected>& paths, Step& step) {
  std::ranges::sort(paths, {}, [](const Selected& path) { return std::tie(path.parent, path.rest); });
  JoinCursor names(context.snapshot.names(), paths.back().parent);
  for (Selected& path : paths) {
    const Bytes key = nameKey(path.parent, path.nextName());
    std::optional<NameRow> found;
    std::optional<RestoreRemark> trouble = names.at(key, {}, [&](Cursor& cursor) {
      if (cursor.row() != nullptr && cursor.row()->key == key) found = decodeName(cursor.row()->value);
    });
    if (!found || found->excluded) {
      remark(step, {trouble ? trouble->kind : RestoreRemark::kNotFound, path.asked(), trouble ? trouble->cause : ""});
      path.ended = true;
      continue;
    }
    path.followed.parts.push_back({Bytes(path.nextName()), *found});
    path.parent = found->id;
    path.rest.remove_prefix(std::min(path.rest.size(), path.nextName().size() + 1));
    path.ended = path.rest.empty();
    if (path.ended) choose(context.parameters.places.top, path.followed, step);
  }
  std::erase_if(paths, [](const Selected& path) { return path.ended; });
}

}  // namespace

void selectPath(Context& context, Bytes path, Step& step) {
  std::ranges::replace(path, '/', '\0');
  for (std::vector<Selected> paths{{context.parameters.places.top, path}}; !paths.empty();) {
    followOneName(context, paths, step);
  }
}

void selectPaths(Context& context, TaskKind kind, const RangeTask& task, Step& step) {
  const std::vector<Batch::Entry> rows = takeBatch(context.table(inputOf(kPaths)), kind, task, step);
  std::vector<Selected> paths;
  for (const auto& [key, value] : rows) {
    const ObjectId parent = keyId(key);
    paths.push_back(
        {parent ? parent : context.parameters.places.top, ByteView(key).substr(kIdBytes), decode<FollowedPath>(value)});
  }
  // Near the root all paths pass through the same few directories, and sorting them again gains nothing.
  const auto close_together = [&] {
    return std::ranges::all_of(paths, [&](const Selected& path) { return path.parent == paths.front().parent; });
  };
  for (bool first = true; !paths.empty() && (first || kind == TaskKind::kSelectAll || close_together());
       first = false) {
    followOneName(context, paths, step);
  }
  for (const Selected& path : paths) step.put(kPaths, nameKey(path.parent, path.rest), encode(path.followed));
}

}  // namespace restoring
}  // namespace sheaf
