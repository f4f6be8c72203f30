#include "sim/target.h"

#include <fmt/format.h>

#include "browse/difference.h"
#include "restore/staging.h"

namespace sheaf::sim {

void TargetUsers::forEachName(const std::function<void(ObjectId, const Bytes&, ObjectId)>& visit) const {
  for (std::vector<std::pair<ObjectId, ObjectId>> left{{snapshot_.root, MemoryTarget::kRoot}}; !left.empty();) {
    const auto [id, directory] = left.back();
    left.pop_back();
    for (auto row = snapshot_.names.lower_bound({id}); row != snapshot_.names.end() && row->first.parent == id; ++row) {
      const auto& [place, name] = *row;
      if (snapshot_.records.at(name.id).data == ObjectRecord::kMissing) continue;
      visit(directory, place.name, name.id);
      const auto& held = target_.objects.at(directory).children;
      if (name.type == FileType::kDirectory && held.contains(place.name))
        left.emplace_back(name.id, held.at(place.name));
    }
  }
}

void TargetUsers::ruin() {
  forEachName([&](ObjectId directory, const Bytes& name, ObjectId saved) {
    if (world_.chance(0.3)) return;
    if (snapshot_.records.at(saved).attributes.type == FileType::kDirectory) {
      target_.add(directory, name, {{.type = FileType::kDirectory, .mode = 0777}});
    } else if (garbage_.empty() || world_.chance(0.7)) {
      garbage_.push_back(target_.add(directory, name, {{.type = FileType::kRegular, .size = 1}, {{0, "?"}}}));
    } else {
      const ObjectId file = target_.objects.at(directory).children[name] = world_.pick(garbage_);
      ++target_.objects.at(file).names;
    }
  });
}

void TargetUsers::work() {
  const auto is_area = [](const auto& child) {
    return child.first.ends_with("-files") || child.first.ends_with("-links");
  };
  const auto is_staging = [&](const auto& child) {
    return child.first.starts_with(restoring::kStagingPrefix) &&
           std::ranges::any_of(target_.objects.at(child.second).children, is_area);
  };
  for (uint64_t left = world_.between(1, 8); left > 0; --left) {
    sleepFor(world_.spread(1ms, 5s));
    if (std::ranges::none_of(target_.objects.at(MemoryTarget::kRoot).children, is_staging)) return;
    edit();
  }
}

void TargetUsers::edit() {
  std::vector<std::pair<ObjectId, ObjectId>> files;
  forEachName([&](ObjectId directory, const Bytes& name, ObjectId saved) {
    const auto& held = target_.objects.at(directory).children;
    if (!held.contains(name) || edits_.contains(saved) || snapshot_.backlinks.at(saved).size() > 1) return;
    const MemoryTarget::Object& file = target_.objects.at(held.at(name));
    // A late walker may yet finish a write to a large file.
    const bool is_large =
        snapshot_.records.at(saved).data == ObjectRecord::kChunked && std::ranges::count(garbage_, held.at(name)) == 0;
    if (file.attributes.type == FileType::kRegular && file.names == 1 && !is_large)
      files.emplace_back(saved, held.at(name));
  });
  if (files.empty()) return;
  const auto [saved, id] = world_.pick(files);
  MemoryTarget::Object& file = target_.objects.at(id);
  MemoryTarget::addData({{{file.attributes.size++, 1}}, "!"}, file.data);
  target_.touch(id);
  target_.persist();
  edits_[saved] = {id, file};
  world_.trace("a user edits {}", saved.low);
}

void TargetUsers::compare(ObjectId saved, ObjectId copy) const {
  const MemoryTarget::Object& object = target_.objects.at(copy);
  if (const Attributes& wanted = snapshot_.records.at(saved).attributes; object.attributes != wanted)
    fail(Fault::kFailed, "{} has other attributes: {}", saved.low,
         fmt::join(differingFields(wanted, object.attributes), ", "));
  MemoryTarget::Data data;
  if (snapshot_.contents.contains(saved)) MemoryTarget::addData(snapshot_.contents.at(saved), data);
  if (object.data != data) fail(Fault::kFailed, "{} has other contents", saved.low);
  for (const auto& [name, child] : object.children) {
    const auto row = snapshot_.names.find({saved, name});
    if (row == snapshot_.names.end() || snapshot_.records.at(row->second.id).data == ObjectRecord::kMissing)
      fail(Fault::kFailed, "the restore has left names that the snapshot does not have");
  }
}

void TargetUsers::judge(uint64_t kept) const {
  std::map<ObjectId, ObjectId> copies;
  uint64_t edited = 0;
  compare(snapshot_.root, MemoryTarget::kRoot);
  forEachName([&](ObjectId directory, const Bytes& name, ObjectId saved) {
    const auto& held = target_.objects.at(directory).children;
    if (!held.contains(name)) fail(Fault::kFailed, "{} was not restored", saved.low);
    const ObjectId copy = held.at(name);
    if (copies.emplace(saved, copy).first->second != copy) fail(Fault::kFailed, "a hard link is broken");
    const auto edit = edits_.find(saved);
    if (edit == edits_.end() || target_.replaced_unseen.contains(edit->second.file)) return compare(saved, copy);
    if (target_.objects.at(copy) != edit->second.result) fail(Fault::kFailed, "the edit of {} is undone", saved.low);
    ++edited;
    ++world_.seen["edit during a restore"];
  });
  if (kept != edited) fail(Fault::kFailed, "{} files were edited, and the restore tells of {}", edited, kept);
}

}  // namespace sheaf::sim
