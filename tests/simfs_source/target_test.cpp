#include "simfs/virtual_cluster.h"
#include "target/simfs/simfs.h"

namespace sheaf::simfs {
namespace {

void withRoot(const std::function<void(Target&, TargetObject&)>& body) {
  VirtualCluster::run({.metadata_servers = 2, .data_servers = 2}, [&](VirtualCluster& cluster) {
    const std::unique_ptr<Target> target = openSimfsTarget({"simfs://mds0:1"}, std::nullopt, cluster);
    body(*target, *target->open(target->root(), FileType::kDirectory));
  });
}

TEST(SimfsTarget, WhatItReadsBackIsWhatItHolds) {
  withRoot([](Target& target, TargetObject& root) {
    Attributes wanted{.type = FileType::kRegular, .mode = 0640, .uid = 7, .size = 1000, .mtime = {7, 5}};
    wanted.xattrs = {{"user.a", "b"}};
    std::unique_ptr<TargetObject> file = root.create("a", wanted, {});
    file->write({{{10, 4}}, "data"}, wanted.size);
    for (int round = 0; round < 2; ++round) {
      Attributes read_back = file->setAttributes(wanted).attributes;
      file->close();
      const Attributes held = root.lookUp("a")->attributes();
      read_back.ctime = held.ctime;
      EXPECT_EQ(read_back, held);
      EXPECT_EQ(std::tie(held.uid, held.size, held.xattrs), std::tie(wanted.uid, wanted.size, wanted.xattrs));
      EXPECT_EQ(held.mtime, Time{7});
      EXPECT_EQ(file->read({9, 6}), Bytes("\0data\0", 6));
      file = target.open(file->handle(), FileType::kRegular);
      wanted.uid = 8;
      wanted.xattrs = {{"user.c", "d"}};
    }
    EXPECT_FALSE(root.create("a", wanted, {}));
  });
}

TEST(SimfsTarget, NamesThatAreAskedTogetherHaveTheirOwnStatuses) {
  withRoot([](Target& /*target*/, TargetObject& root) {
    std::vector<ByteView> names{"file", "link", "striped", "0", "1", "2", "3"};
    root.create("file", {.type = FileType::kRegular, .size = 4}, {})->write({{{0, 4}}, "data"}, 4);
    root.create("link", {.type = FileType::kSymlink, .link_target = "file"}, {});
    root.create("striped", {.type = FileType::kDirectory, .layout = {.directory_stripes = 2}}, {});
    for (const ByteView name : std::span(names).subspan(3)) root.create(name, {.type = FileType::kDirectory}, {});
    const std::vector<FoundStatus> found = root.statusesOf(names);
    ASSERT_EQ(found.size(), names.size());
    for (size_t i = 0; i < names.size(); ++i) {
      EXPECT_EQ(found[i].id, root.lookUp(names[i])->handle().id);
      EXPECT_EQ(found[i].status, root.lookUp(names[i])->status());
    }
    EXPECT_EQ(found[0].status.size, 4);
    names.emplace_back("missing");
    EXPECT_TRUE(root.statusesOf(names).empty());
  });
}

TEST(SimfsTarget, TakesAsMuchOfALayoutAsItCan) {
  withRoot([](Target& /*target*/, TargetObject& root) {
    const auto made = [&](const char* name, const LayoutExtent& extent) {
      const Attributes wanted{.type = FileType::kRegular, .layout = {{extent}}};
      return root.create(name, wanted, {})->setAttributes(wanted).attributes.layout.extents.at(0);
    };
    EXPECT_EQ(made("exact", {UINT64_MAX, kMiB, 2, "", {1, 0}}).servers, (std::vector<uint32_t>{1, 0}));
    EXPECT_EQ(made("moved", {UINT64_MAX, kMiB, 2, "", {7, 8}}).stripe_count, 2);
    EXPECT_EQ(made("too wide", {UINT64_MAX, kMiB, 3, "", {0, 1, 2}}).stripe_count, 2);
    EXPECT_NE(made("unaligned", {UINT64_MAX, 1000, 1}).stripe_size, 1000);
  });
}

}  // namespace
}  // namespace sheaf::simfs
