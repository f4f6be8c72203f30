#pragma once

// Caps are held with credit: nothing is sent or read before it has been paid for, and credit is made
// in one place, at the rate of the cap (engine/allowance.h). This is the end that spends it.

#include <deque>

#include "base/budget.h"
#include "base/window.h"

namespace sheaf {

// What a cap counts: bytes read, or the requests to one metadata server.
using Meter = size_t;
constexpr Meter kByteMeter = 0;
constexpr Meter meterOfServer(size_t server) { return 1 + server; }

// Amounts by meter. Those past the end are 0.
using Credit = std::vector<uint64_t>;
void addCredit(Credit& sum, const Credit& more);

struct CreditRequest {
  Credit wanted;    // replaces what was wanted before
  Credit returned;  // not needed after all
};

// What a mount's client has counted since it began.
struct RoundTrips {
  uint64_t count = 0;
  Duration time{};
};
struct ClientCounters {
  std::vector<RoundTrips> metadata;  // by server
  RoundTrips data;                   // of all data servers
};

// How often credit is asked for while it is in use.
constexpr Duration kCreditTick = 50ms;

// One process's credit, shared by its fibers in the order of their arrival, and its windows.
class Throttle {
 public:
  // Nothing is capped at first. Lifting a cap frees those who wait.
  void cap(bool requests, bool bytes);
  bool caps(Meter meter) const { return meter == kByteMeter ? bytes_ : requests_; }

  // Waits until `amount` is paid for.
  void take(Meter meter, uint64_t amount = 1) {
    if (caps(meter) && amount > 0) pay(meter, amount, amount);
  }
  // The same for work that has begun. It comes before all who wait in take(), or it would end only after they have
  // all begun, and be lost with them at a stop.
  void takeAhead(Meter meter, uint64_t amount);
  // Waits until at least one of `most` is paid for, and returns how many are.
  uint64_t takeSome(Meter meter, uint64_t most) { return caps(meter) && most > 0 ? pay(meter, 1, most) : most; }
  // For work that has cost `used` where `paid` was taken.
  void settle(Meter meter, uint64_t paid, uint64_t used);

  // Waits until there is something to ask for, to call off or to give back.
  CreditRequest nextRequest();
  void grant(const Credit& credit);

  // It stays where it is. That of kByteMeter is for large reads from a mount. Those of data servers follow the last
  // metadata server's.
  Window& window(Meter meter);
  // By meter. Without any, as at first, no window holds anything back.
  void shareWindows(std::optional<std::vector<WindowShare>> shares);
  // Lifts the caps and the windows, once nobody is left to deal credit and shares.
  void release() {
    cap(/*requests=*/false, /*bytes=*/false);
    shareWindows(std::nullopt);
  }
  // Where to get the counters of the mount, if the lead asks this process for them.
  void countBy(std::function<ClientCounters()> read) { read_counters_ = std::move(read); }
  // The servers that lag behind another.
  std::vector<Meter> laggards() const;
  // The metadata servers that are down or very slow, while another answers.
  std::vector<Meter> stalled() const;
  std::vector<Delays> takeDelays();
  // Until the next call of that.
  Duration untilReport() const;

 private:
  struct Purse {
    int64_t balance = 0;
    uint64_t awaited = 0;
    double lately_used = 0;
    bool asked = false;
    Budget turn{1};
  };

  Purse& purse(Meter meter);
  uint64_t pay(Meter meter, uint64_t least, uint64_t most);
  std::optional<WindowShare> shareOf(Meter meter) const;
  bool readsCounters() const {
    return read_counters_ && shares_ && !shares_->empty() && shares_->front().reads_counters;
  }
  void readCounters();
  bool isIdle() const;
  bool isNewlyNeeded() const;

  bool requests_ = false;
  bool bytes_ = false;
  std::deque<Purse> purses_;
  std::deque<Window> windows_;
  std::optional<std::vector<WindowShare>> shares_;
  std::function<ClientCounters()> read_counters_;
  std::optional<ClientCounters> counters_;
  Instant counters_read_at_;
  Instant counters_due_at_;
  Instant next_tick_;
  Signal granted_;
  Signal needed_;
};

}  // namespace sheaf
