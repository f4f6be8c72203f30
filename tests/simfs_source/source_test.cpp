
#include "simfs/virtual_cluster.h"
#include "source/simfs/simfs.h"

namespace sheaf::simfs {
namespace {

constexpr Shape kEmpty{.metadata_servers = 2, .data_servers = 4};
constexpr uint64_t kUnit = kStripeAlignment;

std::unique_ptr<Source> sourceOn(VirtualCluster& cluster) { return openSimfsSource({"simfs://mds0:1"}, cluster); }
Handle handleOf(const Source& source, Id id) { return {{source.info().root.id.high, id}}; }

File makeFile(Client& client, ByteView name, uint32_t stripes) {
  const Id id = make(client, client.cluster().root, name, FileType::kRegular, {{{UINT64_MAX, kUnit, stripes}}});
  File file;
  EXPECT_EQ(client.open(id, Access::kWrite, file), 0);
  return file;
}

struct Striping {
  uint32_t stripes;
  uint64_t size;
};
class Writers : public testing::TestWithParam<Striping> {};

// Each write fills the file with one letter, and its pieces land at different times.
TEST_P(Writers, NeverGetAMixedCopyAccepted) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    const uint64_t size = GetParam().size;
    const File file = makeFile(*cluster.client, "file", GetParam().stripes);
    const auto source = sourceOn(cluster);
    cluster.jitter = 3ms;
    ASSERT_EQ(cluster.client->write(file, 0, Bytes(size, 'a')), 0);
    Group writer;
    writer.spawn([&] {
      for (int round = 1;; ++round) {
        EXPECT_EQ(cluster.client->write(file, 0, Bytes(size, static_cast<char>('a' + round % 26))), 0);
        sleepFor(1ms * (cluster.random() % (size < kUnit ? 2 : 150)));
      }
    });
    std::map<Outcome::Code, int> outcomes;
    for (int round = 0; round < 400; ++round) {
      Capture capture;
      const Outcome outcome = source->capture(handleOf(*source, file.id), FileType::kRegular, {kMiB}, capture);
      ++outcomes[outcome.code];
      EXPECT_FALSE(capture.settled);
      ASSERT_EQ(outcome.ok(), capture.contents.has_value());
      if (outcome.ok()) ASSERT_TRUE(capture.contents->bytes == Bytes(size, capture.contents->bytes.view()[0]));
    }
    EXPECT_GT(outcomes[Outcome::kOk], 20);
    EXPECT_EQ(outcomes[Outcome::kOk] + outcomes[Outcome::kBusy], 400);
  });
}
INSTANTIATE_TEST_SUITE_P(Layouts, Writers,
                         testing::Values(Striping{1, 100}, Striping{1, 3 * kUnit}, Striping{3, 3 * kUnit}));

TEST(SimfsSource, AskingWhetherServersAnswerWaitsForNoCredit) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    const auto source = sourceOn(cluster);
    source->throttle().cap(/*requests=*/true, /*bytes=*/false);
    EXPECT_TRUE(within(100ms, [&] { EXPECT_TRUE(source->answersInPart()); }));
  });
}

TEST(SimfsSource, ADataServerThatIsSlowForAWhileCostsLittleMoreThanItsFloor) {
  static constexpr uint64_t kChunk = 4 * kMiB;
  static constexpr uint64_t kChunks = 64;
  static constexpr uint64_t kRate = 16 * kMiB;
  VirtualCluster::run({.metadata_servers = 1, .data_servers = 1}, [](VirtualCluster& cluster) {
    const File file = makeFile(*cluster.client, "file", 1);
    Bytes bytes(kChunk, '\0');
    std::ranges::generate(bytes, std::ref(cluster.random));
    ASSERT_EQ(cluster.client->write(file, 0, bytes), 0);
    const auto set_rate = [&](uint64_t rate) { cluster.set([=](Settings& all) { all.bytes_per_second = rate; }); };
    set_rate(kRate);
    Group bad_spell;
    bad_spell.spawn([&] {
      sleepFor(3s);
      set_rate(kRate / 10);
      sleepFor(10s);
      set_rate(kRate);
    });
    const Instant began = now();
    parallelFor(kChunks / 4, kChunks, [&](size_t) {
      const auto source = sourceOn(cluster);
      parallelFor(4, 4, [&](size_t) {
        Contents contents;
        uint64_t next_data = 0;
        EXPECT_TRUE(source->read(handleOf(*source, file.id), std::nullopt, {0, kChunk}, contents, next_data).ok());
        EXPECT_TRUE(contents.bytes == bytes);
      });
    });
    EXPECT_LT(toSeconds(now() - began), 1.3 * toSeconds(1s * kChunks * kChunk / kRate + 9s));
    EXPECT_EQ(cluster.client->channel(1).ask<Stats>(Plain<Op::kGetStats>{}).bytes_read, kChunks * kChunk);
  });
}

TEST(SimfsSource, RangesBelongToOneVersion) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    const File file = makeFile(*cluster.client, "file", 3);
    ASSERT_EQ(cluster.client->write(file, 10, "head"), 0);
    ASSERT_EQ(cluster.client->write(file, 100 * kUnit, "tail"), 0);
    const auto source = sourceOn(cluster);
    Capture capture;
    ASSERT_TRUE(source->capture(handleOf(*source, file.id), FileType::kUnknown, {kMiB}, capture).ok());
    EXPECT_FALSE(capture.contents);

    Contents contents;
    uint64_t next_data = 0;
    ASSERT_TRUE(source->read(capture.handle, capture.version, {0, kUnit}, contents, next_data).ok());
    EXPECT_EQ(contents, (Contents{{{10, 4}}, "head"}));
    EXPECT_EQ(next_data, 100 * kUnit);
    ASSERT_EQ(cluster.client->write(file, kUnit, "on another stripe"), 0);
    EXPECT_EQ(source->read(capture.handle, capture.version, {0, kUnit}, contents, next_data).code, Outcome::kBusy);
    ASSERT_EQ(cluster.client->unlink(cluster.client->cluster().root, "file"), 0);
    EXPECT_EQ(source->read(capture.handle, capture.version, {0, kUnit}, contents, next_data).code, Outcome::kDeleted);
  });
}

TEST(SimfsSource, ParentsLeadToTheTop) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    const Id directory = make(*cluster.client, cluster.client->cluster().root, "d", FileType::kDirectory);
    const auto source = sourceOn(cluster);
    ObjectId parent;
    ASSERT_TRUE(source->parentOf(handleOf(*source, directory), parent).ok());
    EXPECT_EQ(parent, source->info().root.id);
    EXPECT_EQ(source->parentOf(source->info().root, parent).code, Outcome::kMountPoint);
  });
}

TEST(SimfsSource, AKnownVersionCostsOneOperation) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    const File file = makeFile(*cluster.client, "file", 1);
    ASSERT_EQ(cluster.client->write(file, 0, "one"), 0);
    const auto source = sourceOn(cluster);
    const Handle handle = handleOf(*source, file.id);
    Capture capture;
    const auto cost = [&](std::optional<uint64_t> known) {
      const uint64_t before = source->operations();
      EXPECT_TRUE(source->capture(handle, FileType::kRegular, {kMiB, known}, capture).ok());
      return source->operations() - before;
    };
    EXPECT_EQ(cost(std::nullopt), 2);
    EXPECT_EQ(cost(capture.version), 1);
    EXPECT_FALSE(capture.contents);
    ASSERT_EQ(cluster.client->write(file, 0, "two"), 0);
    EXPECT_EQ(cost(capture.version), 3);
    EXPECT_EQ(capture.contents->bytes, "two");
  });
}

TEST(SimfsSource, EachEntryOfAWaveHasItsOwnOutcome) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    const std::map<Bytes, Striping> files{{"empty", {3, 0}},        {"small", {1, 100}},
                                          {"gone", {1, 100}},       {"long", {1, 3 * kUnit}},
                                          {"wide", {3, 3 * kUnit}}, {"large", {1, 5 * kUnit}}};
    for (const auto& [name, shape] : files) {
      ASSERT_EQ(cluster.client->write(makeFile(*cluster.client, name, shape.stripes), 0, Bytes(shape.size, name[0])),
                0);
    }
    const auto source = sourceOn(cluster);
    std::unique_ptr<Directory> directory;
    DirectoryPage page;
    ASSERT_TRUE(source->openDirectory(source->info().root, directory).ok() && directory->list(0, 100, page).ok());
    ASSERT_EQ(page.entries.size(), files.size());
    ASSERT_EQ(cluster.client->unlink(cluster.client->cluster().root, "gone"), 0);
    std::vector<EntryCapture> wave(files.size());
    for (size_t i = 0; i < wave.size(); ++i) wave[i].entry = &page.entries[i];
    cluster.jitter = 3ms;

    const Instant started = now();
    directory->captureAll({4 * kUnit}, wave);
    EXPECT_LT(now() - started, 100ms) << "new files must stand still together, and not one after another";
    for (const auto& [entry, outcome, capture] : wave) {
      SCOPED_TRACE(entry->name);
      ASSERT_EQ(outcome.code, entry->name == "gone" ? Outcome::kDeleted : Outcome::kOk);
      if (!outcome.ok()) continue;
      EXPECT_EQ(capture.attributes.size, files.at(entry->name).size);
      ASSERT_EQ(capture.contents.has_value(), entry->name != "large");
      if (capture.contents) EXPECT_TRUE(capture.contents->bytes == Bytes(capture.attributes.size, entry->name[0]));
    }
  });
}

TEST(SimfsChangeLog, ARenameOverIsTwoChanges) {
  VirtualCluster::run({}, [](VirtualCluster& cluster) {
    const Id root = cluster.client->cluster().root;
    const Id mover = make(*cluster.client, root, "new", FileType::kFifo);
    const Id victim = make(*cluster.client, root, "old", FileType::kFifo);
    const auto source = sourceOn(cluster);
    ChangeLog& log = *source->changeLog();
    log.enroll("reader");
    const LogPosition start = *log.end("reader", 0);
    ASSERT_EQ(cluster.client->rename(root, "new", root, "old"), 0);
    std::vector<Change> changes;
    ASSERT_EQ(log.read("reader", 0, start.index, start.index + 1, changes), start.index + 1);

    const auto place = [&](const char* name) { return std::optional(Place{source->info().root.id, name}); };
    ASSERT_EQ(changes.size(), 2);
    EXPECT_TRUE(changes[0].id.low == victim && changes[0].from == place("old") && !changes[0].to);
    EXPECT_TRUE(changes[1].id.low == mover && changes[1].from == place("new") && changes[1].to == place("old"));
  });
}

TEST(SimfsChangeLog, EveryKindOfGapIsNoticed) {
  for (const LogRequest::Verb accident : {LogRequest::kLoseTail, LogRequest::kDropReaders}) {
    VirtualCluster::run({}, [accident](VirtualCluster& cluster) {
      Client& client = *cluster.client;
      const auto source = sourceOn(cluster);
      ChangeLog& log = *source->changeLog();
      log.enroll("reader");
      make(client, client.cluster().root, "first", FileType::kFifo);
      const LogPosition position = *log.end("reader", 0);
      EXPECT_TRUE(log.continues("reader", 0, position));

      Batch batch;
      batch.send(client.channel(0), LogRequest{.verb = accident, .to = 1});
      ASSERT_EQ(batch.wait(), 0);
      make(client, client.cluster().root, "second", FileType::kFifo);
      log.enroll("reader");
      EXPECT_FALSE(log.continues("reader", 0, position));
    });
  }
}

}  // namespace
}  // namespace sheaf::simfs
