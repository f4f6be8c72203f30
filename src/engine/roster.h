#pragma once

#include <list>

#include "engine/allowance.h"
#include "engine/link.h"

namespace sheaf {

// A job that is connected to the lead.
struct Member {
  // What it is to the shard of its last assignment (engine/races.h).
  enum Standing : uint8_t { kHolder, kRival, kBeaten };

  JobStatus status;
  LeadOrder order;
  Account account;
  std::optional<Assignment> unanswered;
  std::optional<Instant> stalled_since;
  Standing standing = kHolder;
  Instant trusted_until;  // it has kept up with a rival
  bool order_due = false;
  Signal wake;

  // The shard that it works on, or is about to; empty if it is idle.
  const std::string& shard() const { return unanswered ? unanswered->shard.id : status.shard; }
  bool resting() const { return order.rest || status.resting; }
  void sendToRest() {
    order.rest = !status.resting;
    post();
  }
  // Sends `order` soon.
  void post() {
    order_due = true;
    wake.notifyAll();
  }
};

// The lead's connections. A job is a member from its first authentic message until its link breaks.
class Roster {
 public:
  // `heard` is called after each message, and with null when a member has left.
  Roster(Listener& listener, Sealer& link_sealer, std::string run, std::function<void(Member*)> heard);

  // Never ends.
  void serve();
  const std::list<Member*>& members() const { return members_; }
  void announce(Notice notice);
  // Tells every job how the run has ended, and waits a moment for them to leave.
  void dismiss(const Run& run);

 private:
  void converse(Link& link);

  Listener& listener_;
  Sealer& link_sealer_;
  std::string run_;
  std::function<void(Member*)> heard_;
  std::list<Member*> members_;
  std::optional<Run> ended_;
  Signal left_;
  uint64_t lead_ = randomNumber();
  uint64_t notices_ = 0;
};

}  // namespace sheaf
