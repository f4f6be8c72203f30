#include "sim/target.h"

#include <fmt/format.h>

#include "browse/difference.h"
#include "restore/plan.h"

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

void TargetUsers::askForOrder(RestoreParameters& parameters) {
  for (uint64_t left = world_.between(1, 3); left > 0; --left) {
    Bytes path;
    RestorePlaces::Ordered ordered;
    ObjectId reached = snapshot_.root;
    for (uint64_t depth = world_.between(1, 3); depth > 0; --depth) {
      std::vector<Place> below;
      for (const auto& [place, name] : snapshot_.names) {
        if (place.parent == reached && name.type == FileType::kDirectory && !name.excluded &&
            snapshot_.records.at(name.id).data != ObjectRecord::kMissing)
          below.push_back(place);
      }
      if (below.empty()) break;
      if (!path.empty()) ordered.above.push_back(reached);
      ordered.place = world_.pick(below);
      path = joinPath(path, ordered.place.name);
      reached = snapshot_.names.at(ordered.place).id;
    }
    // One that lies in an earlier one has been handed over with that.
    if (path.empty() || waveOf(reached) < order_.size()) continue;
    order_.push_back(reached);
    parameters.wishes.order.push_back(path);
    parameters.places.order.push_back(ordered);
  }
  if (!order_.empty()) ++world_.seen["restore in order"];
}

size_t TargetUsers::waveOf(ObjectId saved) const {
  size_t wave = order_.size();
  for (; saved != snapshot_.root; saved = snapshot_.backlinks.at(saved).begin()->parent)
    wave = std::min<size_t>(wave, std::ranges::find(order_, saved) - order_.begin());
  return wave;
}

bool TargetUsers::hasArea(restoring::Area area) const {
  const auto is_it = [&](const auto& child) {
    return child.first.ends_with(fmt::format("-{}-{}", area.pass, area.use == area.kFiles ? "files" : "links"));
  };
  return std::ranges::any_of(target_.objects.at(MemoryTarget::kRoot).children, [&](const auto& child) {
    return child.first.starts_with(restoring::kStagingPrefix) &&
           std::ranges::any_of(target_.objects.at(child.second).children, is_it);
  });
}

void TargetUsers::work() {
  for (uint64_t left = world_.between(1, 8); left > 0; --left) {
    sleepFor(world_.spread(1ms, 5s));
    edit();
  }
}

void TargetUsers::removeFiles() {
  forEachName([&](ObjectId directory, const Bytes& name, ObjectId saved) {
    const bool is_file = snapshot_.records.at(saved).attributes.type != FileType::kDirectory;
    if (!is_file || edits_.contains(saved) || snapshot_.backlinks.at(saved).size() > 1 || world_.chance(0.5)) return;
    const Time mtime = target_.objects.at(directory).attributes.mtime;
    target_.erase(directory, name);
    target_.objects.at(directory).attributes.mtime = mtime;
    removed_.insert(saved);
  });
  target_.persist();
}

void TargetUsers::edit() {
  using restoring::Area;
  const auto is_open = [&](size_t wave) { return hasArea(restoring::areaOf(wave, 1, Area::kLinks)); };
  const auto is_handed_over = [&](size_t wave) {
    return wave < order_.size() && !hasArea(restoring::areaOf(wave + 1, 0, Area::kFiles));
  };
  std::vector<std::pair<ObjectId, ObjectId>> files;
  forEachName([&](ObjectId directory, const Bytes& name, ObjectId saved) {
    const auto& held = target_.objects.at(directory).children;
    if (!held.contains(name) || edits_.contains(saved) || snapshot_.backlinks.at(saved).size() > 1) return;
    if (!is_open(waveOf(saved)) && !is_handed_over(waveOf(saved))) return;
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
  edits_[saved] = {id, file, is_handed_over(waveOf(saved))};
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
    if (removed_.contains(saved)) {
      if (held.contains(name)) fail(Fault::kFailed, "{} has come back after a user removed it", saved.low);
      return;
    }
    if (!held.contains(name)) fail(Fault::kFailed, "{} was not restored", saved.low);
    const ObjectId copy = held.at(name);
    if (copies.emplace(saved, copy).first->second != copy) fail(Fault::kFailed, "a hard link is broken");
    const auto edit = edits_.find(saved);
    if (edit == edits_.end() || target_.replaced_unseen.contains(edit->second.file)) return compare(saved, copy);
    if (target_.objects.at(copy) != edit->second.result) fail(Fault::kFailed, "the edit of {} is undone", saved.low);
    edited += edit->second.is_handed_over ? 0 : 1;
    ++world_.seen["edit during a restore"];
  });
  if (kept != edited) fail(Fault::kFailed, "{} files were edited, and the restore tells of {}", edited, kept);
}

}  // namespace sheaf::sim
