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
  Folder(SimTarget& target, ObjectId id) : target_(target), id_(id) {}

  Outcome makeDirectory(ByteView name, const Attributes& /*attributes*/, Handle& made) override {
    return make(name, {}, made);
  }

  Outcome makeFile(ByteView name, const Attributes& attributes, const Contents& contents, Handle& made) override {
    return make(name, {attributes, spansOf(contents)}, made);
  }

  Outcome stage(ByteView name, const Attributes& /*attributes*/, Handle& staged) override {
    if (!reach()) return {Outcome::kGone};
    staged = {names().contains(place(name)) ? ObjectId{} : add(temporary(name), {})};
    return {};
  }

  Outcome publish(ByteView name, const Attributes& attributes, Handle& made) override {
    if (!reach()) return {Outcome::kGone};
    if (const auto staged = names().extract(temporary(name))) {
      names()[place(name)] = staged.mapped();
      target_.tree_.objects.at(staged.mapped()).attributes = attributes;
    }
    if (!names().contains(place(name))) return {Outcome::kGone};
    made = {names().at(place(name))};
    return {};
  }

  void discard(ByteView name) override {
    if (reach()) names().erase(temporary(name));
  }

  Outcome link(ByteView name, const Handle& existing, const Attributes& /*attributes*/) override {
    if (!reach() || !target_.tree_.objects.contains(existing.id)) return {Outcome::kGone};
    return {names().emplace(place(name), existing.id).first->second == existing.id ? Outcome::kOk : Outcome::kExists};
  }

  Outcome finish(const Attributes& attributes, bool /*only_if_made*/) override {
    if (!reach()) return {Outcome::kGone};
    target_.tree_.objects.at(id_).attributes = attributes;
    return {};
  }

 private:
  std::map<Place, ObjectId>& names() { return target_.tree_.names; }
  Place place(ByteView name) const { return {id_, Bytes(name)}; }
  Place temporary(ByteView name) const { return {id_, fmt::format(".{}.staged", name)}; }

  bool reach() {
    visit(target_.world_, kSource);
    return target_.tree_.objects.contains(id_);
  }

  Outcome make(ByteView name, const Object& object, Handle& made) {
    if (!reach()) return {Outcome::kGone};
    made = {add(place(name), object)};
    return {};
  }

  // What has the name stays.
  ObjectId add(const Place& at, const Object& object) {
    const auto [name, added] = names().emplace(at, ObjectId{kRoot.high, ++target_.last_id_});
    if (!added) return name->second;
    target_.tree_.objects[name->second] = object;
    return name->second;
  }

  SimTarget& target_;
  ObjectId id_;
};

Outcome SimTarget::openDirectory(const Handle& handle, std::unique_ptr<TargetDirectory>& directory) {
  directory = std::make_unique<Folder>(*this, handle.id);
  return {};
}

Outcome SimTarget::write(const Handle& staged, const Contents& contents) {
  visit(world_, kSource);
  if (!tree_.objects.contains(staged.id)) return {Outcome::kGone};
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
  if (names != tree_.names.size()) fail(Fault::kFailed, "the restore has left names that the snapshot does not have");
}

}  // namespace sheaf::sim
