#include "sim/target.h"

#include "sim/servers.h"

namespace sheaf::sim {
namespace {

std::map<uint64_t, Bytes> spansOf(const Contents& contents) {
  std::map<uint64_t, Bytes> spans;
  size_t used = 0;
  for (const Span& span : contents.spans) {
    spans[span.offset] = contents.bytes.substr(used, span.size);
    used += span.size;
  }
  return spans;
}

// Touching spans as one, however they were cut.
std::map<uint64_t, Bytes> joined(const std::map<uint64_t, Bytes>& spans) {
  std::map<uint64_t, Bytes> whole;
  for (const auto& [offset, bytes] : spans) {
    const bool touches = !whole.empty() && whole.rbegin()->first + whole.rbegin()->second.size() == offset;
    (touches ? whole.rbegin()->second : whole[offset]) += bytes;
  }
  return whole;
}

}  // namespace

class SimTarget::Folder final : public TargetDirectory {
 public:
  Folder(SimTarget& target, ObjectId id, Workshop workshop) : target_(target), id_(id), workshop_(workshop) {}

  Outcome makeDirectory(ByteView name, const Attributes& /*attributes*/, Handle& made) override {
    if (!reach()) return {Outcome::kAbsent};
    if (!names().contains(place(name))) giveName(name, add({}));
    made = {names().at(place(name))};
    return {};
  }

  Outcome makeFile(ByteView name, const Attributes& attributes, const Contents& contents, Handle& made) override {
    Handle staged;
    if (const Outcome outcome = stage(name, attributes, staged); !outcome.ok()) return outcome;
    target_.tree_.objects.at(staged.id).spans = spansOf(contents);
    return publish(name, attributes, staged, made);
  }

  Outcome stage(ByteView /*name*/, const Attributes& attributes, Handle& staged) override {
    if (!reach() || target_.cleared(workshop_)) return {Outcome::kAbsent};
    staged = {add({attributes})};
    target_.tree_.workshops.at(workshop_).insert(staged.id);
    return {};
  }

  Outcome publish(ByteView name, const Attributes& /*attributes*/, const Handle& staged, Handle& made) override {
    if (!reach()) return {Outcome::kAbsent};
    const bool waits = !target_.cleared(workshop_) && target_.tree_.workshops.at(workshop_).erase(staged.id) > 0;
    if (waits && (target_.overwrites_ || !names().contains(place(name)))) giveName(name, staged.id);
    if (!names().contains(place(name))) return {Outcome::kAbsent};
    made = {names().at(place(name))};
    return {};
  }

  Outcome link(ByteView name, const Handle& existing, const Attributes& /*attributes*/) override {
    if (!reach() || !target_.tree_.objects.contains(existing.id)) return {Outcome::kAbsent};
    if (!names().contains(place(name))) giveName(name, existing.id);
    return {names().at(place(name)) == existing.id ? Outcome::kOk : Outcome::kExists};
  }

  Outcome finish(const Attributes& attributes, bool /*only_if_made*/) override {
    if (!reach()) return {Outcome::kAbsent};
    target_.tree_.objects.at(id_).attributes = attributes;
    return {};
  }

 private:
  std::map<Place, ObjectId>& names() { return target_.tree_.names; }
  Place place(ByteView name) const { return {id_, Bytes(name)}; }

  bool reach() {
    visit(target_.world_, kSource);
    return target_.tree_.objects.contains(id_);
  }

  ObjectId add(const Object& object) {
    const ObjectId id{kRoot.high, ++target_.last_id_};
    target_.tree_.objects[id] = object;
    return id;
  }

  void giveName(ByteView name, ObjectId id) {
    target_.tree_.objects.erase(std::exchange(names()[place(name)], id));
    ++target_.tree_.objects.at(id_).attributes.mtime.seconds;
  }

  SimTarget& target_;
  ObjectId id_;
  Workshop workshop_;
};

void SimTarget::clear(Workshop workshop) {
  visit(world_, kSource);
  tree_.workshops.erase(workshop);
}

Outcome SimTarget::openDirectory(const Handle& handle, Workshop workshop, std::unique_ptr<TargetDirectory>& directory) {
  directory = std::make_unique<Folder>(*this, handle.id, workshop);
  return {};
}

Outcome SimTarget::write(const Handle& staged, const Contents& contents, Time /*mtime*/) {
  visit(world_, kSource);
  if (!tree_.objects.contains(staged.id)) return {Outcome::kAbsent};
  tree_.objects.at(staged.id).spans.merge(spansOf(contents));
  return {};
}

void SimTarget::sync() {
  visit(world_, kSource);
  synced_ = tree_;
}

void SimTarget::compare(const SnapshotRows& snapshot) const {
  std::map<ObjectId, ObjectId> copies{{snapshot.root, kRoot}};
  size_t names = 0;
  for (std::vector<ObjectId> left{snapshot.root}; !left.empty();) {
    const ObjectId id = left.back();
    left.pop_back();
    const Object& copy = tree_.objects.at(copies.at(id));
    if (copy.attributes != snapshot.records.at(id).attributes) fail(Fault::kFailed, "{} has other attributes", id.low);
    const Contents contents = snapshot.contents.contains(id) ? snapshot.contents.at(id) : Contents{};
    if (joined(copy.spans) != joined(spansOf(contents))) fail(Fault::kFailed, "{} has other contents", id.low);
    for (auto row = snapshot.names.lower_bound({id}); row != snapshot.names.end() && row->first.parent == id; ++row) {
      const ObjectId child = row->second.id;
      if (snapshot.records.at(child).data == ObjectRecord::kMissing) continue;
      const auto name = tree_.names.find({copies.at(id), row->first.name});
      if (name == tree_.names.end()) fail(Fault::kFailed, "{} was not restored", child.low);
      if (copies.emplace(child, name->second).first->second != name->second)
        fail(Fault::kFailed, "a hard link is broken");
      left.push_back(child);
      ++names;
    }
  }
  if (names != tree_.names.size() || !tree_.workshops.empty())
    fail(Fault::kFailed, "the restore has left names that the snapshot does not have");
}

}  // namespace sheaf::sim
