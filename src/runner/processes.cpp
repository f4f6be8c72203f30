#include "runner/processes.h"

#include <csignal>
#include <deque>

#include "backup/run/parameters.h"
#include "base/descriptors.h"
#include "base/retry.h"
#include "base/shared_memory.h"
#include "base/trace.h"
#include "base/warnings.h"
#include "engine/frame.h"
#include "engine/walker.h"

namespace sheaf {
namespace {

// A command that does not read its output holds up no job.
constexpr size_t kMaxUnsentNotices = 10'000;
// A job that has no walker tries for this long, then leaves. One that has some tries now and then for the others.
constexpr Duration kPatienceWithoutWalkers = 500ms;
constexpr Duration kPauseWithoutWalkers = 50ms;
constexpr Duration kPauseWithSomeWalkers = 2s;

// Counts itself among the living.
class CountedProcess : public Process {
 public:
  CountedProcess(std::unique_ptr<Process> process, size_t& count) : process_(std::move(process)), count_(count) {
    ++count_;
  }
  ~CountedProcess() override { --count_; }

  Stream& stream() override { return process_->stream(); }
  bool stop() override { return process_->stop(); }
  const Descriptor* sharedMemory() override { return process_->sharedMemory(); }

 private:
  std::unique_ptr<Process> process_;
  size_t& count_;
};

class ProcessHost : public Host {
 public:
  ProcessHost(FrameStream& parent, const JobLaunch& launch) : parent_(parent), launch_(launch) {}

  // Before the job joins the run: without a walker it would only hold up the work that it is given.
  void dropFirstWalker() { first_.reset(); }
  void startFirstWalker() { first_ = startWalker(); }
  bool starved() const { return starved_; }

  std::unique_ptr<Process> startWalker() override {
    if (first_) return std::move(first_);
    std::unique_ptr<Process> walker = std::make_unique<CountedProcess>(awaitProcess(), walkers_);
    tolerate(Fault::kUnavailable, [&] { FrameStream(walker->stream()).send(encode(launch_.site)); });
    return walker;
  }

  Network& network() override { return tcpNetwork(); }

  void cacheTablesOf(const Store& store) {
    if (store.requestCostBytes() >= kMiB) site_of_cache_.emplace(launch_.site);
  }
  std::optional<CachePlace> cachePlace() override {
    if (!site_of_cache_) return std::nullopt;
    return CachePlace{site_of_cache_->workspace().store, makeSpillFile()};
  }

  void notify(const Notice& notice) override {
    if (outbox_.size() < kMaxUnsentNotices) post({notice});
  }

  void warn(const std::string& message) { notify({.kind = Notice::kWarning, .message = message}); }

  void post(JobMessage message) {
    outbox_.push_back(std::move(message));
    posted_.notifyAll();
  }

  // Returns after the last message.
  void deliver() {
    for (bool last = false; !last; outbox_.pop_front()) {
      if (!posted_.awaitFor(kJobHeartbeat, [this] { return !outbox_.empty(); })) post({.goes_on = true});
      parent_.send(encode(outbox_.front()));
      last = outbox_.front().isLast();
    }
  }

 private:
  // A walker takes two descriptors. The connections to an object store come later, and must still find theirs.
  void requireRoomBesideConnections() const {
    constexpr size_t kDescriptorsOfJob = 64;
    if (!site_of_cache_ || walkers_ < 2 || kDescriptorsOfJob + 4 * walkers_ < descriptorLimit()) return;
    fail(Fault::kUnavailable, "cannot start a process: {} file descriptors are too few (see `ulimit -Hn`)",
         descriptorLimit());
  }

  std::unique_ptr<Process> awaitProcess() {
    for (Duration waited{};;) {
      try {
        requireRoomBesideConnections();
        return spawnSelf({"walker", launch_.options.name}, makeSharedMemory());
      } catch (const Error& error) {
        if (error.fault() != Fault::kUnavailable) throw;
        starved_ = walkers_ == 0 && waited >= kPatienceWithoutWalkers;
        if (starved_) throw;
        if (walkers_ > 0 && !warned_) warn(error.what() + std::string(kCarryingOn));
        warned_ |= walkers_ > 0;
      }
      // Jobs that began together do not all give up together: the first to leave makes room for the others.
      const Duration pause = walkers_ > 0 ? kPauseWithSomeWalkers : kPauseWithoutWalkers;
      waited = walkers_ > 0 ? Duration() : waited + pause;
      sleepFor(pause / 2 + Duration(randomNumber() % pause.count()));
    }
  }

  FrameStream& parent_;
  const JobLaunch& launch_;
  std::deque<JobMessage> outbox_;
  Signal posted_;
  size_t walkers_ = 0;
  std::unique_ptr<Process> first_;
  std::optional<Site> site_of_cache_;
  bool warned_ = false;
  bool starved_ = false;
};

JobMessage runJob(FrameStream& parent, const JobLaunch& launch, ProcessHost& host) {
  JobMessage last;
  try {
    const Trace trace("job");
    Site site(launch.site);
    const WarningListener listener([&](const std::string& message) { host.warn(message); });
    // Backup machines may have credentials that cannot delete. A prune removes what they leave.
    if (launch.run.kind == kBackupKind) site.workspace().store.ignoreDeniedRemovals();
    host.startFirstWalker();
    host.cacheTablesOf(site.workspace().store);
    Job job(site.workspace(), launch.run, launch.options, host, site.factory());
    race({[&] { last.ended = job.run(); },
          [&] {
            while (true) job.stop(decode<JobStop>(parent.receive().record).all);
          }});
  } catch (const Error& error) {
    last.failure = {error.fault(), error.what()};
  } catch (const std::bad_alloc&) {
    // The process dies of it, and is replaced.
    throw;
  } catch (const std::exception& error) {
    last.failure = {Fault::kFailed, error.what()};
  }
  last.starved = host.starved();
  return last;
}

}  // namespace

void runJobProcess() {
  // A terminal, a batch system and a shutdown signal every process; the command then stops its jobs in good order.
  // The walkers inherit this.
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, SIG_IGN);
  const std::unique_ptr<Stream> stream = parentStream();
  FrameStream parent(*stream);
  const auto launch = decode<JobLaunch>(parent.receive().record);
  ProcessHost host(parent, launch);
  Group delivery;
  delivery.spawn([&] { host.deliver(); });
  const JobMessage last = runJob(parent, launch, host);
  awaitDescendants([&] { host.dropFirstWalker(); });
  host.post(last);
  delivery.wait();
}

void runWalkerProcess() {
  const std::unique_ptr<Stream> daemon = parentStream();
  const Descriptor memory = parentMemory();
  Frame first;
  // A short run may end before all of its walkers have started.
  if (!tolerate(Fault::kUnavailable, [&] { first = FrameStream(*daemon).receive(); })) return;
  const Trace trace("walker");
  Site site(decode<SiteAddress>(first.record));
  std::string warning;
  const WarningListener listener([&](const std::string& message) { warning = message; });
  runWalker(*daemon, site.workspace().store, site.workspace().sealer, site.factory(), &warning, memory);
}

}  // namespace sheaf
