#include "sim/servers.h"

#include "base/retry.h"
#include "store/key.h"
#include "store/write_blocked.h"

namespace sheaf::sim {
namespace {

constexpr Duration kClientTimeout = 5s;
constexpr Duration kLatestLanding = 20s;

// As often as requests time out.
bool draws(World& world, const char* event) {
  if (world.timeout_share == 0 || !world.chance(world.timeout_share)) return false;
  ++world.seen[event];
  return true;
}

// A request that its sender has left as late. Nobody hears its answer.
template <typename Effect>
void landLate(World& world, Node server, const Effect& effect) {
  const SimProcess& process = *SimProcess::current();
  process.checkAlive();
  if (!world.reaches(process.machine, server)) return;
  world.later(world.spread(1ms, kLatestLanding), [effect] {
    try {
      effect();
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): see above
    }
  });
}

// Sends `effect` to the server, and returns what it returned there. One that `may_double` can also take effect a
// second time, before or after that.
template <typename Effect>
auto request(World& world, Node server, Effect effect, bool may_double = true) {
  struct Call {
    std::optional<decltype(effect())> result;
    std::exception_ptr failure;
    bool answered = false;
    Signal arrived;
  };
  const SimProcess& process = *SimProcess::current();
  process.checkAlive();
  const Node client = process.machine;
  const auto call = std::make_shared<Call>();
  if (may_double && draws(world, "doubled request")) landLate(world, server, effect);
  const Duration lateness = draws(world, "late answer") ? world.spread(250ms, kClientTimeout) : 0s;
  const bool times_out = world.chance(world.timeout_share);
  const bool straggles = times_out && world.chance(0.5);
  if (world.reaches(client, server) && !(times_out && world.chance(0.2))) {
    if (straggles) ++world.seen["late request"];
    world.later(straggles ? world.spread(100ms, kLatestLanding) : world.latency(client, server),
                [&world, call, effect = std::move(effect), client, server, times_out, lateness] {
                  try {
                    call->result = effect();
                  } catch (const Error&) {
                    call->failure = std::current_exception();
                  }
                  if (times_out || !world.reaches(server, client)) return;
                  world.later(world.latency(server, client) + lateness, [call] {
                    call->answered = true;
                    call->arrived.notifyAll();
                  });
                });
  }
  const Duration patience = times_out ? world.spread(10ms, kClientTimeout) : kClientTimeout;
  if (!call->arrived.awaitFor(patience, [&] { return call->answered; })) {
    fail(Fault::kUnavailable, "server {} does not answer", server);
  }
  process.checkAlive();
  if (call->failure) std::rethrow_exception(call->failure);
  return std::move(*call->result);
}

}  // namespace

void visit(World& world, Node server) {
  const SimProcess& process = *SimProcess::current();
  sleepFor(world.latency(process.machine, server));
  if (!world.reaches(process.machine, server) || !world.reaches(server, process.machine)) {
    sleepFor(world.spread(1ms, kClientTimeout));
    fail(Fault::kUnavailable, "server {} does not answer", server);
  }
  process.checkAlive();
}

void SimStore::write(const std::string& key, const Bytes& bytes) {
  if (now() < full_until_) fail(Fault::kNoSpace, "the disk is full");
  const size_t hash = std::hash<Bytes>()(bytes);
  if (written_.try_emplace(key, hash).first->second != hash) ++world_.seen["rewritten " + key.substr(0, key.find('/'))];
  if (!tolerate(Fault::kNotFound, [&] { contents_->size(key); })) unsynced_.insert(key);
  contents_->put(key, bytes);
  // With nobody to ask for it, a sync still comes in the end.
  world_.later(world_.spread(1s, 10s), [this, key] { unsynced_.erase(key); });
}

void SimStore::crossLink(size_t bytes) {
  constexpr size_t kPacket = 4096;
  for (size_t sent = 0; link_rate && sent < bytes; sent += kPacket) {
    const Duration time = Duration(1s) * std::min(kPacket, bytes - sent) / *link_rate;
    const Budget::Lease turn = link_.take();
    sleepFor(time);
  }
}

void SimStore::put(const std::string& key, ByteView bytes) {
  crossLink(bytes.size());
  const auto effect = [this, key, bytes = Bytes(bytes)] {
    if (world_.plant != Plant::kTwinGoesMissing || !key.starts_with("twin/segments/") || !key.ends_with('3'))
      write(key, bytes);
    return power_cuts_;
  };
  if ((isPassingState(key) || isWorkingSegment(key)) && draws(world_, "spent key")) {
    landLate(world_, kStore, effect);
    sleepFor(500ms);
    throw KeySpent("the store is late");
  }
  // All others are uploads, whose completion goes once.
  const uint64_t power_cuts = request(world_, kStore, effect, /*may_double=*/kindOfKey(key).by_run);
  if (world_.plant == Plant::kAckBeforeSync) return;
  sleepFor(world_.latency(kStore, SimProcess::current()->machine));
  if (power_cuts != power_cuts_) fail(Fault::kUnavailable, "the store has restarted");
  unsynced_.erase(key);
}

void SimStore::losePower() {
  ++power_cuts_;
  for (const std::string& key : std::exchange(unsynced_, {})) {
    if (world_.chance(0.3)) continue;
    world_.trace("lost the unsynced {}", key);
    ++world_.seen["lost write"];
    contents_->remove({key});
  }
}

Bytes SimStore::get(const std::string& key) {
  return request(world_, kStore, [this, key] {
    tape_.read(key);
    return contents_->get(key);
  });
}

Bytes SimStore::getRange(const std::string& key, uint64_t offset, uint64_t size) {
  return request(world_, kStore, [=, this] {
    tape_.read(key);
    return contents_->getRange(key, offset, size);
  });
}

uint64_t SimStore::size(const std::string& key) {
  return request(world_, kStore, [this, key] { return contents_->size(key); });
}

bool SimStore::isOffline(const std::string& key) {
  return request(world_, kStore, [this, key] { return contents_->size(key) > 0 && tape_.isOffline(key); });
}

void SimStore::recall(const std::string& key, RecallTier /*tier*/) {
  request(world_, kStore, [this, key] {
    tape_.recall(key);
    return true;
  });
  // Most recalls come after the other faults have ended.
  if (world_.chance(0.1)) fail(Fault::kUnavailable, "the answer to a recall is lost");
}

void SimStore::list(const std::string& folder, const std::function<void(const Entry&)>& visit) {
  std::vector<Entry> entries = request(world_, kStore, [this, folder] {
    std::vector<Entry> found;
    contents_->list(folder, [&](const Entry& entry) { found.push_back(entry); });
    for (const Entry& entry : found) {
      if (world_.plant != Plant::kAckBeforeSync) unsynced_.erase(entry.key);
    }
    return found;
  });
  for (size_t left = entries.size(); left > 0; --left) {
    std::swap(entries[left - 1], entries[world_.below(left)]);
    visit(entries[left - 1]);
  }
}

// The first time, the store answers that it has removed some twins of pack tables, and has not.
bool SimStore::keepsTwin(const std::string& key) {
  if (!world_.keeps_twins || !key.starts_with("twin/pack-")) return false;
  if (std::hash<std::string>()(key) % 4 != 0 || !kept_twins_.insert(key).second) return false;
  ++world_.seen["twin left over"];
  return true;
}

void SimStore::remove(const std::vector<std::string>& keys) {
  // In two requests, so that a crash can leave any part of them.
  std::vector<std::string> halves[2];
  for (const std::string& key : keys) halves[world_.below(2)].push_back(key);
  for (const std::vector<std::string>& half : halves) {
    if (half.empty()) continue;
    request(world_, kStore, [this, half] {
      for (const std::string& key : half) {
        if (keepsTwin(key)) continue;
        world_.trace("removed {}", key);
        contents_->remove({key});
      }
      return true;
    });
  }
}

Ledger::Value SimLedger::get(const std::string& key) {
  return request(world_, kLedger, [this, key] { return contents_->get(key); });
}

std::map<std::string, Ledger::Value> SimLedger::list(const std::string& folder) {
  const auto look = [&] { return request(world_, kLedger, [this, folder] { return contents_->list(folder); }); };
  auto values = look();
  // A listing is no snapshot: some of it is from one moment, and the rest from another.
  if (world_.chance(0.5)) {
    const size_t salt = world_.below(64);
    const auto late = [salt](const auto& pair) { return ((std::hash<std::string>()(pair.first) >> salt) & 1) != 0; };
    std::erase_if(values, late);
    for (const auto& pair : look()) {
      if (late(pair)) values.insert(pair);
    }
  }
  distort(values);
  return values;
}

std::optional<Ledger::Version> SimLedger::swap(const std::string& key, Version expected, ByteView bytes) {
  keys_.insert(key);
  return request(world_, kLedger, [=, this, bytes = Bytes(bytes), sender = SimProcess::current()->machine] {
    const Version before = contents_->get(key).version;
    const bool unfenced = world_.plant == Plant::kNoFencing && key.starts_with("shards/");
    const std::optional<Version> version = contents_->swap(key, unfenced ? before : expected, bytes);
    if (!version && key.starts_with("shards/")) ++world_.seen["refused commit"];
    if (version && *version != before) {
      for (const auto& watch : watchers) watch(key, sender);
    }
    return version;
  });
}

void SimLedger::remove(const std::string& key) {
  request(world_, kLedger, [this, key] {
    world_.trace("removed the key {}", key);
    contents_->remove(key);
    return true;
  });
}

SimLedger::Copy SimLedger::copy() {
  Copy copy;
  for (const std::string& key : keys_) {
    if (Value value = contents_->get(key); value.version != kAbsent) copy[key] = std::move(value);
  }
  return copy;
}

void SimLedger::putBack(const Copy& earlier) {
  for (const auto& [key, value] : copy()) {
    if (!earlier.contains(key) || earlier.at(key).version != value.version) contents_->remove(key);
  }
  for (const auto& [key, value] : earlier) contents_->swap(key, kAbsent, value.bytes);
}

}  // namespace sheaf::sim
