// The run's cache: what it spares the store, and that nothing depends on it.

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "engine/cache/fetch_ahead.h"
#include "engine/cache/run_cache.h"
#include "store/forwarding.h"
#include "support/memory_network.h"
#include "support/memory_spill_file.h"
#include "table/model.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

constexpr uint64_t kCachePage = 64 * kKiB;
constexpr uint64_t kCachedObjectBytes = 8 * kCachePage;
constexpr uint64_t kCachedObjects = 30;
constexpr uint64_t kCachedPages = kCachedObjects * kCachedObjectBytes / kCachePage;
constexpr uint64_t kSmallRead = 512;
constexpr uint64_t kRoomForAll = 2 * kCachedObjects * kCachedObjectBytes;

// Jobs with caches, each with a way of its own to one store.
struct CacheScene {
  struct Job {
    struct Way final : ForwardingStore {
      using ForwardingStore::ForwardingStore;
      Bytes getRange(const std::string& key, uint64_t offset, uint64_t size) override {
        sleepFor(delay + size * delay_of_page / kCachePage);
        if (is_cut) fail(Fault::kUnavailable, "timed out");
        return inner_.getRange(key, offset, size);
      }
      Duration delay{};
      Duration delay_of_page{};
      bool is_cut = false;
    };

    Job(CacheScene& scene, uint64_t room)
        : way(scene.store), port(scene.network, {.listen = "here:0", .advertised_hosts = {"here"}}) {
      auto made = std::make_unique<MemorySpillFile>(room);
      file = made.get();
      cache.emplace(way, std::move(made), port, scene.sealer, Run{.id = "tonight"});
    }

    Way way;
    JobPort port;
    MemorySpillFile* file;
    std::optional<RunCache> cache;
  };

  explicit CacheScene(size_t count, uint64_t room = kRoomForAll, std::string run = "earlier") : run(std::move(run)) {
    store.request_cost = kCachePage;
    for (uint64_t i = 0; i < kCachedObjects; ++i)
      store.put(keyOf(i), objects.emplace_back(randomBytes(kCachedObjectBytes)));
    store.before = [](auto, auto&) { sleepFor(10ms); };
    while (jobs.size() < count) jobs.emplace_back(*this, room);
    for (Job& job : jobs) {
      for (Job& other : jobs) job.cache->meet({other.cache->self()});
    }
  }

  std::string keyOf(uint64_t object) const { return fmt::format("segments/{}/a-{}", run, object); }

  // As a walker of that job does.
  void read(size_t job, uint64_t object, uint64_t offset, uint64_t size = kSmallRead) {
    const std::optional<Bytes> bytes = jobs[job].cache->read({keyOf(object), kCachedObjectBytes, offset, size});
    refusals += bytes ? 0 : 1;
    EXPECT_TRUE(!bytes || *bytes == objects[object].substr(offset, size));
  }

  // Returns how long it took.
  Duration readScattered(size_t reads, size_t first_job = 0) {
    const Instant began = now();
    parallelFor(reads, 64, [&](size_t i) {
      read(first_job + i % (jobs.size() - first_job), randomNumber() % kCachedObjects,
           randomNumber() % (kCachedObjectBytes - kSmallRead));
    });
    return now() - began;
  }

  std::string run;
  WatchedStore store;
  Sealer sealer{testKey()};
  MemoryNetwork network;
  std::vector<Bytes> objects;
  std::deque<Job> jobs;
  size_t refusals = 0;
};

TEST(RunCache, AllJobsTogetherFetchWhatTheRunHasWrittenOnce) {
  simulate(1, [] {
    CacheScene scene(5, kRoomForAll, "tonight");
    scene.readScattered(5000);
    EXPECT_EQ(scene.store.reads, kCachedPages);
    EXPECT_EQ(scene.refusals, 0U);
  });
}

TEST(RunCache, WhatAShardHasMergedIsFetchedAheadForAllJobs) {
  simulate(1, [] {
    CacheScene scene(3, kRoomForAll, "tonight");
    constexpr uint64_t kStamp = 5;
    const auto segment = [&](uint64_t object, uint64_t layer, uint64_t stamp) {
      return Segment{.object = scene.keyOf(object), .size = kCachedObjectBytes, .min_stamp = stamp, .layer = layer};
    };
    // The others are yet to be merged, and the output of a stage that only merges.
    const Table shard{segment(0, 1, kStamp), segment(1, 1, kStamp), segment(2, 0, kStamp), segment(3, 3, kStamp - 1)};
    FetchAhead ahead(&*scene.jobs[0].cache, kCachePage);
    ahead.offer(shard, kStamp);
    race({[&] { ahead.run(); }, [] { sleepFor(1s); }});
    for (uint64_t object = 0; object < shard.size(); ++object) {
      const SegmentRead all{scene.keyOf(object), kCachedObjectBytes, 0, kCachedObjectBytes, /*is_passing=*/true};
      EXPECT_EQ(scene.jobs[1].cache->read(all) == scene.objects[object], object < 2);
    }
    EXPECT_EQ(scene.store.bytes_read, 2 * kCachedObjectBytes);
  });
}

TEST(RunCache, DenseLookupsSoonFetchWholePages) {
  simulate(1, [] {
    CacheScene scene(1);
    for (uint64_t page = 0; page < kCachedPages; ++page) {
      for (uint64_t block = 0; block < 10; ++block) scene.read(0, page / 8, page % 8 * kCachePage + block * kSmallRead);
    }
    EXPECT_LT(scene.store.reads, kCachedPages * 11 / 10);
    EXPECT_LT(scene.store.bytes_read, kCachedPages * kCachePage * 101 / 100);
  });
}

TEST(RunCache, SparseLookupsFetchOnlyTheirBytesAndThoseOnce) {
  simulate(1, [] {
    CacheScene scene(3);
    parallelFor(3 * kCachedPages, 16, [&](size_t i) { scene.read(i % 3, i / 24, i / 3 % 8 * kCachePage + 100); });
    EXPECT_EQ(scene.store.bytes_read, kCachedPages * kSmallRead);
  });
}

TEST(RunCache, BehindAThinLinkFewLookupsInAPageDoNotFetchIt) {
  simulate(1, [] {
    CacheScene scene(1);
    scene.jobs[0].way.delay_of_page = 100ms;
    parallelFor(5 * kCachedPages, 16, [&](size_t i) { scene.read(0, i / 40, i % 40 * (kCachePage / 5)); });
    EXPECT_LT(scene.store.bytes_read, kCachedPages * kCachePage / 8);
  });
}

TEST(RunCache, APassingReadTakesOnlyWhatIsThere) {
  simulate(1, [] {
    CacheScene scene(2);
    const SegmentRead passing{scene.keyOf(0), kCachedObjectBytes, 0, 2 * kCachePage, true};
    EXPECT_FALSE(scene.jobs[0].cache->read(passing));
    scene.read(1, 0, 0, 2 * kCachePage);
    EXPECT_TRUE(scene.jobs[0].cache->read(passing));
    EXPECT_EQ(scene.store.reads, 2U);
  });
}

TEST(RunCache, ADiskOfAnySizeGivesOnlyRightBytes) {
  for (const uint64_t room : {uint64_t{0}, kCachePage / 2, kCachePage, 5 * kCachePage + 7, 100 * kCachePage}) {
    simulate(room, [&] {
      CacheScene scene(1, room);
      scene.jobs[0].file->wait = [] { sleepFor(randomNumber() % 3000 * 1us); };
      scene.readScattered(4000);
      EXPECT_EQ(scene.refusals, 0U);
      EXPECT_GT(scene.store.reads, kCachedPages);
    });
  }
}

TEST(RunCache, ADiskThatHangsIsWaitedForOnce) {
  simulate(1, [] {
    CacheScene scene(1);
    const Duration healthy = scene.readScattered(2000);
    scene.jobs[0].file->wait = [] { sleepFor(1h); };
    EXPECT_LT(scene.readScattered(2000), 2s + 4 * healthy);
    EXPECT_EQ(scene.refusals, 0U);
  });
}

TEST(RunCache, AHomeThatHasGoneOrIsSlowCostsAShortWait) {
  const std::vector<std::function<void(CacheScene&)>> faults{
      [](CacheScene& scene) { scene.jobs[0].cache.reset(); }, [](CacheScene& scene) { scene.jobs[0].way.delay = 1h; },
      [](CacheScene& scene) { scene.jobs[0].way.delay = 1500ms; }};
  for (const auto& fault : faults) {
    simulate(1, [&] {
      CacheScene scene(4, kRoomForAll, "tonight");
      scene.readScattered(20);
      fault(scene);
      EXPECT_LT(scene.readScattered(3000, 1), 5s);
      EXPECT_EQ(scene.refusals, 0U);
      EXPECT_LT(scene.store.reads, 2 * kCachedPages);
    });
  }
}

TEST(RunCache, HomesThatAreCutOffFromTheStoreCostAShortWaitEvenIfTheyAreMost) {
  simulate(1, [] {
    CacheScene scene(4, kRoomForAll, "tonight");
    scene.readScattered(20);
    for (size_t job = 0; job < 3; ++job) scene.jobs[job].way.delay = 1min;
    EXPECT_LT(scene.readScattered(3000, 3), 10s);
    EXPECT_EQ(scene.refusals, 0U);
  });
}

TEST(RunCache, AHomeThatHasMetAnOutageHoldsNoReadUntilItHasReachedTheStore) {
  simulate(1, [] {
    CacheScene scene(2, kRoomForAll, "tonight");
    scene.jobs[0].way.delay = 5s;
    scene.jobs[0].way.is_cut = true;
    scene.readScattered(100, 1);
    for (int look = 0; look < 20; ++look) {
      sleepFor(7s);
      EXPECT_LT(scene.readScattered(2, 1) + scene.readScattered(2, 1), 1s);
    }
    scene.jobs[0].way.delay = 0s;
    scene.jobs[0].way.is_cut = false;
    for (int look = 0; look < 10; ++look) {
      sleepFor(7s);
      scene.refusals = 0;
      scene.readScattered(100, 1);
    }
    EXPECT_EQ(scene.refusals, 0U);
  });
}

// No read waits long enough to stand out.
TEST(RunCache, AHomeThatIsALittleSlowDoesNotSetThePaceOfLookups) {
  simulate(1, [] {
    CacheScene scene(2, kRoomForAll, "tonight");
    scene.jobs[0].way.delay = 400ms;
    const Instant began = now();
    for (uint64_t page = 0; page < kCachedPages; ++page) scene.read(1, page % 30, page / 30 * kCachePage);
    EXPECT_LT(now() - began, 10s);
  });
}

TEST(RunCache, JobsThatRunShortOfDescriptorsGiveUpTheirLinks) {
  simulate(1, [] {
    CacheScene scene(4, kRoomForAll, "tonight");
    const auto fetchesOf = [&](uint64_t object) {
      sleepFor(1min);
      const auto before = scene.store.reads;
      for (size_t job = 0; job < scene.jobs.size(); ++job) scene.read(job, object, 0);
      return scene.store.reads - before;
    };
    EXPECT_EQ(fetchesOf(0), 1U);
    rlimit limit{};
    ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
    const int middle = ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, limit.rlim_cur / 2);
    EXPECT_EQ(fetchesOf(1), scene.jobs.size());
    ::close(middle);
    EXPECT_EQ(fetchesOf(2), 1U);
    EXPECT_EQ(scene.refusals, 0U);
  });
}

TEST(RunCache, LinksThatBreakLoseNoRead) {
  simulate(1, [] {
    CacheScene scene(4);
    scene.network.break_chance = 0.01;
    scene.readScattered(3000);
    EXPECT_EQ(scene.refusals, 0U);
  });
}

TEST(RunCache, AStoreThatIsSlowForAllIsNotAskedTwice) {
  simulate(1, [] {
    CacheScene scene(4, kRoomForAll, "tonight");
    scene.readScattered(20);
    for (CacheScene::Job& job : scene.jobs) job.way.delay = 8s;
    scene.readScattered(3000);
    EXPECT_LE(scene.store.reads, kCachedPages * 11 / 10);
  });
}

TEST(RunCache, KeepsAShortQueueAtABusyStoreAndALongOneAtAFarStore) {
  for (const bool is_busy : {true, false}) {
    simulate(1, [&] {
      CacheScene scene(1, kRoomForAll, "tonight");
      Budget server(is_busy ? 2 : 1000);
      size_t waiting = 0;
      size_t most = 0;
      scene.store.before = [&](auto, auto&) {
        most = std::max(most, ++waiting);
        const Budget::Lease turn = server.take();
        sleepFor(30ms);
        --waiting;
      };
      scene.readScattered(1000);
      EXPECT_TRUE(is_busy ? most <= 12 : most == 32) << most;
    });
  }
}

TEST(RunCache, LeavesAFailureOfTheStoreToItsReaders) {
  simulate(1, [] {
    CacheScene scene(2);
    scene.store.remove({scene.keyOf(0)});
    for (uint64_t i = 0; i < 8; ++i) scene.read(i % 2, 0, i * kCachePage);
    EXPECT_EQ(scene.refusals, 8U);
    EXPECT_EQ(scene.store.reads, 1U);
  });
}

struct GarblingReads final : SharedReads {
  explicit GarblingReads(Store& store) : store(store) {}
  std::optional<Bytes> read(const SegmentRead& read) override {
    Bytes bytes = store.getRange(read.object, read.offset, read.size);
    bytes[randomNumber() % bytes.size()] ^= 1;
    return bytes;
  }
  Store& store;
};

// These segments have no twins.
TEST(RunCache, WrongBytesFromItAreNoDamage) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    simulate(seed, [&] {
      const SmallTables small({16 * kKiB, 4});
      Model model(seed);
      for (int layer = 0; layer < 5; ++layer) model.addRandomLayer(1000, 5000);
      model.gather();
      GarblingReads garbling(model.store);
      model.cache.state().shared = &garbling;
      TableReader reader(model.cache, model.table);
      EXPECT_EQ(Model::readAll(reader.scan({})), model.expected({}, Deletions::kHide));
      EXPECT_EQ(Model::readAll(reader.scanWhole({}, Deletions::kShow)), model.expected({}, Deletions::kShow));
    });
  }
}

}  // namespace
}  // namespace sheaf
