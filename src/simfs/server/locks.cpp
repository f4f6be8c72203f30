#include "simfs/server/locks.h"

#include <algorithm>

namespace sheaf::simfs {

std::optional<ChangeId> Locks::owned(Id id, ByteView name) const {
  const auto object = owners_.find(id);
  if (object == owners_.end()) return std::nullopt;
  const auto owner = object->second.find(name);
  return owner == object->second.end() ? std::nullopt : std::optional(owner->second);
}

bool Locks::blocks(Id id, ByteView name, std::optional<ChangeId> change) const {
  const auto object = owners_.find(id);
  if (object == owners_.end()) return false;
  const auto foreign = [change](std::optional<ChangeId> owner) { return owner && owner != change; };
  if (name.empty()) return std::ranges::any_of(object->second, foreign, &Owners::value_type::second);
  return foreign(owned(id, {})) || foreign(owned(id, name));
}

bool Locks::lock(ChangeId change, Id id, ByteView name) {
  if (blocks(id, name, change)) return false;
  if (owners_[id].emplace(name, change).second) holds_[change].keys.emplace_back(id, name);
  return true;
}

bool Locks::holdsAll(const Prepare& request) const {
  const auto held = [&](const LockKey& key) { return owned(key.first, key.second) == request.change; };
  const auto blocked = [&](const InodeEvent& inode) { return blocks(inode.id, {}, request.change); };
  return std::ranges::all_of(request.locks, held) && std::ranges::none_of(request.effects.inodes, blocked);
}

void Locks::prepare(Prepare request, Stamp stamp) {
  for (const auto& [id, name] : request.locks) lock(request.change, id, name);
  for (const InodeEvent& inode : request.effects.inodes) lock(request.change, inode.id, {});
  Hold& hold = holds_[request.change];
  hold.effects = std::move(request.effects);
  hold.prepared = std::min(hold.prepared, stamp);
}

std::optional<Effects> Locks::release(ChangeId change) {
  auto hold = holds_.extract(change);
  if (hold.empty()) return std::nullopt;
  for (const auto& [id, name] : hold.mapped().keys) {
    owners_[id].erase(name);
    if (owners_[id].empty()) owners_.erase(id);
  }
  return std::move(hold.mapped().effects);
}

std::vector<ChangeId> Locks::heldSince(Instant time) const {
  std::vector<ChangeId> changes;
  for (const auto& [change, hold] : holds_) {
    if (hold.since <= time) changes.push_back(change);
  }
  return changes;
}

bool Locks::preparedBefore(Stamp stamp) const {
  return std::ranges::any_of(holds_, [stamp](const auto& hold) { return hold.second.prepared < stamp; });
}

void inspect(const Namespace& names, Id id, ByteView name, Sight& sight) {
  if (id == kRenameLock) return;
  if (!name.empty()) {
    sight.error = names.checkDirectory(id);
    if (sight.error == 0) sight.entry = names.find(id, name);
  } else if (!names.get(id, sight.inode)) {
    sight.error = ENOENT;
  } else if (sight.inode.attributes.type == FileType::kDirectory) {
    sight.empty = names.empty(id);
  }
}

}  // namespace sheaf::simfs
