#include "engine/job.h"

#include "engine/election.h"
#include "engine/shard.h"

namespace sheaf {
namespace {

// How long a job that has stopped waits for its last words to reach the lead.
constexpr Duration kFarewell = 300ms;

}  // namespace

class Job::State {
 public:
  State(Workspace& workspace, const Run& run, JobOptions options, Host& host, const ProgramFactory& factory)
      : run_(run),
        options_(std::move(options)),
        host_(host),
        factory_(factory),
        records_(workspace, run.id),
        trouble_(host),
        crew_(host, workspace.store, trouble_, {run.id, run.kind, run.parameters, options_.checkpoint_interval_ms},
              options_.walkers),
        shard_(
            records_, crew_, trouble_, wishes_,
            {options_.name, options_.checkpoint_interval_ms * 1ms, [this](const ShardState& state) { tell(state); }}),
        election_(workspace, run_, options_, host, trouble_, factory) {}

  std::optional<Run> run() {
    race({[this] { crew_.run(); }, [this] { election_.serve(); }, [this] { follow(); }, [this] { work(); },
          [this] { keepStandIn(); }});
    return ended_;
  }

  void stop(bool all) {  // NOLINT(misc-no-recursion): a stand-in has none of its own
    wishes_.stop = true;
    status_.stop_all |= all;
    if (stand_in_) stand_in_->stop(false);
    touch();
  }

 private:
  void follow() {
    while (!ended_) {
      std::unique_ptr<Link> link;
      race({[&] { link = election_.connect(ended_); }, [this] { watchShard(); }});
      if (!link) return;
      tolerate(Fault::kUnavailable, [&] { race({[&] { speak(*link); }, [&] { listen(*link); }}); });
      wishes_.thieves = 0;
      wishes_.race = Race::kNone;
      crew_.changed().notifyAll();
      if (resting()) election_.abstain();
    }
  }

  // Without a lead, nobody says that the shard is lost. Its uploads may be what keeps the job from reaching one.
  void watchShard() {
    while (true) {
      sleepFor(kRetryPause);
      if (status_.shard.empty()) continue;
      tolerate(Fault::kUnavailable, [this] {
        const ShardState latest = records_.readShard(assignment_.shard.stamp, assignment_.shard.id);
        dropped_ |= latest.version != assignment_.shard.version && latest.record.writer != options_.name;
        crew_.changed().notifyAll();
      });
    }
  }

  void speak(Link& link) {
    status_.job = options_.name;
    status_.watches = options_.watches;
    status_.stand_in = options_.stand_in;
    status_.walkers = options_.walkers;
    status_.ledger_ms = trouble_.ledgerTime().value() / 1ms;
    while (true) {
      status_.busy_walkers = crew_.busyWalkers();
      status_.spare_tasks = crew_.spareTasks();
      status_.uncommitted_tasks = shard_.uncommittedTasks();
      status_.committing_ms = shard_.committingFor() / 1ms;
      status_.resting = resting();
      status_.troubled = trouble_.recent();
      status_.stalled = trouble_.stalled();
      status_.stopping = wishes_.stop;
      status_.credit = crew_.takeCreditRequest();
      const Bytes message = encode(status_);
      status_.committed.clear();
      status_due_ = false;
      link.send(message);
      crew_.changed().awaitFor(kCreditTick, [this] { return status_due_; });
      crew_.changed().awaitFor(kHeartbeat - kCreditTick, [this] { return status_due_ || crew_.asksForCredit(); });
    }
  }

  void listen(Link& link) {
    while (!ended_) {
      auto order = decode<LeadOrder>(link.receive());
      for (const Notice& notice : order.notices) host_.notify(notice);
      if (order.limits) crew_.limit(*order.limits);
      crew_.grant(order.credit);
      wishes_.thieves = order.thieves;
      wishes_.race = order.race;
      if (order.rest && !resting()) rest();
      status_.has_stand_in |= order.start_stand_in;
      if (!order.drop.empty() && order.drop == status_.shard) dropped_ = true;
      if (order.assignment) accept(std::move(*order.assignment));
      if (order.stop && !wishes_.stop) stop(false);
      ended_ = std::move(order.ended);
      crew_.changed().notifyAll();
    }
  }

  // The job keeps this itself, since a slow one may lose its link, and a slow lead its role.
  bool resting() const { return now() < rest_until_; }

  void rest() {
    rest_until_ = now() + std::exchange(next_rest_, std::min(2 * next_rest_, kLongestRest));
    touch();
  }

  void accept(Assignment assignment) {
    status_.ticket = assignment.ticket;
    if (status_.shard.empty() && !wishes_.stop) {
      status_.shard = assignment.shard.id;
      assignment_ = std::move(assignment);
      dropped_ = false;
    }
    touch();
  }

  void work() {
    while (true) {
      const auto called = [this] { return !status_.shard.empty() || wishes_.stop; };
      if (options_.stand_in) {
        crew_.changed().awaitFor(kLinkSilence, called);
      } else {
        crew_.changed().await(called);
      }
      if (status_.shard.empty()) break;
      Shard::End end = Shard::End::kLost;
      race({[&] { end = runShard(); }, [this] { crew_.changed().await([this] { return dropped_; }); }});
      if (end == Shard::End::kStopped) break;
      if (end == Shard::End::kLost) crew_.abandon();
      status_.shard.clear();
      touch();
    }
    wishes_.stop = true;
    sleepFor(kFarewell);
  }

  void keepStandIn() {
    while (true) {
      crew_.changed().await([this] { return status_.has_stand_in && !wishes_.stop; });
      JobOptions options = options_;
      options.name += "-stand-in";
      options.walkers = 1;
      options.watches = false;
      options.stand_in = true;
      State state(records_.workspace(), run_, std::move(options), host_, factory_);
      const std::shared_ptr<void> leave(nullptr, [this](void*) { stand_in_ = nullptr; });
      stand_in_ = &state;
      state.run();
      status_.has_stand_in = false;
    }
  }

  Shard::End runShard() {
    for (const Instant given_up = now() + kMissingPatience;; sleepFor(kRetryPause)) {
      try {
        return shard_.run(assignment_);
      } catch (const Error& error) {
        if (error.fault() != Fault::kNotFound && error.fault() != Fault::kDamaged) throw;
        const ShardState& shard = assignment_.shard;
        const auto version = trouble_.insist([&] { return records_.readShard(shard.stamp, shard.id).version; });
        const auto run = trouble_.insist([&] { return findRun(records_.workspace(), run_.name); });
        // A stage's keys and inputs go when it ends, and a late first commit then succeeds and proves nothing.
        if (!run || !run->live() || run->stage_object != assignment_.stage_object) return Shard::End::kLost;
        if (error.fault() == Fault::kDamaged) throw;
        // The assignment was stale, unless the ledger still points at the missing object.
        if (version != shard.version) return Shard::End::kLost;
        if (now() >= given_up) {
          fail(Fault::kDamaged, "{}; the run cannot go on, so give it up with 'sheaf abort'", error.what());
        }
        trouble_.note(error.what());
      }
    }
  }

  void tell(const ShardState& state) {
    constexpr size_t kMaxUntold = 16;
    if (status_.committed.size() >= kMaxUntold) status_.committed.erase(status_.committed.begin());
    status_.committed.push_back(state);
    status_.commit_ms = shard_.commitTime() / 1ms;
    status_.ledger_ms = trouble_.ledgerTime().value() / 1ms;
    // The lead renews the request if it still has idle jobs.
    if (state.record.spawned.size() != std::exchange(spawned_, state.record.spawned.size())) wishes_.thieves = 0;
    touch();
  }

  void touch() {
    status_due_ = true;
    crew_.changed().notifyAll();
  }

  Run run_;
  JobOptions options_;
  Host& host_;
  const ProgramFactory& factory_;
  RunRecords records_;
  Trouble trouble_;
  Crew crew_;
  ShardWishes wishes_;
  Shard shard_;
  Election election_;

  JobStatus status_;
  bool status_due_ = false;
  bool dropped_ = false;
  size_t spawned_ = 0;
  Instant rest_until_;
  Duration next_rest_ = kFirstRest;
  Assignment assignment_;
  std::optional<Run> ended_;
  State* stand_in_ = nullptr;
};

Job::Job(Workspace& workspace, const Run& run, JobOptions options, Host& host, const ProgramFactory& factory)
    : state_(std::make_unique<State>(workspace, run, std::move(options), host, factory)) {}

Job::~Job() = default;

std::optional<Run> Job::run() { return state_->run(); }

void Job::stop(bool all) { state_->stop(all); }

}  // namespace sheaf
