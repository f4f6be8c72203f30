#include "sim/target.h"

namespace sheaf::sim {

void compare(const MemoryTarget& target, const SnapshotRows& snapshot) {
  std::map<ObjectId, ObjectId> copies{{snapshot.root, MemoryTarget::kRoot}};
  for (std::vector<ObjectId> left{snapshot.root}; !left.empty();) {
    const ObjectId id = left.back();
    left.pop_back();
    const MemoryTarget::Object& copy = target.objects.at(copies.at(id));
    if (copy.attributes != snapshot.records.at(id).attributes) fail(Fault::kFailed, "{} has other attributes", id.low);
    MemoryTarget::Data data;
    if (snapshot.contents.contains(id)) MemoryTarget::addData(snapshot.contents.at(id), data);
    if (copy.data != data) fail(Fault::kFailed, "{} has other contents", id.low);
    size_t names = 0;
    for (auto row = snapshot.names.lower_bound({id}); row != snapshot.names.end() && row->first.parent == id; ++row) {
      const ObjectId child = row->second.id;
      if (snapshot.records.at(child).data == ObjectRecord::kMissing) continue;
      const auto name = copy.children.find(row->first.name);
      if (name == copy.children.end()) fail(Fault::kFailed, "{} was not restored", child.low);
      if (copies.emplace(child, name->second).first->second != name->second)
        fail(Fault::kFailed, "a hard link is broken");
      left.push_back(child);
      ++names;
    }
    if (names != copy.children.size())
      fail(Fault::kFailed, "the restore has left names that the snapshot does not have");
  }
}

}  // namespace sheaf::sim
