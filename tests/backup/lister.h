#pragma once

// Lists of changes for a memory filesystem, and the trees that following them must lead to.

#include "backup/fixture.h"

namespace sheaf {

// By path: a file's contents and group, or a directory's mtime.
using PathTree = std::map<Bytes, Bytes>;

inline std::map<Bytes, ObjectId> pathsOf(const MemoryFilesystem& filesystem) {
  std::map<Bytes, ObjectId> paths{{".", kRoot}};
  // A path sorts before those below it.
  for (const auto& [path, id] : paths) {
    for (const auto& [name, child] : filesystem.find(id)->children) paths[path + '/' + name] = child;
  }
  return paths;
}

inline Bytes describe(const Attributes& attributes, const Contents& contents) {
  return fmt::format("{} {} {}", contents.bytes.view(), attributes.gid, attributes.mtime.nanoseconds);
}

inline PathTree liveTree(const MemoryFilesystem& filesystem) {
  PathTree tree;
  for (const auto& [path, id] : pathsOf(filesystem)) {
    const MemoryFilesystem::Object& object = *filesystem.find(id);
    tree[path] = describe(object.attributes, MemoryFilesystem::contents(id, object.version, object.attributes.size));
  }
  return tree;
}

inline PathTree storedTree(MemorySite& site, const SnapshotInfo& info) {
  SnapshotRows rows(site.repository, info);
  PathTree tree;
  std::map<Bytes, ObjectId> paths{{".", rows.root}};
  for (const auto& [path, id] : paths) {
    tree[path] = describe(rows.records.at(id).attributes, rows.contents[id]);
    for (auto row = rows.names.lower_bound({id}); row != rows.names.end() && row->first.parent == id; ++row) {
      paths[path + '/' + row->first.name] = row->second.id;
    }
  }
  return tree;
}

// The filesystem's times are good only to the second.
inline ChangeList parse(MemorySite& site, const Bytes& text) {
  constexpr size_t kPiece = 4093;
  size_t at = 0;
  const auto read = [&] { return text.substr(std::min(std::exchange(at, at + kPiece), text.size()), kPiece); };
  sleepFor(1s);
  ChangeList list = readChangeList(read, *site.store, site.repository.sealer(), "list");
  sleepFor(1s);
  return list;
}

// The program outside Sheaf. Events give the paths as they were at each change, and a difference tonight's path of each
// object that has changed.
class Lister {
 public:
  Lister(MemorySite& site, bool events, bool below) : site_(site), events_(events), below_(below) {}

  void change(const ChurnMix& mix) {
    const auto objects = site_.filesystem.objects();
    const auto before = pathsOf(site_.filesystem);
    site_.filesystem.change(mix);
    const auto after = pathsOf(site_.filesystem);
    for (const auto& [path, id] : before) {
      const bool lost = !after.contains(path) || after.at(path) != id;
      if (lost && hasChanged(objects, id)) lines_ += "look " + path + '\n';
    }
    for (const auto& [path, id] : after) {
      if (!hasChanged(objects, id) && before.contains(path)) continue;
      // What comes in from outside has not changed itself.
      const bool arrived = !before.contains(path) || before.at(path) != id;
      if (arrived && !hasChanged(objects, id)) continue;
      changed_[id] |= arrived && below_;
      if (arrived || site_.filesystem.find(id)->attributes.gid != objects.at(id).attributes.gid ||
          site_.filesystem.find(id)->attributes.type != FileType::kDirectory) {
        lines_ += (arrived && below_ ? "below " : "look ") + path + '\n';
      }
    }
  }

  void take() {
    if (!events_) lines_.clear();
    const auto paths = pathsOf(site_.filesystem);
    std::set<ObjectId> named;
    for (const bool new_paths : {true, false}) {
      for (const auto& [path, id] : paths) {
        const bool is_new = !last_paths_.contains(path) || last_paths_.at(path) != id;
        if (events_ || !changed_.contains(id) || is_new != new_paths) continue;
        if (named.insert(id).second || is_new || !one_link)
          lines_ += (changed_.at(id) ? "below " : "look ") + path + '\n';
      }
    }
    last_paths_ = paths;
    if (exact) lines_ += "exact\n";
    site_.parameters.changes = parse(site_, fmt::format("from {}\n{}end {}\n", night_, lines_, night_ + 1));
    ++night_;
    lines_.clear();
    changed_.clear();
  }

  bool one_link = false;  // a difference names the new links of a file, or else one
  bool exact = false;

 private:
  bool hasChanged(const std::map<ObjectId, MemoryFilesystem::Object>& before, ObjectId id) const {
    const MemoryFilesystem::Object* now = site_.filesystem.find(id);
    return now == nullptr || !before.contains(id) || before.at(id).attributes != now->attributes;
  }

  MemorySite& site_;
  bool events_;
  bool below_;
  int night_ = 0;
  Bytes lines_;
  std::map<Bytes, ObjectId> last_paths_;
  std::map<ObjectId, bool> changed_;  // whether it has moved
};

// Makes the list after the last.
inline void listNext(MemorySite& site, std::string_view lines) {
  const std::string from = site.parameters.changes ? site.parameters.changes->next : "";
  site.parameters.changes = parse(site, fmt::format("from {}\n{}end {}x\n", from, lines, from));
}

inline SnapshotInfo follow(MemorySite& site, std::string_view lines) {
  listNext(site, lines);
  return site.backUp().info;
}

inline void mountViews(MemorySite& site) {
  site.make_source = [](MemoryFilesystem& view) {
    return makeMountedSource(view, Trust::Ids::kStable, {.frozen = true});
  };
}

inline void expectExact(MemorySite& site, const SnapshotInfo& info) {
  EXPECT_EQ(std::pair(info.mode, info.verdict), std::pair(BackupMode::kList, Verdict::kComplete));
  EXPECT_EQ(storedTree(site, info), liveTree(site.filesystem));
}

}  // namespace sheaf
