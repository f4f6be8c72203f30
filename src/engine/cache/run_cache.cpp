#include "engine/cache/run_cache.h"

#include <absl/cleanup/cleanup.h>
#include <xxhash.h>

#include <ranges>

#include "base/descriptors.h"
#include "base/retry.h"
#include "engine/timing.h"
#include "store/key.h"
#include "store/traffic.h"

namespace sheaf {
namespace {

// Those with the lowest ids. Every job has a link to each, unless either is short of descriptors.
constexpr size_t kMostHomes = 64;
constexpr Duration kLinkHeartbeat = kLinkSilence / 4;
// A home is slow if a read has waited, or its detour takes, this much longer than so many times what is usual.
constexpr Duration kLongWait = 2s;
constexpr Duration kLongDetour = 100ms;
constexpr int kSlowHomeFactor = 4;
// After a link has broken, or was given up. It doubles each time, and in the end the home is forgotten.
constexpr Duration kFirstRest = 5s;
constexpr Duration kLongestRest = 10min;

struct HomeMessage {
  std::vector<ReadAnswer> answers;
  uint64_t store_delay_us = 0;
  Traffic traffic;  // for the asker to report, since a home may have no checkpoint that could
};

}  // namespace

RunCache::RunCache(Store& store, std::unique_ptr<SpillFile> file, JobPort& port, const Sealer& sealer, const Run& run)
    : store_(store),
      pages_(store, std::move(file), run.id),
      port_(port),
      link_sealer_(linkKey(sealer)),
      link_name_(linkName(run) + " cache"),
      self_{{randomNumber(), port.machine()}} {
  try {
    listener_ = port_.listen(JobPort::kCache);
  } catch (const Error&) {
    return;
  }
  self_.home.addresses = port_.addresses();
  fibers_.spawn([this] { serve(); });
}

void RunCache::meet(const std::vector<CacheHome>& homes) {
  for (const CacheHome& home : homes) {
    if (home.id != self_.home.id && !peers_.contains(home.id)) peers_.emplace(home.id, std::make_shared<Peer>(home));
  }
}

std::optional<Bytes> RunCache::read(const SegmentRead& read) {
  if (isWorkingSegment(read.object) && pages_.holds(read)) return pages_.read(read);
  dialAll();
  std::shared_ptr<Peer> peer = homeOf(read.object);
  for (; peer && !peer->is_linked; peer = homeOf(read.object)) linked_.waitFor(peer->first_dial_ends - now());
  if (!peer) return readAt(self_, pages_, read);
  std::optional<Bytes> bytes = readAt(*peer, peer->asker, read);
  return bytes || peer->is_linked ? std::move(bytes) : readAt(self_, pages_, read);
}

void RunCache::noteStored(const std::string& key, ByteView bytes) {
  if (isWorkingSegment(key) && bytes.size() <= SegmentRead::kMostBytes) pages_.keep(key, bytes);
}

// All at once, so that homes which are out of reach cost one wait together.
void RunCache::dialAll() {
  for (const auto& [id, peer] : peers_ | std::views::take(kMostHomes)) {
    if (std::exchange(peer->is_dialled, true)) continue;
    peer->first_dial_ends = now() + kConnectTimeout;
    fibers_.spawn([this, dialled = peer] { keepLink(dialled); });
  }
}

// By rendezvous hashing, so a home that comes or goes moves only its own share. Null for this job.
std::shared_ptr<RunCache::Peer> RunCache::homeOf(const std::string& object) {
  const auto scoreOf = [&](uint64_t id) { return XXH3_64bits_withSeed(object.data(), object.size(), id); };
  std::shared_ptr<Peer> best;
  uint64_t best_score = 0;
  bool is_self_counted = !listener_;
  size_t count = 0;
  const auto consider = [&](uint64_t id, const std::shared_ptr<Peer>& peer) {
    if (++count > kMostHomes || (peer && !peer->is_linked && now() >= peer->first_dial_ends)) return;
    if (const uint64_t score = scoreOf(id); score >= best_score) std::tie(best, best_score) = std::pair(peer, score);
  };
  for (const auto& [id, peer] : peers_ | std::views::take(kMostHomes)) {
    if (id > self_.home.id && !std::exchange(is_self_counted, true)) consider(self_.home.id, nullptr);
    consider(id, peer);
  }
  if (!is_self_counted) consider(self_.home.id, nullptr);
  return best;
}

std::optional<Bytes> RunCache::readAt(Peer& peer, SharedReads& source, const SegmentRead& read) {
  peer.last_read = read;
  peer.last_asked = now();
  const auto since = peer.waiting_since.insert(now());
  const absl::Cleanup leave = [&] {
    peer.delays.note(now() - *since);
    peer.waiting_since.erase(since);
  };
  return source.read(read);
}

void RunCache::keepLink(const std::shared_ptr<Peer>& peer) {
  for (Duration rest = kFirstRest; rest < kLongestRest; rest *= 2) {
    std::unique_ptr<Link> link;
    for (const std::string& address : port_.choicesOf(peer->home.addresses, peer->home.machine)) {
      if (!link && !areDescriptorsShort()) link = port_.dial(address, JobPort::kCache, link_sealer_, link_name_);
    }
    const Instant dialled = now();
    if (link) ask(*peer, *link);
    link.reset();
    peer->first_dial_ends = now();
    linked_.notifyAll();
    if (now() - dialled > kLongestRest) rest = kFirstRest;
    sleepFor(rest);
  }
  peers_.erase(peer->home.id);
}

void RunCache::ask(Peer& peer, Link& link) {
  const absl::Cleanup unlink = [&] {
    peer.is_linked = false;
    peer.round_trip = {};
    peer.asker.giveUp();
  };
  const auto hear = [&] {
    while (true) {
      auto message = decode<HomeMessage>(link.receive());
      noteTraffic(message.traffic);
      peer.store_delay = message.store_delay_us * 1us;
      peer.asker.hear(std::move(message.answers));
      // Only now is it known to be no stranger.
      if (!std::exchange(peer.is_linked, true)) linked_.notifyAll();
    }
  };
  const auto speak = [&] {
    while (true) link.send(encode(peer.asker.takeQuestions(kLinkHeartbeat)));
  };
  const auto ping = [&] {
    for (;; sleepFor(kHeartbeat)) {
      if (!peer.isInUse()) continue;
      const Instant sent = now();
      peer.asker.read({});
      peer.round_trip.note(now() - sent);
    }
  };
  tolerate(Fault::kUnavailable, [&] {
    race({hear, speak, ping, [&] {
            while (!areDescriptorsShort() && !isSlow(peer)) sleepFor(kHeartbeat);
          }});
  });
}

// Not the median: most homes may lie on one machine that is cut off from the store.
Duration RunCache::leastBeside(const Peer& peer, const std::function<Duration(const Peer&)>& measure) const {
  Duration least = measure(self_);
  for (const auto& [id, other] : peers_) {
    if (other->is_linked && other.get() != &peer) least = std::min(least, measure(*other));
  }
  return least;
}

// A store that is slow for everybody must not be asked twice. The other homes may only seem quick since they hold all
// that is asked of them, so this job then tries one read itself.
bool RunCache::isSlow(const Peer& peer) {
  const auto lagsBehind = [&](Duration usual_wait, Duration usual_detour) {
    return peer.wait() > kLongWait + kSlowHomeFactor * usual_wait ||
           peer.detour() > kLongDetour + kSlowHomeFactor * usual_detour;
  };
  if (!peer.isInUse() || trying_.used() > 0 || !lagsBehind(trials_.value(), trials_.value())) return false;
  self_.store_delay = pages_.storeDelay();
  const auto waitAt = [](const Peer& other) { return std::max(other.wait(), other.delays.value()); };
  if (!lagsBehind(leastBeside(peer, waitAt), leastBeside(peer, &Peer::detour))) return false;
  const Budget::Lease turn = trying_.take();
  const Instant sent = now();
  try {
    const SegmentRead read = peer.last_read;
    store_.getRange(read.object, read.offset, read.size);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a reader had better find that out soon
  }
  trials_.note(now() - sent);
  return lagsBehind(trials_.value(), trials_.value());
}

void RunCache::serve() {
  serveLinks(*listener_, link_sealer_, link_name_, [this](Link& link) { answer(link); }, [] {});
}

void RunCache::answer(Link& link) {
  ReadAnswerer answerer(&pages_);
  race({[&] {
          while (true) answerer.hear(decode<std::vector<AskedRead>>(link.receive()));
        },
        [&] {
          for (Duration patience{}; !areDescriptorsShort(); patience = kLinkHeartbeat) {
            HomeMessage message{answerer.takeAnswers(patience), static_cast<uint64_t>(pages_.storeDelay() / 1us)};
            // One that only pings may have no checkpoint left either.
            if (std::ranges::any_of(message.answers, [](const ReadAnswer& answer) { return answer.bytes.has_value(); }))
              message.traffic = takeTraffic();
            link.send(encode(message));
          }
        }});
}

}  // namespace sheaf
