#include "simfs/judge/history.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>

#include "base/codec.h"
#include "simfs/survey/threads.h"

namespace sheaf::simfs {
namespace {

constexpr int kMostPathDepth = 64;
constexpr size_t kJournalsInFlight = 2;  // on one thread

size_t hashOfPlace(Id directory, ByteView name) { return absl::HashOf(directory, name); }

}  // namespace

History::History(const std::string& address, Truth& truth, unsigned threads) : generator_(truth.generator()) {
  const Stamp mark = truth.mark();
  const EventVisitor visitor{
      std::bind_front(&History::addName, this), std::bind_front(&History::addInode, this),
      std::bind_front(&History::addWrite, this),
      [this](Stamp stamp, const FaultEvent& event, size_t server) { faults_[server][stamp] = event; }};
  std::atomic<size_t> next_server = 0;
  runOnThreads(threads, [&](unsigned) {
    Client client(address);
    Truth own(client);
    parallelFor(kJournalsInFlight, kJournalsInFlight, [&](size_t) {
      for (size_t server = next_server++; server < client.serverCount(); server = next_server++)
        own.scan(visitor, server, mark);
    });
  });
  uint64_t number = generator_.names();
  for (Shard& shard : shards_) {
    shard.first_number = std::exchange(number, number + shard.trails.size());
    for (Trail& trail : shard.trails) std::ranges::sort(trail.writes, {}, &Trail::Write::stamp);
  }
}

template <typename Change>
void History::change(Id id, const Change& apply) {
  Shard& shard = shards_[shardOf(id)];
  const std::scoped_lock lock(shard.mutex);
  const auto [found, fresh] = shard.indexes.try_emplace(id, shard.trails.size());
  if (fresh) shard.trails.push_back({id, firstTenures(id)});
  apply(shard.trails[found->second]);
}

void History::addName(Stamp stamp, const NameEvent& event) {
  change(event.parent, [&](Trail& trail) { trail.mtimes.push_back({stamp, event.time}); });
  if (event.previous != 0) {
    change(event.previous, [&](Trail& trail) {
      for (Tenure& tenure : trail.tenures) {
        if (tenure.until == kForever && tenure.parent == event.parent && tenure.name == event.name)
          tenure.until = stamp;
      }
    });
  }
  if (event.entry.id == 0) return;
  change(event.entry.id, [&](Trail& trail) { trail.tenures.push_back({event.parent, event.name, stamp}); });
  const size_t place = hashOfPlace(event.parent, event.name);
  Shard& shard = shards_[shardOf(event.parent)];
  const std::scoped_lock lock(shard.mutex);
  shard.holders[place].push_back(event.entry.id);
}

void History::addInode(Stamp stamp, const InodeEvent& event) {
  Bytes encoded = encode(event.attributes);
  change(event.id, [&](Trail& trail) {
    trail.inodes.push_back({stamp, std::move(encoded)});
    if (event.attributes.type == FileType::kDirectory) trail.mtimes.push_back({stamp, event.attributes.mtime.seconds});
  });
}

void History::addWrite(Stamp stamp, DataEvent event) {
  Bytes bytes(std::exchange(event.bytes, {}));
  change(event.id, [&](Trail& trail) { trail.writes.push_back({stamp, event, std::move(bytes)}); });
}

const Trail* History::trail(Id id) const {
  const Shard& shard = shards_[shardOf(id)];
  const auto found = shard.indexes.find(id);
  return found == shard.indexes.end() ? nullptr : &shard.trails[found->second];
}

std::optional<uint64_t> History::numberOf(Id id) const {
  if (!wasCreated(id)) return generator_.holds(id) ? std::optional(serialOf(id)) : std::nullopt;
  const Shard& shard = shards_[shardOf(id)];
  const auto found = shard.indexes.find(id);
  return found == shard.indexes.end() ? std::nullopt : std::optional(shard.first_number + found->second);
}

Id History::objectNumbered(uint64_t number) const {
  if (number < generator_.names()) {
    const Id id = generator_.entry(number).id;
    return serialOf(id) == number ? id : 0;
  }
  const Id id = trailNumbered(number).id;
  return wasCreated(id) ? id : 0;
}

const Trail& History::trailNumbered(uint64_t number) const {
  const Shard& shard = *std::prev(std::ranges::upper_bound(shards_, number, {}, &Shard::first_number));
  return shard.trails[number - shard.first_number];
}

// A computed file lives on its directory's server, and ids go by server, so a narrow range of ids
// needs a look at each directory, but not at each file.
void History::forNumbers(Id from, Id to, unsigned share, unsigned shares,
                         const std::function<void(uint64_t)>& visit) const {
  const auto for_share = [&](uint64_t start, uint64_t count, const auto& use) {
    const uint64_t end = start + count * (share + 1) / shares;
    for (uint64_t number = start + count * share / shares; number < end; ++number) use(number);
  };
  const uint64_t directories = generator_.directories();
  for_share(0, directories, [&](uint64_t number) {
    const Id directory = generator_.entry(number).id;
    if (directory >= from && directory <= to) visit(number);
    const uint32_t server = serverOf(directory);
    const bool apart = makeId(generator_.names(), false, server) < from || makeId(directories, false, server) > to;
    if (apart && stripesOf(directory) == 1) return;
    for (uint64_t index = generator_.childCount(directory); index-- > 0;) {
      if (const uint64_t child = generator_.child(directory, index); child >= directories) visit(child);
    }
  });
  for_share(generator_.names(), numbers() - generator_.names(), visit);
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
  const auto& places = shards_[shardOf(directory)].holders;
  if (const auto found = places.find(hashOfPlace(directory, name)); found != places.end()) {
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

bool History::wasFailing(Id id, Window window) const {
  for (const auto& events : faults_) {
    for (auto event = events.begin(); event != events.end(); ++event) {
      const Stamp until = std::next(event) == events.end() ? kForever : std::next(event)->first;
      if (window.meets(event->first, until) && std::ranges::count(event->second.failing, id) > 0) return true;
    }
  }
  return false;
}

bool History::wasDown(size_t server, Window window) const {
  return std::ranges::any_of(faults_.at(server), [window](const auto& event) {
    return event.second.down_since && window.meets(*event.second.down_since, event.first);
  });
}

bool History::logUpsetSince(Stamp stamp) const {
  return std::ranges::any_of(faults_, [stamp](const auto& events) {
    return std::any_of(events.lower_bound(stamp), events.end(),
                       [](const auto& event) { return event.second.upsets_log; });
  });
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
