#include "engine/walker.h"

#include "base/retry.h"
#include "engine/shift.h"
#include "engine/timing.h"

namespace sheaf {
namespace {

void work(Uplink& uplink, Store& store, Sealer& sealer, const ProgramFactory& factory) {
  SegmentCache cache(store, sealer);
  Services services{uplink.setup.run, sealer, cache};
  const std::unique_ptr<Program> program = factory(uplink.setup.kind, uplink.setup.parameters, services);
  uplink.ready = true;
  uplink.send({});

  const auto receive = [&] { return decode<WalkerOrder>(uplink.frames.receive().record); };
  WalkerOrder order = receive();
  while (!order.stage) order = receive();
  while (true) {
    Shift shift(uplink, *program, services, decode<Stage>(*order.stage));
    race({[&] { shift.run(); },
          [&] {
            do {
              shift.obey(std::move(order));
              order = receive();
            } while (!order.stage);
          }});
  }
}

}  // namespace

void runWalker(Stream& daemon, Store& store, Sealer& sealer, const ProgramFactory& factory, std::string* warning) {
  Uplink uplink{FrameStream(daemon)};
  tolerate(Fault::kUnavailable, [&] {
    uplink.setup = decode<WalkerSetup>(uplink.frames.receive().record);
    race({[&] {
            while (true) {
              sleepFor(kHeartbeat);
              uplink.send({.warning = warning != nullptr ? std::exchange(*warning, {}) : ""});
            }
          },
          [&] {
            try {
              work(uplink, store, sealer, factory);
            } catch (const Error& error) {
              uplink.send({.failure = Failure{error.fault(), error.what()}});
            } catch (const std::exception& error) {
              uplink.send({.failure = Failure{Fault::kFailed, error.what()}});
            }
          }});
  });
}

}  // namespace sheaf
