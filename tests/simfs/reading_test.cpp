// What a client sees of the computed namespace, and how long it takes.

#include "simfs/virtual_cluster.h"

namespace sheaf::simfs {
namespace {

constexpr Shape kShape{1, 4, 3, 3000, Sizes::kSmall, 1500, 3};

Id bigDirectory(const Generator& generator) { return generator.entry(*generator.lookUp(generator.root(), "big")).id; }

Duration timeOf(const std::function<void()>& body) {
  const Instant start = now();
  body();
  return now() - start;
}

Duration timeOfBatch(Client& client, size_t requests) {
  std::vector<Inode> inodes(requests);
  return timeOf([&] {
    Batch batch(client);
    for (Inode& inode : inodes) batch.getAttributes(client.cluster().root, inode);
    EXPECT_EQ(batch.wait(), 0);
  });
}

TEST(Reading, ServersShowWhatTheGeneratorComputes) {
  VirtualCluster::run(kShape, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    const Generator& generator = cluster.generator;
    std::map<Id, std::map<Bytes, Entry>> expected;
    for (uint64_t number = 1; number < generator.names(); ++number) {
      const Name name = generator.name(number);
      expected[name.parent][name.name] = name.entry;
      Entry entry;
      ASSERT_EQ(client.lookUp(name.parent, name.name, entry), 0);
      ASSERT_EQ(entry, name.entry);
      Attributes attributes;
      ASSERT_EQ(client.stat(entry.id, attributes), 0);
      ASSERT_EQ(attributes, generator.attributes(entry.id));
      if (entry.type != FileType::kRegular) continue;
      File file;
      Contents contents;
      ASSERT_EQ(client.open(entry.id, Access::kRead, file), 0);
      ASSERT_EQ(client.read(file, {0, 2 * kMiB}, contents), 0);
      ASSERT_TRUE(contents == generator.contents(entry.id, {0, 2 * kMiB}));
    }
    for (const auto& [directory, names] : expected) ASSERT_EQ(listAll(client, directory, 7), names);
  });
}

TEST(Reading, HolesAreFoundAndNotSent) {
  VirtualCluster::run({1, 1, 5, 12, Sizes::kLarge}, [](VirtualCluster& cluster) {
    uint64_t number = cluster.generator.directories();
    while (cluster.generator.size(cluster.generator.entry(number).id) < 2 * kGiB) ++number;
    File file;
    ASSERT_EQ(cluster.client->open(cluster.generator.entry(number).id, Access::kRead, file), 0);
    EXPECT_EQ(file.attributes.layout.extents.size(), 3);
    const Contents expected = cluster.generator.contents(file.id, {0, UINT64_MAX});
    EXPECT_LT(expected.bytes.size(), 100 * kMiB);
    uint64_t offset = 0;
    Batch batch(*cluster.client);
    for (const Span& run : expected.spans) {
      Contents contents;
      batch.seekData(file, offset, offset);
      batch.read(file, {run.offset, 3 * kMiB}, contents);
      ASSERT_EQ(batch.wait(), 0);
      ASSERT_EQ(offset, run.offset);
      ASSERT_TRUE(contents == cluster.generator.contents(file.id, {run.offset, 3 * kMiB}));
      offset += run.size;
    }
    batch.seekData(file, offset, offset);
    ASSERT_EQ(batch.wait(), 0);
    EXPECT_EQ(offset, UINT64_MAX);
  });
}

TEST(Timing, EveryOperationTakesItsTimeHoweverRequestsArePacked) {
  VirtualCluster::run({}, [](VirtualCluster& cluster) {
    for (const size_t requests : {1, 32, 33, 3200}) {
      const Duration least = 150us * ((requests + 31) / 32);
      const Duration took = timeOfBatch(*cluster.client, requests);
      EXPECT_GE(took, least);
      EXPECT_LT(took, least + 50us);
    }
  });
}

TEST(Timing, ClientsShareAServersSlots) {
  VirtualCluster::run({}, [](VirtualCluster& cluster) {
    const auto one = [&](size_t) { timeOfBatch(*cluster.newClient(), 320); };
    EXPECT_GE(timeOf([&] { parallelFor(10, 10, one); }), 100 * 150us);
  });
}

TEST(Timing, ARequestUnderItsClientsLimitWaitsForNoEarlierOne) {
  VirtualCluster::run({}, [](VirtualCluster& cluster) {
    cluster.set([](Settings& settings) { settings = {.latency_ns = 10'000'000, .slots = 32, .in_flight = 8}; });
    timeOfBatch(*cluster.client, 1);
    parallelFor(8, 8, [&](size_t index) {
      sleepFor(static_cast<int64_t>(index) * 1ms);
      EXPECT_LT(timeOfBatch(*cluster.client, 1), 11ms);
    });
    EXPECT_GE(timeOfBatch(*cluster.client, 9), 20ms);
  });
}

TEST(Timing, SwitchesSlowAServerAndAClient) {
  VirtualCluster::run({.files = 1, .huge_file_bytes = 64 * kMiB}, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    cluster.set([](Settings& settings) { settings.in_flight = 8; });
    EXPECT_GE(timeOfBatch(client, 80), 10 * 150us);
    cluster.set(
        [](Settings& settings) { settings = {.latency_ns = 2'000'000, .slots = 2, .bytes_per_second = 1 << 24}; });
    EXPECT_GE(timeOfBatch(client, 10), 10ms);
    File file;
    Contents contents;
    ASSERT_EQ(client.open(cluster.generator.entry(1).id, Access::kRead, file), 0);
    EXPECT_NEAR(toSeconds(timeOf([&] { client.read(file, {0, 16 * kMiB}, contents); })), 1.0, 0.01);
  });
}

TEST(Cookies, ComputedRangesPartADirectoryEvenlyAlsoWhenNamesCollide) {
  for (const uint32_t bits : {63, 10}) {
    VirtualCluster::run(kShape, [bits](VirtualCluster& cluster) {
      cluster.set([bits](Settings& settings) { settings.hash_bits = bits; });
      const Id big = bigDirectory(cluster.generator);
      for (int i = 0; i < 500; ++i) make(*cluster.client, big, fmt::format("new{}", i), FileType::kFifo);
      EXPECT_EQ(listAll(*cluster.client, big, 1).size(), 2000);
      size_t before = 2000;
      for (uint64_t fifth = 1; fifth < 5; ++fifth) {
        Page page;
        ASSERT_EQ(cluster.client->list(big, kEndCookie / 5 * fifth, 9000, page), 0);
        EXPECT_NEAR(before - page.entries.size(), 400, 40);
        EXPECT_TRUE(std::ranges::is_sorted(page.entries, {}, &ListedEntry::next_cookie));
        const bool collide =
            std::ranges::adjacent_find(page.entries, {}, &ListedEntry::next_cookie) != page.entries.end();
        EXPECT_EQ(collide, bits == 10);
        before = page.entries.size();
      }
    });
  }
}

TEST(Cookies, OpaqueOnesCanOnlyBeHandedBackAndGoStale) {
  VirtualCluster::run(kShape, [](VirtualCluster& cluster) {
    cluster.set([](Settings& settings) { settings.opaque_cookies = true; });
    const Id big = bigDirectory(cluster.generator);
    EXPECT_EQ(listAll(*cluster.client, big, 50).size(), 1500);
    Page page;
    EXPECT_EQ(cluster.client->list(big, kEndCookie / 2, 50, page), ESTALE);
    ASSERT_EQ(cluster.client->list(big, 0, 50, page), 0);
    EXPECT_FALSE(std::ranges::is_sorted(page.entries, {}, &ListedEntry::next_cookie));
    cluster.set([](Settings& settings) { ++settings.cookie_epoch; });
    EXPECT_EQ(cluster.client->list(big, page.resume, 50, page), ESTALE);
  });
}

TEST(Faults, ChosenFilesAndStripesFailAlsoAfterARestart) {
  VirtualCluster::run(kShape, [](VirtualCluster& cluster) {
    const Id big = bigDirectory(cluster.generator);
    File file;
    ASSERT_EQ(cluster.client->open(cluster.generator.entry(cluster.generator.directories()).id, Access::kRead, file),
              0);
    cluster.set([&](Settings& settings) {
      settings.failed_files = {file.id};
      settings.failed_stripes = {{big, 1}};
    });
    for (size_t server = 0; server < 7; ++server) cluster.start(server);
    Page page;
    Contents contents;
    EXPECT_EQ(cluster.client->read(file, {0, 10}, contents), EIO);
    EXPECT_EQ(cluster.client->list(big, 0, 9000, page), EIO);
    EXPECT_EQ(page.entries.size(), 1000);
  });
}

TEST(Faults, AShortOutageIsRiddenOutAndALongOneThrows) {
  VirtualCluster::run({}, [](VirtualCluster& cluster) {
    cluster.kill(0);
    Group group;
    group.spawn([&] {
      sleepFor(3s);
      cluster.start(0);
    });
    EXPECT_GE(timeOfBatch(*cluster.client, 5), 3s);
    cluster.kill(0);
    const Duration took =
        timeOf([&] { EXPECT_EQ(faultOf([&] { timeOfBatch(*cluster.client, 5); }), Fault::kUnavailable); });
    EXPECT_NEAR(toSeconds(took), 5.0, 0.2);
    cluster.start(0);
    EXPECT_LT(timeOfBatch(*cluster.client, 5), 100ms);
  });
}

TEST(Faults, NonsenseCostsOnlyItsConnection) {
  VirtualCluster::run(kShape, [](VirtualCluster& cluster) {
    for (int round = 0; round < 2000; ++round) {
      Bytes bytes;
      beginMessage(bytes);
      Encoder(bytes).put(Hello{.client = cluster.random()});
      endMessage(bytes, 0, 0, 0);
      const size_t start = beginMessage(bytes);
      for (size_t left = cluster.random() % 12; left > 0; --left) bytes += static_cast<char>(cluster.random() % 6);
      endMessage(bytes, start, 1, cluster.random() % (kOpCount + 1));
      if (round % 10 == 0) bytes = randomBytes(64);
      cluster.connect(round % 2 == 0 ? "mds0:1" : "oss0:1")->write(bytes);
      sleepFor(1ms);
    }
    Attributes attributes;
    EXPECT_EQ(cluster.client->stat(cluster.generator.entry(cluster.generator.directories()).id, attributes), 0);
  });
}

}  // namespace
}  // namespace sheaf::simfs
