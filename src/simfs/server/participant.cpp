// A metadata server's part in changes that another coordinates.

#include "base/retry.h"
#include "simfs/server/metadata_server.h"

namespace sheaf::simfs {
namespace {

constexpr Duration kLongHold = 200ms;

}  // namespace

Errno MetadataServer::servePeer(Request& request, Bytes& out) {
  // Servers have threads of their own for one another, as on Lustre: it takes the time, but no slot.
  if (request.op == Op::kInspect || request.op == Op::kPrepare) request.due += Duration(settings_.latency_ns);
  switch (request.op) {
    case Op::kInspect: {
      const auto asked = decode<Inspect>(request.body);
      if (asked.change.coordinator >= peers_.size()) return EINVAL;
      if (asked.lock ? !locks_.lock(asked.change, asked.id, asked.name) : locks_.hides(asked.id, asked.name))
        return EDEADLK;
      Sight sight;
      inspect(names_, asked.id, asked.name, sight);
      Encoder(out).put(sight);
      return 0;
    }
    case Op::kPrepare: {
      auto asked = decode<Prepare>(request.body);
      if (asked.change.coordinator >= peers_.size()) return EINVAL;
      if (!locks_.holdsAll(asked)) return EDEADLK;
      const Stamp stamp = nextStamp();
      journal_.add(Note::kPrepared, stamp, asked);
      locks_.prepare(std::move(asked), stamp);
      Encoder(out).put(Prepared{stamp, journal_.life()});
      return 0;
    }
    case Op::kFinish:
      finish(decode<Finish>(request.body));
      return 0;
    default: {
      const uint64_t number = valueOf(request.body);
      const auto decided = decided_.find(number);
      Encoder(out).put(decided == decided_.end() ? Stamp{0} : decided->second);
      return undecided_.contains(number) ? EINPROGRESS : 0;
    }
  }
}

void MetadataServer::finish(const Finish& request) {
  const std::optional<Effects> effects = locks_.release(request.change);
  if (!effects) return;
  journal_.add(Note::kFinished, request.change);
  if (request.stamp != 0) apply(*effects, request.stamp);
}

void MetadataServer::resolveOldHolds() {
  while (true) {
    sleepFor(kLongHold);
    const std::vector<ChangeId> changes = locks_.heldSince(now() - kLongHold);
    parallelFor(changes.size(), changes.size(), [&](size_t i) {
      tolerate(Fault::kUnavailable, [&] {
        Finish outcome{changes[i]};
        Channel& coordinator = *peers_[changes[i].coordinator];
        if (coordinator.call(Plain<Op::kAskOutcome>{changes[i].number}, outcome.stamp) == 0) finish(outcome);
        journal_.flushIfFull();
      });
    });
  }
}

}  // namespace sheaf::simfs
