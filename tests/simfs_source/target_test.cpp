#include "simfs/virtual_cluster.h"
#include "source/simfs/simfs.h"
#include "target/simfs/simfs.h"

namespace sheaf::simfs {
namespace {

constexpr Shape kEmpty{.metadata_servers = 2, .data_servers = 2};

// A restore's view of the root.
struct Restore {
  explicit Restore(VirtualCluster& cluster, Overwrite overwrite = Overwrite::kNever)
      : client(*cluster.client), target(openSimfsTarget({"simfs://mds:0", "restore", overwrite}, cluster)) {
    target->begin();
    EXPECT_TRUE(target->openDirectory(target->root(), Workshop::kFiles, root).ok());
  }

  void clearWorkshops() const {
    for (const Workshop workshop : {Workshop::kFiles, Workshop::kLinks}) target->clear(workshop);
  }

  Outcome::Code put(ByteView name, const Bytes& bytes, int64_t mtime, const Layout& layout = {}) {
    const Attributes attributes{.type = FileType::kRegular, .size = bytes.size(), .mtime = {mtime}, .layout = layout};
    return root->makeFile(name, attributes, {{{0, bytes.size()}}, bytes}, made).code;
  }

  // Every name in the root, with its data.
  std::map<Bytes, Bytes> files() {
    std::map<Bytes, Bytes> files;
    for (const auto& [name, entry] : listAll(client, client.cluster().root)) {
      File file;
      Contents contents;
      EXPECT_EQ(client.open(entry.id, Access::kRead, file), 0);
      if (entry.type == FileType::kRegular) EXPECT_EQ(client.read(file, {0, kMiB}, contents), 0);
      files[name] = contents.bytes;
    }
    return files;
  }

  Client& client;
  std::unique_ptr<Target> target;
  std::unique_ptr<TargetDirectory> root;
  Handle made;
};

TEST(SimfsTarget, OverwritesOnlyAsTold) {
  const std::map<Overwrite, std::map<Bytes, Bytes>> results{
      {Overwrite::kNever, {{"alike", "old"}, {"newer", "old"}, {"older", "old"}, {"directory", ""}}},
      {Overwrite::kIfNewer, {{"alike", "old"}, {"newer", "new"}, {"older", "old"}, {"directory", ""}}},
      {Overwrite::kIfChanged, {{"alike", "old"}, {"newer", "new"}, {"older", "new"}, {"directory", ""}}},
      {Overwrite::kAlways, {{"alike", "new"}, {"newer", "new"}, {"older", "new"}, {"directory", ""}}}};
  for (const auto& [rule, expected] : results) {
    VirtualCluster::run(kEmpty, [&](VirtualCluster& cluster) {
      Restore restore(cluster, rule);
      for (const char* name : {"alike", "newer", "older"}) ASSERT_EQ(restore.put(name, "old", 50), Outcome::kOk);
      make(restore.client, restore.client.cluster().root, "directory", FileType::kDirectory);
      EXPECT_EQ(restore.put("alike", "new", 50), Outcome::kOk);
      EXPECT_EQ(restore.put("newer", "new", 60), expected.at("newer") == "new" ? Outcome::kOk : Outcome::kExists);
      EXPECT_EQ(restore.put("older", "new", 40), expected.at("older") == "new" ? Outcome::kOk : Outcome::kExists);
      EXPECT_EQ(restore.put("directory", "new", 60), Outcome::kExists);
      restore.clearWorkshops();
      EXPECT_EQ(restore.files(), expected);
    });
  }
}

TEST(SimfsTarget, AFileCutOffAtAnyMomentIsWholeAfterARepeat) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    Restore restore(cluster);
    std::map<Bytes, Bytes> expected;
    for (Duration cut = 0us; cut < 1ms; cut += 50us) {
      const Bytes name = std::to_string(cut.count());
      within(cut, [&] { restore.put(name, "whole", 1); });
      sleepFor(10ms);
      if (const auto files = restore.files(); files.contains(name)) EXPECT_EQ(files.at(name), "whole");
      EXPECT_EQ(restore.put(name, "whole", 1), Outcome::kOk);
      expected[name] = "whole";
    }
    restore.clearWorkshops();
    EXPECT_EQ(restore.files(), expected);
  });
}

TEST(SimfsTarget, EachStepOfALargeFileMayBeRepeated) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    Restore restore(cluster);
    const Attributes attributes{.type = FileType::kRegular, .size = 1000, .mtime = {7}, .xattrs = {{"user.a", "b"}}};
    Handle staged;
    Handle again;
    ASSERT_TRUE(restore.root->stage("large", attributes, again).ok());
    ASSERT_TRUE(restore.target->write(again, {{{20, 4}}, "lost"}, {}).ok());
    ASSERT_TRUE(restore.root->stage("large", attributes, staged).ok());
    for (int round = 0; round < 2; ++round) ASSERT_TRUE(restore.target->write(staged, {{{10, 4}}, "data"}, {}).ok());
    EXPECT_FALSE(restore.files().contains("large"));
    for (int round = 0; round < 2; ++round) {
      ASSERT_TRUE(restore.root->publish("large", attributes, staged, restore.made).ok());
      ASSERT_TRUE(restore.root->link("link", restore.made, attributes).ok());
      EXPECT_EQ(restore.made.id, staged.id);
    }
    ASSERT_TRUE(restore.root->stage("large", attributes, again).ok());
    EXPECT_FALSE(again.id);
    restore.clearWorkshops();
    EXPECT_FALSE(restore.root->link("late", restore.made, attributes).ok());
    EXPECT_EQ(restore.files(), (std::map<Bytes, Bytes>{{"large", "data"}, {"link", "data"}}));
  });
}

TEST(SimfsTarget, AFileThatIsOvertakenAtAnyMomentLeavesNoTrace) {
  for (Duration start = 0us; start < 3ms; start += 50us) {
    VirtualCluster::run(kEmpty, [start](VirtualCluster& cluster) {
      Restore restore(cluster, Overwrite::kAlways);
      ASSERT_EQ(restore.put("a", "one", 1), Outcome::kOk);
      Group late;
      late.spawn([&] {
        sleepFor(start);
        restore.put("a", "one", 1);
      });
      sleepFor(1ms);
      restore.clearWorkshops();
      const auto held = listAll(restore.client, restore.client.cluster().root);
      late.wait();
      EXPECT_NE(restore.put("b", "two", 1), Outcome::kOk);
      EXPECT_EQ(listAll(restore.client, restore.client.cluster().root), held);
      EXPECT_EQ(restore.files(), (std::map<Bytes, Bytes>{{"a", "one"}}));
    });
  }
}

TEST(SimfsTarget, SaysWhatBecameOfALayout) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    Restore restore(cluster);
    EXPECT_EQ(restore.put("exact", "x", 1, {{{UINT64_MAX, kMiB, 2, "", {1, 0}}}}), Outcome::kOk);
    EXPECT_EQ(restore.target->filesPlacedAnew(), 0);
    EXPECT_EQ(restore.put("moved", "x", 1, {{{UINT64_MAX, kMiB, 2, "", {7, 8}}}}), Outcome::kOk);
    EXPECT_EQ(restore.target->filesPlacedAnew(), 1);
    EXPECT_EQ(restore.put("too wide", "x", 1, {{{UINT64_MAX, kMiB, 3, "", {0, 1, 2}}}}), Outcome::kInexact);
    EXPECT_EQ(restore.put("unaligned", "x", 1, {{{UINT64_MAX, 1000, 1}}}), Outcome::kInexact);
    restore.clearWorkshops();
    EXPECT_EQ(restore.files().size(), 4);
  });
}

TEST(SimfsTarget, ADirectoryThatWasThereKeepsItsAttributes) {
  VirtualCluster::run(kEmpty, [](VirtualCluster& cluster) {
    make(*cluster.client, cluster.client->cluster().root, "theirs", FileType::kDirectory);
    Restore restore(cluster);
    const Attributes saved{.type = FileType::kDirectory, .mode = 0511, .uid = 77};
    for (const ByteView name : {"ours", "theirs"}) {
      std::unique_ptr<TargetDirectory> directory;
      ASSERT_TRUE(restore.root->makeDirectory(name, saved, restore.made).ok());
      ASSERT_TRUE(restore.target->openDirectory(restore.made, Workshop::kFiles, directory).ok());
      for (int round = 0; round < 2; ++round) EXPECT_EQ(directory->finish(saved, true).ok(), name == "ours");
      Attributes found;
      ASSERT_EQ(restore.client.stat(restore.made.id.low, found), 0);
      EXPECT_EQ(found.uid == 77, name == "ours");
    }
  });
}

}  // namespace
}  // namespace sheaf::simfs
