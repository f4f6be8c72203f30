#include "simfs/judge/history.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/codec.h"

namespace sheaf::simfs {
namespace {

constexpr int kMostPathDepth = 64;

size_t hashOfPlace(Id directory, ByteView name) { return absl::HashOf(directory, name); }

}  // namespace

History::History(Truth& truth) : generator_(truth.generator()) {
  truth.scan({
      .name = [this](Stamp stamp, const NameEvent& event) { addName(stamp, event); },
      .inode = [this](
                   Stamp stamp,
                   const InodeEvent& event) { trailFor(event.id).inodes.push_back({stamp, encode(event.attributes)}); },
      .data =
          [this](Stamp stamp, DataEvent event) {
            const ByteView bytes = std::exchange(event.bytes, {});
            trailFor(event.id).writes.push_back({stamp, event, Bytes(bytes)});
          },
  });
  for (Trail& trail : trails_) {
    std::ranges::sort(trail.writes, {}, &Trail::Write::stamp);
    std::ranges::sort(trail.entry_times, {}, &Trail::Mtime::stamp);
  }
}

void History::addName(Stamp stamp, const NameEvent& event) {
  trailFor(event.parent).entry_times.push_back({stamp, event.time});
  if (event.previous != 0) {
    for (Tenure& tenure : trailFor(event.previous).tenures) {
      if (tenure.until == kForever && tenure.parent == event.parent && tenure.name == event.name) tenure.until = stamp;
    }
  }
  if (event.entry.id != 0) {
    trailFor(event.entry.id).tenures.push_back({event.parent, event.name, stamp});
    holders_[hashOfPlace(event.parent, event.name)].push_back(event.entry.id);
  }
}

Trail& History::trailFor(Id id) {
  const auto [found, fresh] = trail_indexes_.try_emplace(id, trails_.size());
  if (fresh) trails_.push_back({id, firstTenures(id)});
  return trails_[found->second];
}

const Trail* History::trail(Id id) const {
  const auto found = trail_indexes_.find(id);
  return found == trail_indexes_.end() ? nullptr : &trails_[found->second];
}

std::optional<uint64_t> History::numberOf(Id id) const {
  if (!wasCreated(id)) return generator_.holds(id) ? std::optional(serialOf(id)) : std::nullopt;
  const auto found = trail_indexes_.find(id);
  return found == trail_indexes_.end() ? std::nullopt : std::optional(generator_.names() + found->second);
}

Id History::objectNumbered(uint64_t number) const {
  const uint64_t computed = generator_.names();
  const Id id = number < computed ? generator_.entry(number).id : trails_[number - computed].id;
  return numberOf(id) == number ? id : 0;
}

Tenures History::firstTenures(Id id) const {
  Tenures tenures;
  if (wasCreated(id) || id == generator_.root()) return tenures;
  for (const std::optional<uint64_t> number : {std::optional(serialOf(id)), generator_.secondName(id)}) {
    if (!number) continue;
    Name name = generator_.name(*number);
    tenures.push_back({name.parent, std::move(name.name)});
  }
  return tenures;
}

Tenures History::tenures(Id id, Window window) const {
  const Trail* changes = trail(id);
  if (changes == nullptr) return firstTenures(id);
  Tenures tenures;
  for (const Tenure& tenure : changes->tenures) {
    if (window.meets(tenure.from, tenure.until)) tenures.push_back(tenure);
  }
  return tenures;
}

std::vector<Id> History::holders(Id directory, ByteView name) const {
  std::vector<Id> ids;
  if (const auto found = holders_.find(hashOfPlace(directory, name)); found != holders_.end()) {
    ids.assign(found->second.begin(), found->second.end());
  }
  if (wasCreated(directory)) return ids;
  if (const auto number = generator_.lookUp(directory, name)) ids.push_back(generator_.entry(*number).id);
  return ids;
}

bool History::anyAbove(Id id, Id top, Window window, const std::function<bool(Id)>& test) const {
  absl::flat_hash_set<Id> seen{id};
  for (std::vector<Id> stack{id}; !stack.empty();) {
    const Id next = stack.back();
    stack.pop_back();
    if (test(next)) return true;
    if (next == top) continue;
    for (const Tenure& tenure : tenures(next, window)) {
      if (seen.insert(tenure.parent).second) stack.push_back(tenure.parent);
    }
  }
  return false;
}

Bytes History::pathOf(Id id, Window window) const {
  Bytes path;
  for (int depth = 0; id != generator_.root(); ++depth) {
    Tenures names = tenures(id, window);
    if (names.empty()) names = tenures(id, {});
    if (names.empty() || depth == kMostPathDepth) return fmt::format("<{:x}>{}", id, path);
    path.insert(0, "/" + names.front().name);
    id = names.front().parent;
  }
  return path.empty() ? "/" : path;
}

}  // namespace sheaf::simfs
