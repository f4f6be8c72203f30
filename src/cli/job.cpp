#include <csignal>
#include <deque>

#include "base/retry.h"
#include "cli/command.h"
#include "cli/launch.h"
#include "engine/frame.h"

namespace sheaf {
namespace {

// A command that does not read its output holds up no job.
constexpr size_t kMaxUnsentNotices = 10'000;

class ProcessHost : public Host {
 public:
  ProcessHost(FrameStream& parent, const JobLaunch& launch) : parent_(parent), launch_(launch) {}

  std::unique_ptr<Process> startWalker() override {
    std::unique_ptr<Process> walker = spawnSelf({"walker", launch_.options.name});
    tolerate(Fault::kUnavailable, [&] { FrameStream(walker->stream()).send(encode(launch_.site)); });
    return walker;
  }

  Network& network() override { return tcpNetwork(); }

  void notify(const Notice& notice) override {
    if (outbox_.size() < kMaxUnsentNotices) post({notice});
  }

  void post(JobMessage message) {
    outbox_.push_back(std::move(message));
    posted_.notifyAll();
  }

  // Returns after the last message.
  void deliver() {
    for (bool last = false; !last; outbox_.pop_front()) {
      posted_.await([this] { return !outbox_.empty(); });
      parent_.send(encode(outbox_.front()));
      last = !outbox_.front().notice;
    }
  }

 private:
  FrameStream& parent_;
  const JobLaunch& launch_;
  std::deque<JobMessage> outbox_;
  Signal posted_;
};

JobMessage runJob(FrameStream& parent, const JobLaunch& launch, Host& host) {
  JobMessage last;
  try {
    Site site(launch.site);
    const ProgramFactory factory = site.factory();
    Job job(site.workspace(), launch.run, launch.options, host, factory);
    race({[&] { last.ended = job.run(); },
          [&] {
            while (true) job.stop(decode<JobStop>(parent.receive().record).all);
          }});
  } catch (const Error& error) {
    last.failure = {error.fault(), error.what()};
  } catch (const std::exception& error) {
    last.failure = {Fault::kFailed, error.what()};
  }
  return last;
}

const Command kCommand("job", "", [](CLI::App& app) -> Action {
  app.add_option("name", "For the list of processes");
  return [](Session&) {
    // A terminal interrupts every process; the command then stops its jobs in good order.
    std::signal(SIGINT, SIG_IGN);
    const std::unique_ptr<Stream> stream = parentStream();
    FrameStream parent(*stream);
    const auto launch = decode<JobLaunch>(parent.receive().record);
    ProcessHost host(parent, launch);
    Group delivery;
    delivery.spawn([&] { host.deliver(); });
    host.post(runJob(parent, launch, host));
    delivery.wait();
    return Exit::kComplete;
  };
});

}  // namespace
}  // namespace sheaf
