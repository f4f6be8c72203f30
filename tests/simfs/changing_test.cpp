// What each change means, and what the logs and ground truth tell of it.

#include "simfs/truth/truth.h"
#include "simfs/virtual_cluster.h"

namespace sheaf::simfs {
namespace {

constexpr Shape kEmpty{1, 4, 3};
constexpr FileType kDirectory = FileType::kDirectory;
constexpr FileType kRegular = FileType::kRegular;

Attributes statOf(Client& client, Id id) {
  Attributes attributes;
  EXPECT_EQ(client.stat(id, attributes), 0);
  return attributes;
}

// Record 0 is the mark of the first registration.
std::vector<Record> logOf(Client& client, uint32_t server, uint64_t from = 1) {
  std::vector<Record> records;
  LogPoint end;
  EXPECT_EQ(client.logPoint(server, "r", std::nullopt, end), 0);
  while (from + records.size() < end.index &&
         client.readLog(server, "r", from + records.size(), end.index, records) == 0) {
  }
  return records;
}

TEST(Changing, RefusesWhatPosixRefuses) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    const Id root = client.cluster().root;
    const Id outer = make(client, root, "outer", kDirectory, {.directory_stripes = 3});
    const Id inner = make(client, outer, "inner", kDirectory);
    const Id file = make(client, root, "file", kRegular);
    File made;
    const auto create = [&](Id directory, ByteView name, const Layout& layout = {}) {
      return client.create(directory, name, {.type = kRegular, .layout = layout}, false, Access::kRead, made);
    };
    EXPECT_EQ(create(root, "file"), EEXIST);
    EXPECT_EQ(create(file, "x"), ENOTDIR);
    EXPECT_EQ(create(root, "a/b"), EINVAL);
    EXPECT_EQ(create(root, Bytes(256, 'x')), ENAMETOOLONG);
    EXPECT_EQ(create(root, "odd", {{{UINT64_MAX, 1000, 1}}}), EINVAL);
    EXPECT_EQ(client.unlink(root, "outer"), ENOTEMPTY);
    EXPECT_EQ(client.unlink(root, "none"), ENOENT);
    EXPECT_EQ(client.link(inner, root, "again"), EPERM);
    EXPECT_EQ(client.rename(root, "outer", inner, "loop"), EINVAL);
    EXPECT_EQ(client.rename(outer, "inner", root, "outer"), ENOTEMPTY);
    EXPECT_EQ(client.rename(outer, "inner", root, "file"), ENOTDIR);
    EXPECT_EQ(client.rename(root, "file", outer, "inner"), EISDIR);
    EXPECT_EQ(client.rename(root, "file", outer, "inner", false), EEXIST);
    EXPECT_EQ(client.setXattr(file, "user.none", std::nullopt), ENODATA);
    EXPECT_EQ(client.open(outer, Access::kWrite, made), EISDIR);
    EXPECT_EQ(client.unlink(outer, ".."), EINVAL);
    Entry found;
    EXPECT_EQ(client.resolve("outer/inner/../../../outer/inner/..", found), 0);
    EXPECT_EQ(found.id, outer);
    EXPECT_EQ(client.unlink(outer, "inner"), 0);
    EXPECT_EQ(create(inner, "x"), ENOENT);
    EXPECT_EQ(client.unlink(root, "outer"), 0);
    EXPECT_EQ(client.getAttributes(outer, made), ENOENT);
  });
}

TEST(Changing, NoServerMakesAFencedChangeOnceTheFenceHasGone) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    const Id root = client.cluster().root;
    const Id fence = make(client, root, "fence", kDirectory, {.directory_stripes = kMaxServers});
    const Id wide = make(client, root, "wide", kDirectory, {.directory_stripes = kMaxServers});
    File made;
    const auto create = [&](int name, Id with) {
      return client.create(wide, std::to_string(name), {.type = kRegular}, false, Access::kRead, made, with);
    };
    EXPECT_EQ(create(0, root), EINVAL);
    for (int name = 0; name < 5; ++name) EXPECT_EQ(create(name, fence), 0);
    EXPECT_EQ(client.unlink(wide, "4", fence), 0);
    EXPECT_EQ(client.unlink(root, "fence"), 0);
    for (int name = 0; name < 4; ++name) {
      EXPECT_EQ(create(name + 4, fence), ENOENT);
      EXPECT_EQ(client.unlink(wide, std::to_string(name), fence), ENOENT);
    }
  });
}

TEST(Changing, AttributesLayoutsAndTimesComeBackAsSet) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    const Layout defaults{{{UINT64_MAX, 2 * kMiB, 9, "pool"}}, 2};
    const Id directory = make(client, client.cluster().root, "d", kDirectory, defaults);
    EXPECT_EQ(statOf(client, directory).layout, defaults);
    const LayoutExtent inherited = statOf(client, make(client, directory, "plain", kRegular)).layout.extents.at(0);
    EXPECT_EQ(inherited.stripe_size, 2 * kMiB);
    EXPECT_EQ(inherited.servers.size(), 3);

    Attributes wanted{.type = kRegular, .mode = 04750, .uid = 5, .gid = 6, .project = 7, .size = 3, .mtime = {-99}};
    wanted.xattrs = {{Bytes(kAccessAcl), "acl"}, {"user.a", Bytes(kMaxXattrBytes, 'a')}};
    wanted.layout = {{{kMiB, 64 * kKiB, 2, "", {2, 0}}, {UINT64_MAX, kMiB, 1, "p", {1}}}};
    File file;
    ASSERT_EQ(client.create(directory, "f", wanted, true, Access::kWrite, file), 0);
    EXPECT_TRUE(file.more_xattrs);
    EXPECT_EQ(file.attributes.xattrs.size(), 1);
    ASSERT_EQ(client.write(file, 0, "abc", true), 0);
    wanted.ctime = statOf(client, file.id).ctime;
    EXPECT_EQ(statOf(client, file.id), wanted);
    ASSERT_EQ(client.write(file, 0, "x"), 0);
    EXPECT_NEAR(statOf(client, file.id).mtime.seconds, wallClock().seconds, 3);

    ASSERT_EQ(client.setAttributes(directory, {.mtime = 5}), 0);
    ASSERT_EQ(client.setAttributes(file.id, {.mode = 0600, .mtime = 6}), 0);
    EXPECT_EQ(statOf(client, directory).mtime.seconds, 5);
    EXPECT_EQ(statOf(client, file.id).mtime.seconds, 6);
    ASSERT_EQ(client.unlink(directory, "f"), 0);
    EXPECT_NEAR(statOf(client, directory).mtime.seconds, wallClock().seconds, 3);
  });
}

TEST(Changing, WritesAndTruncationsMatchAModelAndGroundTruth) {
  VirtualCluster::run({2, 1, 3, 1, Sizes::kTiny, 0, 1, 10, 10, 0, 9 * kMiB}, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    File file;
    ASSERT_EQ(client.open(cluster.generator.entry(1).id, Access::kWrite, file), 0);
    Bytes model(cluster.generator.contents(file.id, {0, UINT64_MAX}).bytes);
    DataState state;
    Contents contents;
    for (int round = 0; round < 60; ++round) {
      const uint64_t offset = cluster.random() % (13 * kMiB);
      if (round % 10 == 9) {
        ASSERT_EQ(client.truncate(file, offset), 0);
        model.resize(offset);
        cluster.start(1 + round % 3);
      } else {
        const Bytes bytes(1 + cluster.random() % (2 * kMiB), static_cast<char>(1 + round));
        ASSERT_EQ(client.write(file, offset, bytes), 0);
        model.resize(std::max(model.size(), offset + bytes.size()));
        model.replace(offset, bytes.size(), bytes);
      }
      const uint64_t version = state.version;
      ASSERT_EQ(client.getData(file, state), 0);
      ASSERT_NE(state.version, version);
      ASSERT_EQ(client.read(file, {0, 16 * kMiB}, contents), 0);
      Bytes flat(state.size, '\0');
      size_t used = 0;
      for (const Span& span : contents.spans)
        used += contents.bytes.view().copy(&flat.at(span.offset), span.size, used);
      ASSERT_TRUE(flat == model) << round;
    }
    Truth truth(client);
    FileReplay replay(truth.generator(), file.id, file.attributes.layout);
    truth.scan({.data = [&](Stamp, const DataEvent& event) { replay.apply(event); }});
    EXPECT_EQ(replay.state(), state);
    EXPECT_TRUE(replay.read({0, UINT64_MAX}) == contents);
  });
}

TEST(Changing, RenamesBetweenTheStripesOfOneDirectoryDoNotWaitForEachOther) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    const Id directory = make(client, client.cluster().root, "d", kDirectory, {.directory_stripes = 4});
    const Instant start = now();
    parallelFor(2000, 500, [&](size_t i) {
      make(client, directory, fmt::format("old{}", i), kRegular);
      EXPECT_EQ(client.rename(directory, fmt::format("old{}", i), directory, fmt::format("new{}", i + 1)), 0);
    });
    EXPECT_LT(now() - start, 20ms);
    EXPECT_EQ(listAll(client, directory).size(), 2000);
  });
}

TEST(Changing, NobodySeesHalfOfARename) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    const Id directory = make(client, client.cluster().root, "d", kDirectory, {.directory_stripes = 4});
    make(client, directory, "0", kRegular);
    const auto mover = cluster.newClient();
    cluster.jitter = 2ms;
    Group group;
    group.spawn([&] {
      for (int i = 0; i < 100; ++i)
        EXPECT_EQ(mover->rename(directory, std::to_string(i), directory, std::to_string(i + 1)), 0);
    });
    // Once the new name has been seen, the old one is gone, for a lookup and for a listing.
    Entry entry;
    for (int i = 1; i <= 100; ++i) {
      const std::string old = std::to_string(i - 1);
      if (client.lookUp(directory, std::to_string(i), entry) == 0) {
        EXPECT_FALSE(i % 2 == 0 ? listAll(client, directory).contains(old) : client.lookUp(directory, old, entry) == 0);
      } else if (client.lookUp(directory, old, entry) == 0) {
        --i;
      }
    }
    group.wait();
  });
}

TEST(Changing, AMarkPartsEarlierChangesFromLaterOnes) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    Truth truth(*cluster.client);
    const Id directory =
        make(*cluster.client, truth.generator().root(), "before", kDirectory, {.directory_stripes = 4});
    const Stamp mark = truth.mark();
    make(*cluster.client, directory, "after", kRegular);
    std::map<Bytes, bool> early;
    size_t inodes = 0;
    truth.scan({[&](Stamp stamp, const NameEvent& event) { early[event.name] = stamp < mark; },
                [&](Stamp, const InodeEvent&) { ++inodes; }});
    EXPECT_EQ(early, (std::map<Bytes, bool>{{"after", false}, {"before", true}}));
    EXPECT_EQ(inodes, 2);
  });
}

TEST(Changing, ATornEndOfTheJournalIsDropped) {
  VirtualCluster::run({}, [](VirtualCluster& cluster) {
    const Id root = cluster.generator.root();
    const Id kept = make(*cluster.client, root, "kept", kRegular);
    cluster.client->sync();
    make(*cluster.client, root, "torn", kRegular);
    cluster.kill(0);
    std::filesystem::resize_file(cluster.journal(0), std::filesystem::file_size(cluster.journal(0)) - 1);
    cluster.start(0);
    const Id later = make(*cluster.client, root, "later", kRegular);
    cluster.start(0);
    EXPECT_EQ(listAll(*cluster.client, root),
              (std::map<Bytes, Entry>{{"kept", {kept, kRegular}}, {"later", {later, kRegular}}}));
    EXPECT_NE(kept, later);
  });
}

TEST(Changing, AVersionThatWasLostWithTheJournalsEndNeverComesBack) {
  VirtualCluster::run({.files = 1}, [](VirtualCluster& cluster) {
    File file;
    ASSERT_EQ(cluster.client->open(cluster.generator.entry(1).id, Access::kWrite, file), 0);
    std::array<DataState, 2> states;
    for (DataState& state : states) {
      ASSERT_EQ(cluster.client->write(file, 0, randomBytes(8)), 0);
      ASSERT_EQ(cluster.client->getData(file, state), 0);
      cluster.kill(1);
      std::filesystem::resize_file(cluster.journal(1), 0);
      cluster.start(1);
    }
    EXPECT_NE(states[0].version, states[1].version);
  });
}

TEST(Log, ARenameAcrossServersIsLoggedOnceAndWritesAreNot) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    const Id root = client.cluster().root;
    Id far = 0;
    for (int i = 0; serverOf(far) == 0; ++i) far = make(client, root, std::to_string(i), kDirectory);
    const Id moved = make(client, root, "old", kRegular);
    const Id victim = make(client, far, "new", kRegular);
    for (uint32_t server = 0; server < 4; ++server) ASSERT_EQ(client.registerReader(server, "r"), 0);
    ASSERT_EQ(client.rename(root, "old", far, "new"), 0);
    EXPECT_TRUE(logOf(client, 0).empty());
    const std::vector<Record> records = logOf(client, serverOf(far));
    EXPECT_EQ(records,
              (std::vector<Record>{{Record::kRename, records.at(0).time, moved, far, "new", root, "old", victim}}));

    File file;
    ASSERT_EQ(client.open(moved, Access::kWrite, file), 0);
    ASSERT_EQ(client.write(file, 0, "x"), 0);
    EXPECT_EQ(logOf(client, 0).size(), 1);
    ASSERT_EQ(client.close(file), 0);
    EXPECT_EQ(logOf(client, 0).at(1).kind, Record::kClose);
  });
}

TEST(Log, KeepsRecordsForItsSlowestReaderUntilItLagsTooFar) {
  VirtualCluster::run({}, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    const auto change = [&](uint32_t count) {
      for (uint32_t i = 0; i < count; ++i) ASSERT_EQ(client.setAttributes(client.cluster().root, {.uid = i}), 0);
    };
    LogPoint before;
    LogPoint after;
    EXPECT_EQ(client.logPoint(0, "r", 0, before), ENOENT);
    ASSERT_EQ(client.registerReader(0, "r"), 0);
    ASSERT_EQ(client.registerReader(0, "quick"), 0);
    change(5000);
    ASSERT_EQ(client.clearLog(0, "quick", 5001), 0);
    EXPECT_EQ(logOf(client, 0).size(), 5000);
    ASSERT_EQ(client.logPoint(0, "r", 2048, before), 0);
    ASSERT_EQ(client.clearLog(0, "r", 2048), 0);
    cluster.start(0);
    ASSERT_EQ(client.logPoint(0, "r", 2048, after), 0);
    EXPECT_EQ(after, before);
    EXPECT_EQ(client.logPoint(0, "r", 2047, after), ERANGE);
    EXPECT_EQ(logOf(client, 0, 2048).size(), 2953);

    cluster.set([](Settings& settings) { settings.log_limit = 3000; });
    change(48);
    EXPECT_EQ(client.logPoint(0, "r", std::nullopt, after), ENOENT);
    ASSERT_EQ(client.logPoint(0, "quick", std::nullopt, before), 0);
    ASSERT_EQ(client.channel(0).call(LogRequest{.verb = LogRequest::kLoseTail, .to = 3}), 0);
    EXPECT_EQ(client.logPoint(0, "quick", before.index, after), ERANGE);
    change(3);
    ASSERT_EQ(client.logPoint(0, "quick", before.index, after), 0);
    EXPECT_NE(after.hash, before.hash);

    ASSERT_EQ(client.logPoint(0, "quick", std::nullopt, after), 0);
    cluster.set([](Settings& settings) { settings.change_log = LogMode::kMute; });
    change(2);
    cluster.set([](Settings& settings) { settings.change_log = LogMode::kOn; });
    cluster.start(0);
    ASSERT_EQ(client.logPoint(0, "quick", std::nullopt, before), 0);
    EXPECT_EQ(before, after);

    ASSERT_EQ(client.deregisterReader(0, "quick"), 0);
    change(1);
    ASSERT_EQ(client.registerReader(0, "quick"), 0);
    EXPECT_EQ(client.logPoint(0, "quick", after.index, after), ERANGE);
    cluster.set([](Settings& settings) { settings.change_log = LogMode::kOff; });
    EXPECT_EQ(client.registerReader(0, "r"), ENOTSUP);
  });
}

// Clients of earlier releases are measured against today's servers.
TEST(Settings, KeepTheirFormInTheGreeting) {
  constexpr std::array<uint8_t, 17> kAsIn060{12, 0, 0, 0, 0, 0, 0, 0, 63, 1, 0x80, 0x94, 0xeb, 0xdc, 3, 0, 0};
  EXPECT_EQ(encode(Settings{}), Bytes(kAsIn060.begin(), kAsIn060.end()));
}

}  // namespace
}  // namespace sheaf::simfs
