#include "browse/path_diff.h"

#include "browse/tree_walk.h"

namespace sheaf {
namespace {

// Visits each entry of `own`, with the one of its type that `other` has at that path.
void walkBeside(SnapshotReader& own, SnapshotReader& other,
                const std::function<void(const Bytes&, const SnapshotEntry&, const SnapshotEntry*)>& visit) {
  // The directories that the walk is in, each with the other's.
  std::vector<std::pair<ObjectId, ObjectId>> way{{own.root(), other.root()}};
  walkTree(own, own.root(), {}, {}, [&](const Bytes& path, const SnapshotEntry& entry) {
    while (way.back().first != entry.place.parent) way.pop_back();
    const ObjectId parent = way.back().second;
    const std::optional<NameRow> row = parent ? other.lookUp(parent, entry.place.name) : std::nullopt;
    SnapshotEntry match;
    if (row && row->type == entry.record.attributes.type) match = {{}, row->id, other.requireRecord(row->id)};
    if (match.record.data == ObjectRecord::kMissing) match = {};
    if (entry.isDirectory()) way.emplace_back(entry.id, match.id);
    visit(path, entry, match.id ? &match : nullptr);
    return true;
  });
}

}  // namespace

void diffByPaths(SnapshotReader& before, SnapshotReader& after, ContentReader& contents,
                 const std::function<void(const Difference&)>& report) {
  const auto compare = [&](const Bytes& path, const SnapshotEntry& was, const SnapshotEntry* is) {
    std::optional<Difference> found =
        is == nullptr ? Difference{Difference::kRemoved, was.record.attributes.type}
                      : compareSaved(contents, {before, was.id, was.record}, {after, is->id, is->record});
    if (!found) return;
    found->path = path;
    report(*found);
  };
  const SnapshotEntry root = after.resolve("");
  compare({}, before.resolve(""), &root);
  walkBeside(before, after, compare);
  walkBeside(after, before, [&](const Bytes& path, const SnapshotEntry& is, const SnapshotEntry* was) {
    if (was == nullptr) report({Difference::kAdded, is.record.attributes.type, path});
  });
}

}  // namespace sheaf
