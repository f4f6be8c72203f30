#include "engine/governor.h"

#include <gtest/gtest.h>

#include "support/memory_network.h"
#include "window_site.h"

namespace sheaf::window_site {
namespace {

// Jobs whose walkers always fill their shares of one idle server, under the real lead's governor.
class SharedServer {
 public:
  static constexpr double kSlots = 64;

  struct Job {
    uint32_t walkers = 0;
    double way = 0;  // in seconds
    WindowShare share;
    double at_server = 0;  // of its requests
  };

  // Returns how many requests are at the server, in the mean of that time's last second.
  double play(std::span<Job> jobs, Duration span) {
    jobs_ = jobs;
    Group fibers;
    fibers.spawn([this] { members_.serve(); });
    fibers.spawn([this] { governor_.run(); });
    governor_.limit({});
    for (Job& job : jobs) fibers.spawn([this, &job] { work(job); });
    sleepFor(span - 1s);
    double sum = 0;
    for (int i = 0; i < 100; ++i, sleepFor(10ms)) sum += atServer();
    return sum / 100;
  }

 private:
  static constexpr double kService = 3e-3;

  double inFlight(const Job& job) const {
    return job.walkers * static_cast<double>(job.share.requests) / WindowShare::kUnit *
           job.share.partAt(between({}, clock_.read()));
  }

  double atServer() const {
    double sum = 0;
    for (const Job& job : jobs_) sum += job.at_server;
    return sum;
  }

  Delays tick(Job& job) const {
    const double served = kService * std::max(atServer() / kSlots, 1.0);
    const double delay = job.way + served;
    job.at_server = inFlight(job) * served / delay;
    Delays delays = evenDelays(between({}, clock_.read()), inFlight(job), delay * 1e6, /*variance=*/0);
    delays.walkers = delays.held_back = job.walkers;
    return delays;
  }

  void work(Job& job) {
    Link link(network_.connect(listener_address_), sealer_, "run", /*is_lead=*/false);
    race({[&] {
            for (JobStatus status{.job = randomName(), .walkers = job.walkers};; sleepFor(kWindowTick)) {
              status.delays = {{}, tick(job)};
              link.send(encode(status));
            }
          },
          [&] {
            while (true) {
              const auto order = decode<LeadOrder>(link.receive());
              if (!order.windows.empty()) job.share = order.windows.at(kServer);
            }
          }});
  }

  std::span<Job> jobs_;
  Sealer sealer_{{Bytes(32, 'k')}};
  MemoryNetwork network_;
  const std::string listener_address_ = "lead:1";
  const std::unique_ptr<Listener> listener_ = network_.listen(listener_address_);
  RunClock clock_{wallClock(), /*keeps_time=*/true};
  Membership members_{*listener_, sealer_, "run", clock_, [this](Member* member) {
                        if (member != nullptr) governor_.hear(*member);
                      }};
  Governor governor_{members_};
};

TEST(Governor, FarMachinesNeitherHoldBackANearOneNorFloodTheServer) {
  for (const double way : {0.02, 0.1, 0.4}) {
    runFibers(*makeVirtualDriver(1), [&] {
      std::vector<SharedServer::Job> jobs(4, {.walkers = 8, .way = way});
      jobs.push_back({.walkers = 2});
      const double at_server = SharedServer().play(jobs, 10s);
      EXPECT_GT(at_server, 0.9 * SharedServer::kSlots) << way;
      EXPECT_LT(at_server, 2 * SharedServer::kSlots) << way;
    });
  }
}

}  // namespace
}  // namespace sheaf::window_site
