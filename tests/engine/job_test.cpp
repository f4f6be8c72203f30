// Jobs and walkers as fibers of one process, on the virtual clock, with a program that counts numbers.

#include "engine/job.h"

#include <gtest/gtest.h>

#include "base/driver.h"
#include "base/retry.h"
#include "engine/deadline.h"
#include "engine/link.h"
#include "engine/merge.h"
#include "engine/survey.h"
#include "engine/timing.h"
#include "engine/walker.h"
#include "support/memory_network.h"
#include "support/memory_spill_file.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

constexpr uint64_t kNumbers = 20'000;

struct Numbers {
  uint64_t from = 0;
  uint64_t to = 0;
  bool chain = false;         // each task leaves just one other, so nothing can be stolen
  bool forbids_zero = false;  // once it winds down, a task that waits at that number holds it up
  uint64_t repeats = 0;       // further stages that count them again
};

struct Crash {
  bool is_kill = false;
};

// Called for each number.
using Probe = std::function<void(Services&, uint64_t)>;

class Counting : public Program {
 public:
  Counting(Numbers all, Probe probe, Services& services, bool outlives_ledger)
      : all_(all), probe_(std::move(probe)), services_(services), outlives_ledger_(outlives_ledger) {}

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override {
    stage.outlives_ledger = outlives_ledger_;
    // So that the job has reached its lead.
    if (outlives_ledger_) sleepFor(100ms);
    if (std::exchange(stage.name, "count").empty()) return stage.tasks.push_back(makeTask(0, all_));
    if (stage.stamp <= 2 + all_.repeats) {
      stage.name = "count again";
      return stage.tasks.push_back(makeTask(0, all_));
    }
    if (planMerge(stage, 0, 1)) return;
    TableReader table(services_.cache, stage.tables[0]);
    for (Cursor rows = table.scan({}); rows.row(); rows.next()) ++stage.counters["rows"];
    for (const Segment& segment : stage.tables[0]) stage.counters["segments"] += segment.object.empty() ? 0 : 1;
    stage.last = true;
  }

  std::unique_ptr<Worker> makeWorker(const Stage& /*stage*/, ObjectSink& /*sink*/) override {
    return std::make_unique<Counter>(std::bind_front(probe_, std::ref(services_)), all_.forbids_zero);
  }

 private:
  struct Counter : Worker {
    Counter(std::function<void(uint64_t)> probe, bool forbids_zero)
        : probe(std::move(probe)), forbids_zero(forbids_zero) {}
    bool isHeldUp() const override { return forbids_zero && is_at_zero; }
    size_t width() const override { return 2; }

    void run(const Task& task, Step& step) override {
      auto [from, to, chain, unused, repeats] = decode<Numbers>(task.state);
      if (chain && to - from > 16) step.spawn(makeTask(0, Numbers{from + 16, std::exchange(to, from + 16), true}));
      if (to - from > 16) return salvage(task, step);
      sleepFor(2ms);
      for (uint64_t number = from; number < to; ++number) {
        is_at_zero |= number == 0;
        probe(number);
        is_at_zero &= number != 0;
        step.count("files");
        step.count("sum", number);
        step.put(0, std::to_string(number * 7919 % kNumbers), randomBytes(100));
      }
    }

    void salvage(const Task& task, Step& step) override {
      const auto [from, to, chain, unused, repeats] = decode<Numbers>(task.state);
      if (to - from == 1) return step.count("salvaged", from);
      step.spawn(makeTask(0, Numbers{(from + to) / 2, to}));
      step.spawn(makeTask(0, Numbers{from, (from + to) / 2}));
    }

    std::function<void(uint64_t)> probe;
    bool forbids_zero;
    bool is_at_zero = false;
  };

  Numbers all_;
  Probe probe_;
  Services& services_;
  bool outlives_ledger_;
};

class WatchedLedger : public Ledger {
 public:
  Value get(const std::string& key) override {
    Value value = ledger_->get(key);
    if (after_get) std::exchange(after_get, nullptr)();
    return value;
  }
  std::map<std::string, Value> list(const std::string& folder) override { return ledger_->list(folder); }
  std::optional<Version> swap(const std::string& key, Version expected, ByteView bytes) override {
    return ledger_->swap(key, expected, bytes);
  }
  void remove(const std::string& key) override { ledger_->remove(key); }

  std::function<void()> after_get;  // the next one

 private:
  std::unique_ptr<Ledger> ledger_ = makeMemoryLedger();
};

// Takes its time over segments, as a busy store does.
class SlowStore : public Store {
 public:
  void put(const std::string& key, ByteView bytes) override {
    if (key.starts_with("segments/")) sleepFor(std::exchange(next_delay, 30ms));
    if (key.starts_with("runs/")) before_put_of_run();
    store_->put(key, bytes);
  }
  Bytes get(const std::string& key) override {
    if (key == denied_once) fail(Fault::kNotFound, "no {}", std::exchange(denied_once, {}));
    reads_of_runs += key.starts_with("runs/") ? 1 : 0;
    return store_->get(key);
  }
  Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
    ++ranges_read[key];
    return store_->getRange(key, offset, size);
  }
  uint64_t size(const std::string& key) override { return store_->size(key); }
  void list(const std::string& folder, const std::function<void(const Entry&)>& visit) override {
    store_->list(folder, visit);
  }
  void remove(const std::vector<std::string>& keys) override { store_->remove(keys); }
  size_t requestCostBytes() const override { return is_distant ? kMiB : store_->requestCostBytes(); }

  Duration next_delay = 30ms;
  std::string denied_once;
  size_t reads_of_runs = 0;
  bool is_distant = false;
  std::function<void()> before_put_of_run = [] {};
  std::map<std::string, size_t> ranges_read;

 private:
  std::unique_ptr<Store> store_ = makeMemoryStore();
};

void simulate(const std::function<void()>& body) { runFibers(*makeVirtualDriver(1), body); }

class FiberWalker : public Process {
 public:
  FiberWalker(MemoryNetwork& network, const std::function<void(Stream&)>& body) {
    std::shared_ptr<Stream> theirs;
    std::tie(ours_, theirs) = network.makeStreams();
    fiber_.spawn([this, body, theirs = std::move(theirs)] {
      try {
        body(*theirs);
      } catch (const Crash& crash) {
        crashed_ = !crash.is_kill;
      }
    });
  }
  Stream& stream() override { return *ours_; }
  bool stop() override { return crashed_; }

 private:
  std::unique_ptr<Stream> ours_;
  bool crashed_ = false;
  Group fiber_;
};

class JobTest : public testing::Test, public Host {
 protected:
  std::unique_ptr<Process> startWalker() override {
    ++walkers_started_;
    return std::make_unique<FiberWalker>(network_, [this, crawls = new_walkers_crawl_](Stream& daemon) {
      if (!garbage_.empty()) {
        daemon.write(std::exchange(garbage_, {}));
        Signal().wait();
      }
      Signal crash;
      const Probe probe = [&](Services& services, uint64_t number) {
        ++counted_;
        if (!looked_up_.empty()) services.cache.state().fetch(looked_up_[number % looked_up_.size()], number % 999, 1);
        if (has_outage_) services.outages->note();
        notified_.await([this] { return !gate_closed_; });
        if (number == 0) sleepFor(std::exchange(first_task_, {}));
        if (crawls) {
          ++crawled_;
          sleepFor(5ms);
        }
        if (number != poison_ || kills_left_ == 0) return;
        if (kills_left_) --*kills_left_;
        crash.notifyAll();
        Signal().wait();
      };
      race({[&] {
              crash.wait();
              throw Crash{kills_left_.has_value()};
            },
            [&] { runWalker(daemon, *store_, sealer_, factory(probe)); }});
    });
  }
  Network& network() override { return network_; }
  std::optional<CachePlace> cachePlace() override {
    if (looked_up_.empty()) return std::nullopt;
    return CachePlace{*store_, std::make_unique<MemorySpillFile>(kMiB)};
  }
  void notify(const Notice& notice) override {
    notices_.push_back(notice);
    notified_.notifyAll();
  }

  static ProgramFactory factory(const Probe& probe, bool outlives_ledger = false) {
    return [=](const std::string&, ByteView parameters, Services& services) {
      return std::make_unique<Counting>(decode<Numbers>(parameters), probe, services, outlives_ledger);
    };
  }
  sheaf::Run open() { return openRun(workspace_, "count", "count", encode(all_)); }
  std::unique_ptr<Job> makeJob(bool watches, Duration checkpoint_interval = 5ms) {
    const JobOptions options{fmt::format("job {}", ++jobs_made_),
                             3,
                             "127.0.0.1:0",
                             {"127.0.0.1"},
                             watches,
                             static_cast<uint64_t>(checkpoint_interval / 1ms)};
    return std::make_unique<Job>(workspace_, open(), options, *this, factory_);
  }
  size_t noticed(Notice::Kind kind) const { return std::ranges::count(notices_, kind, &Notice::kind); }
  const Notice& first(Notice::Kind kind) const { return *std::ranges::find(notices_, kind, &Notice::kind); }

  Counters finish(size_t jobs) {
    std::vector<std::unique_ptr<Job>> all;
    while (all.size() < jobs) all.push_back(makeJob(all.empty()));
    parallelFor(jobs, jobs, [&](size_t i) { EXPECT_EQ(all[i]->run()->state, sheaf::Run::kClosed); });
    return findRun(workspace_, "count")->counters;
  }

  static void expectEachOnce(const Counters& counters) {
    EXPECT_EQ(counter(counters, "files"), kNumbers);
    EXPECT_EQ(counter(counters, "rows"), kNumbers);
    EXPECT_EQ(counter(counters, "sum"), kNumbers * (kNumbers - 1) / 2);
  }

  MemoryNetwork network_;
  std::unique_ptr<SlowStore> store_ = std::make_unique<SlowStore>();
  std::unique_ptr<WatchedLedger> ledger_ = std::make_unique<WatchedLedger>();
  Sealer sealer_{{Bytes(32, 'k')}};
  Workspace workspace_{*store_, *ledger_, sealer_};
  Numbers all_{0, kNumbers};
  size_t jobs_made_ = 0;
  size_t walkers_started_ = 0;
  bool new_walkers_crawl_ = false;
  uint64_t counted_ = 0;
  uint64_t crawled_ = 0;  // the numbers that those have counted
  std::optional<uint64_t> poison_;
  std::optional<int> kills_left_;  // if set, the poison gets its walkers killed, and they do not crash
  bool has_outage_ = false;
  Table looked_up_;           // each number reads of one, and jobs then have caches
  bool gate_closed_ = false;  // no task ends
  Duration first_task_{};     // the first time that it runs
  ProgramFactory factory_ = factory({});
  Bytes garbage_;
  std::vector<Notice> notices_;
  Signal notified_;
};

TEST_F(JobTest, AllWalkersOfAllJobsShareOneReadOfEachPage) {
  simulate([&] {
    while (looked_up_.size() < 200) {
      looked_up_.push_back({.object = fmt::format("segments/{}/a-{}", open().id, looked_up_.size()), .size = 1000});
      store_->put(looked_up_.back().object, Bytes(1000, 'x'));
    }
    expectEachOnce(finish(4));
    EXPECT_GT(noticed(Notice::kSteal), 0U);
    // The first job may begin before it has heard of the others.
    size_t reads = 0;
    for (const Segment& segment : looked_up_) reads += store_->ranges_read[segment.object];
    EXPECT_LT(reads, 2 * looked_up_.size());
  });
}

TEST_F(JobTest, JobsStealAndCountEachNumberOnce) {
  simulate([&] {
    expectEachOnce(finish(4));
    EXPECT_GT(noticed(Notice::kSteal), 0U);
    EXPECT_TRUE(ledger_->list("shards/").empty());
  });
}

TEST_F(JobTest, AJobTellsALedgerThatHasForgottenItsRunFromALaterRun) {
  const auto failureAfter = [&](const std::function<void()>& mishap) {
    const std::unique_ptr<Job> job = makeJob(true);
    mishap();
    try {
      job->run();
    } catch (const Error& error) {
      return std::string(error.what());
    }
    return std::string();
  };
  simulate([&] {
    EXPECT_TRUE(failureAfter([&] { forgetRun(workspace_, "count"); }).starts_with("the ledger no longer knows"));
    const auto beginAnother = [&] {
      abortRun(workspace_, "count");
      open();
    };
    EXPECT_TRUE(failureAfter(beginAnother).starts_with("the run has ended"));
    const auto beginMany = [&] {
      for (int runs = 0; runs < 20; ++runs) beginAnother();
    };
    EXPECT_TRUE(failureAfter(beginMany).starts_with("the run has ended"));
  });
}

// As when another job finds that an old ledger shows a published run as open, just after this one's lead has asked.
TEST_F(JobTest, AJobThatMissesAnObjectOfItsRunAsksWhetherTheRunHasEnded) {
  simulate([&] {
    factory_ = [&](const std::string&, ByteView, Services&) -> std::unique_ptr<Program> {
      ledger_->after_get = [&] { abortRun(workspace_, "count"); };
      fail(Fault::kNotFound, "an object of runs/ is missing from the store");
    };
    EXPECT_EQ(makeJob(true)->run()->state, sheaf::Run::kAborted);
  });
}

TEST_F(JobTest, ShardMergesOnlySegmentsThatAreInTheStore) {
  simulate([&] { expectEachOnce(finish(1)); });
}

TEST_F(JobTest, MergedSegmentsAreRemovedDuringTheRun) {
  simulate([&] {
    const Counters counters = finish(1);
    uint64_t left = 0;
    store_->list("segments/", [&](const Store::Entry&) { ++left; });
    EXPECT_EQ(left, counter(counters, "segments"));
  });
}

TEST_F(JobTest, TaskThatKillsWalkersIsHalvedDownToItsEntry) {
  poison_ = 777;
  simulate([&] {
    const Counters counters = finish(1);
    EXPECT_EQ(counter(counters, "salvaged"), 777U);
    EXPECT_EQ(counter(counters, "files"), kNumbers - 1);
  });
}

TEST_F(JobTest, KillsCountAgainstATaskUnlessAServerIsDown) {
  all_.to = 64;
  poison_ = 7;
  simulate([&] {
    for (const bool has_outage : {false, true}) {
      has_outage_ = has_outage;
      kills_left_ = 250;
      const Counters counters = finish(1);
      EXPECT_EQ(counter(counters, "salvaged"), has_outage ? 0U : 7U);
      EXPECT_EQ(counter(counters, "files"), has_outage ? 64U : 63U);
    }
  });
}

TEST_F(JobTest, WindingDownReplacesAWalkerThatIsHeldUp) {
  all_.forbids_zero = true;
  first_task_ = 1h;
  simulate([&] {
    changeDeadline(workspace_, open().id, [](Deadline& deadline) { deadline.closes_at_once = true; });
    expectEachOnce(finish(1));
    EXPECT_EQ(walkers_started_, 4U);
    EXPECT_EQ(noticed(Notice::kWarning), 0U) << "it has been left until it counted as stuck";
  });
}

TEST_F(JobTest, WindingDownLeavesAWalkerItsLongTask) {
  simulate([&] {
    gate_closed_ = true;
    race({[&] { expectEachOnce(finish(1)); },
          [&] {
            while (walkers_started_ < 3) sleepFor(1ms);
            sleepFor(kHeartbeat);
            changeDeadline(workspace_, open().id, [](Deadline& deadline) { deadline.closes_at_once = true; });
            sleepFor(kLeadRenewal + 6 * kHeartbeat);
            gate_closed_ = false;
            notified_.notifyAll();
            Signal().wait();
          }});
    EXPECT_EQ(walkers_started_, 3U);
  });
}

TEST_F(JobTest, GarbledFrameCostsOnlyThatWalker) {
  garbage_ = Bytes("\x01\xff\xff\xff\xff", 5) + Bytes(20, 'x');
  simulate([&] {
    expectEachOnce(finish(1));
    ASSERT_EQ(noticed(Notice::kWarning), 1U);
    EXPECT_NE(first(Notice::kWarning).message.find("over the limit"), Bytes::npos);
  });
}

TEST_F(JobTest, KilledJobLeavesWhatWasAcknowledged) {
  simulate([&] {
    const auto saved = [&] { return notices_.empty() ? 0 : counter(notices_.back().counters, "files"); };
    race({[&] { makeJob(true)->run(); }, [&] { notified_.await([&] { return saved() > 0; }); }});
    ASSERT_TRUE(findRun(workspace_, "count")->live());
    EXPECT_GE(counter(surveyRun(workspace_, open()).counters, "files"), saved());
    expectEachOnce(finish(2));
    EXPECT_EQ(noticed(Notice::kTakeover), 1U);
  });
}

TEST_F(JobTest, CheckpointThatIsMissingForAMomentIsLookedForAgain) {
  simulate([&] {
    race({[&] { makeJob(true)->run(); }, [&] { notified_.await([&] { return noticed(Notice::kCheckpoint) > 0; }); }});
    const auto run = open();
    store_->denied_once =
        RunRecords(workspace_, run).objectKey(surveyRun(workspace_, run).open.at(0).record.checkpoint);
    expectEachOnce(finish(1));
    EXPECT_EQ(noticed(Notice::kWarning), 1U);
  });
}

TEST_F(JobTest, SmallPlansAndCheckpointsAreNotReadBack) {
  simulate([&] {
    expectEachOnce(finish(1));
    EXPECT_EQ(store_->reads_of_runs, 0U);
  });
}

TEST_F(JobTest, AStageThatIsShorterThanAStealStaysWithItsJob) {
  all_ = {.to = 4000, .repeats = 4};
  store_->before_put_of_run = [] { sleepFor(150ms); };
  simulate([&] {
    const std::unique_ptr<Job> first = makeJob(true, kDefaultCheckpointInterval);
    const std::unique_ptr<Job> second = makeJob(false, kDefaultCheckpointInterval);
    parallelFor(2, 2, [&](size_t i) { (i == 0 ? first : second)->run(); });
    // Only in the first, before a job knows what a commit takes.
    EXPECT_GT(noticed(Notice::kSteal), 0U);
    for (const Notice& notice : notices_) EXPECT_FALSE(notice.kind == Notice::kSteal && notice.phase == "count again");
  });
}

TEST_F(JobTest, AThiefGetsItsTasksWithItsAssignment) {
  all_.to = 4000;
  simulate([&] {
    EXPECT_EQ(counter(finish(2), "files"), all_.to);
    EXPECT_GT(noticed(Notice::kSteal), 0U);
    EXPECT_EQ(store_->reads_of_runs, 0U);
  });
}

TEST_F(JobTest, TasksRunWhileTheirStageIsCommittedAndCountOnlyAfter) {
  all_.to = 64;
  store_->is_distant = true;
  factory_ = factory({}, /*outlives_ledger=*/true);
  size_t puts = 0;
  simulate([&] {
    store_->before_put_of_run = [&] {
      // The stage's plan and its one shard.
      if (++puts > 2) return;
      sleepFor(1s);
      EXPECT_EQ(counted_, all_.to);
      EXPECT_EQ(noticed(Notice::kCheckpoint), 0U);
      EXPECT_TRUE(RunRecords(workspace_, open()).listShards(2).empty());
    };
    EXPECT_EQ(counter(finish(1), "files"), all_.to);
    EXPECT_EQ(counted_, all_.to);
  });
}

TEST_F(JobTest, NobodyWaitsForASlowUpload) {
  store_->next_delay = 24h;
  simulate([&] { expectEachOnce(finish(3)); });
}

TEST_F(JobTest, StopDoesNotWaitForTheStore) {
  store_->next_delay = 24h;
  simulate([&] {
    const std::unique_ptr<Job> job = makeJob(true);
    Group running;
    running.spawn([&] { EXPECT_FALSE(job->run()); });
    while (store_->next_delay == 24h) sleepFor(1ms);
    job->stop(/*all=*/true);
    running.wait();
    expectEachOnce(finish(1));
  });
}

TEST_F(JobTest, NobodyWaitsForASlowTask) {
  first_task_ = 24h;
  simulate([&] {
    expectEachOnce(finish(3));
    EXPECT_EQ(noticed(Notice::kWarning), 0U) << "it ended only because the walker was replaced as stuck";
  });
}

TEST_F(JobTest, NobodyWaitsForAJobThatCommitsOftenAndCrawls) {
  all_.chain = true;
  new_walkers_crawl_ = true;
  simulate([&] {
    const std::unique_ptr<Job> crawler = makeJob(true);
    Group running;
    running.spawn([&] { crawler->run(); });
    notified_.await([&] { return noticed(Notice::kCheckpoint) > 0 && crawled_ > 0; });
    new_walkers_crawl_ = false;
    makeJob(false, 24h)->run();
    running.wait();
    expectEachOnce(findRun(workspace_, "count")->counters);
    EXPECT_LT(crawled_, kNumbers / 2);
    EXPECT_GT(noticed(Notice::kSlow), 0U);
    ASSERT_EQ(noticed(Notice::kTakeover), 1U);
    EXPECT_EQ(first(Notice::kTakeover).job, "job 1");
  });
}

TEST_F(JobTest, ATakeoverNamesAHolderThatHasNotCommitted) {
  simulate([&] {
    const std::unique_ptr<Job> survivor = makeJob(true);
    Group running;
    running.spawn([&] { survivor->run(); });
    notified_.await([&] { return noticed(Notice::kCheckpoint) > 0; });
    gate_closed_ = true;
    race({[&] { makeJob(false, 24h)->run(); }, [&] { sleepFor(1s); }});
    notified_.await([&] { return noticed(Notice::kTakeover) > 0; });
    EXPECT_EQ(first(Notice::kTakeover).job, "job 2");
  });
}

TEST_F(JobTest, LostJobsShardIsTakenUpWhileAllOthersAreBusy) {
  simulate([&] {
    const auto shards = [&](Notice::Kind kind, size_t from) {
      std::set<std::string> ids;
      for (size_t i = from; i < notices_.size(); ++i) {
        if (notices_[i].kind == kind) ids.insert(notices_[i].shard);
      }
      return ids;
    };
    const std::unique_ptr<Job> survivor = makeJob(true);
    Group running;
    running.spawn([&] { survivor->run(); });
    notified_.await([&] { return noticed(Notice::kCheckpoint) > 0; });
    gate_closed_ = true;
    race({[&] { makeJob(false)->run(); },
          [&] { notified_.await([&] { return shards(Notice::kCheckpoint, 0).size() > 1; }); }});
    notified_.await([&] { return noticed(Notice::kTakeover) > 0; });
    const std::string lost = *shards(Notice::kTakeover, 0).begin();
    notified_.await([&, from = notices_.size()] { return shards(Notice::kCheckpoint, from).contains(lost); });
    EXPECT_EQ(noticed(Notice::kWarning), 0U) << "the survivor's walkers were replaced as stuck first";
    gate_closed_ = false;
    notified_.notifyAll();
    running.wait();
    expectEachOnce(findRun(workspace_, "count")->counters);
  });
}

TEST(Link, StrangerIsTurnedAway) {
  runFibers([] {
    for (const char key : {'k', 'x'}) {
      Sealer ours({Bytes(32, 'k')});
      Sealer theirs({Bytes(32, key)});
      const auto listener = tcpNetwork().listen("127.0.0.1:0");
      Group job;
      job.spawn([&] {
        Link(tcpNetwork().connect(fmt::format("127.0.0.1:{}", listener->port())), theirs, "run", false).send("hello");
      });
      Link link(listener->accept(), ours, "run", true);
      EXPECT_EQ(tolerate(Fault::kUnavailable, [&] { EXPECT_EQ(link.receive(), "hello"); }), key == 'k');
    }
  });
}

}  // namespace
}  // namespace sheaf
