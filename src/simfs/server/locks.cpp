#include "simfs/server/locks.h"

#include <algorithm>

namespace sheaf::simfs {

bool Locks::lock(ChangeId change, Id id) {
  const auto [owner, taken] = owners_.emplace(id, change);
  if (taken) holds_[change].ids.push_back(id);
  return owner->second == change;
}

bool Locks::holdsAll(const Prepare& request) const {
  const auto foreign = [&](Id id) { return lockedByOther(request.change, id); };
  return std::ranges::all_of(request.locks, [&](Id id) { return locked(id) && !foreign(id); }) &&
         std::ranges::none_of(request.effects.inodes, foreign, &InodeEvent::id);
}

void Locks::prepare(Prepare request, Stamp stamp) {
  for (const Id id : request.locks) lock(request.change, id);
  for (const InodeEvent& inode : request.effects.inodes) lock(request.change, inode.id);
  Hold& hold = holds_[request.change];
  hold.effects = std::move(request.effects);
  hold.prepared = std::min(hold.prepared, stamp);
}

std::optional<Effects> Locks::release(ChangeId change) {
  auto hold = holds_.extract(change);
  if (hold.empty()) return std::nullopt;
  for (const Id id : hold.mapped().ids) owners_.erase(id);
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
