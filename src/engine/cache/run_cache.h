#pragma once

// A job's way into the run's cache (docs/engine.md#the-cache). Each segment has a *home*: the job that fetches and
// keeps it for all. Jobs need not agree on that, since the worst outcome is a second read from the store.

#include <map>
#include <set>

#include "base/fading_peak.h"
#include "engine/cache/page_cache.h"
#include "engine/cache/remote_reads.h"
#include "engine/job_port.h"
#include "engine/link.h"

namespace sheaf {

class RunCache final : public SharedReads {
 public:
  RunCache(Store& store, std::unique_ptr<SpillFile> file, JobPort& port, const Sealer& sealer, const Run& run);

  std::optional<Bytes> read(const SegmentRead& read) override;
  // The next stage will want a working segment, mostly in the same job. No verdict rests on the store's having it.
  void noteStored(const std::string& key, ByteView bytes);

  // Without addresses if it cannot listen.
  const CacheHome& self() const { return self_.home; }
  // They are forgotten only by staying out of reach, since a new lead knows few at first.
  void meet(const std::vector<CacheHome>& homes);

 private:
  struct Peer {
    CacheHome home;
    ReadAsker asker;
    bool is_linked = false;
    bool is_dialled = false;
    Instant first_dial_ends;  // readers wait for no other
    std::multiset<Instant> waiting_since;
    FadingPeak delays{10s};
    SegmentRead last_read;
    Instant last_asked = Instant::min();
    LastingDelay round_trip;
    Duration store_delay{};  // as it has told

    Duration wait() const { return waiting_since.empty() ? Duration() : now() - *waiting_since.begin(); }
    // What a read of the store takes through it, with no queue there.
    Duration detour() const { return round_trip.value() + store_delay; }
    bool isInUse() const { return !waiting_since.empty() || last_asked > now() - 1s; }
  };

  std::shared_ptr<Peer> homeOf(const std::string& object);
  void dialAll();
  static std::optional<Bytes> readAt(Peer& peer, SharedReads& source, const SegmentRead& read);
  void keepLink(const std::shared_ptr<Peer>& peer);
  void ask(Peer& peer, Link& link);
  Duration leastBeside(const Peer& peer, const std::function<Duration(const Peer&)>& measure) const;
  bool isSlow(const Peer& peer);
  void serve();
  void answer(Link& link);

  Store& store_;
  PageCache pages_;
  JobPort& port_;
  Sealer link_sealer_;
  std::string link_name_;
  Peer self_;
  std::map<uint64_t, std::shared_ptr<Peer>> peers_;  // by id
  FadingPeak trials_{10s};
  Budget trying_{1};
  Signal linked_;
  std::unique_ptr<Listener> listener_;
  Group fibers_;
};

}  // namespace sheaf
