#include "engine/walker.h"

#include "base/blocking.h"
#include "base/retry.h"
#include "engine/cache/remote_reads.h"
#include "engine/task_runner.h"
#include "engine/timing.h"
#include "store/limited_wait.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

// What comes from the daemon. Answers must get through while the walker prepares for a stage, and takes no orders.
class Inbox {
 public:
  // Never ends.
  void fill(DaemonConnection& daemon) {
    while (true) {
      WalkerOrder order = daemon.receive();
      if (order.answers.empty()) {
        orders_.push_back(std::move(order));
        ordered_.notifyAll();
      } else {
        reads.hear(std::move(order.answers));
      }
    }
  }

  WalkerOrder nextOrder() {
    ordered_.await([this] { return !orders_.empty(); });
    WalkerOrder order = std::move(orders_.front());
    orders_.pop_front();
    return order;
  }

  ReadAsker reads;

 private:
  std::deque<WalkerOrder> orders_;
  Signal ordered_;
};

void work(DaemonConnection& daemon, Inbox& inbox, Store& store, Sealer& sealer, const ProgramFactory& factory) {
  SegmentCache cache(store, sealer);
  if (daemon.setup.has_cache) cache.state().shared = &inbox.reads;
  Services services{daemon.setup.run, sealer, cache};
  services.hangs = daemon.setup.hangs;
  services.outages = daemon.outages;
  const std::unique_ptr<Program> program = factory(daemon.setup.kind, daemon.setup.parameters, services);
  daemon.ready = true;
  daemon.send({});

  WalkerOrder order = inbox.nextOrder();
  while (!order.stage) order = inbox.nextOrder();
  while (true) {
    TaskRunner runner(daemon, *program, services, decode<Stage>(*order.stage));
    race({[&] { runner.run(); },
          [&] {
            do {
              runner.obey(std::move(order));
              order = inbox.nextOrder();
            } while (!order.stage);
          }});
  }
}

void serveDaemon(DaemonConnection& daemon, Store& store, Sealer& sealer, const ProgramFactory& factory,
                 std::string* warning) {
  tolerate(Fault::kUnavailable, [&] {
    daemon.setup = decode<WalkerSetup>(daemon.frames.receive().record);
    Inbox inbox;
    race({[&] { inbox.fill(daemon); },
          [&] {
            while (true) daemon.send({.reads = inbox.reads.takeQuestions()});
          },
          [&] {
            while (true) {
              sleepFor(kHeartbeat);
              daemon.send({.warning = warning != nullptr ? std::exchange(*warning, {}) : "",
                           .blocked_ms = static_cast<uint64_t>(longestBlockingCall() / 1ms),
                           .waits_with_limit = LimitedWait::isUnderWay() || isLongCallAnswered()});
            }
          },
          [&] {
            try {
              work(daemon, inbox, store, sealer, factory);
            } catch (const Error& error) {
              daemon.send({.failure = Failure{error.fault(), error.what()}});
            } catch (const std::bad_alloc&) {
              throw;
            } catch (const std::exception& error) {
              daemon.send({.failure = Failure{Fault::kFailed, error.what()}});
            }
          }});
  });
}

}  // namespace

void runWalker(Stream& stream, Store& store, Sealer& sealer, const ProgramFactory& factory, std::string* warning,
               const Descriptor& shared_memory) {
  DaemonConnection daemon{FrameStream(stream), SharedBufferPool(shared_memory)};
  try {
    serveDaemon(daemon, store, sealer, factory, warning);
  } catch (const std::bad_alloc&) {
    // Its tasks have freed their memory by now. It is replaced.
    tolerate(Fault::kUnavailable, [&] { daemon.send({.is_out_of_memory = true}); });
  }
}

}  // namespace sheaf
