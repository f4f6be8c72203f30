// What a client may rely on when a server loses power.

#include <set>

#include "simfs/virtual_cluster.h"

namespace sheaf::simfs {
namespace {

TEST(PowerCut, NoIdIsGivenOutTwice) {
  VirtualCluster::run({.metadata_servers = 1, .data_servers = 1}, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    std::set<Id> ids;
    for (int round = 0; round < 4; ++round) {
      EXPECT_TRUE(ids.insert(make(client, client.cluster().root, "lost", FileType::kRegular)).second) << round;
      cluster.cutPower(0);
      if (round % 2 == 1) cluster.start(0);
    }
  });
}

TEST(PowerCut, ASyncTellsOfItAndNotOfAKill) {
  VirtualCluster::run({.metadata_servers = 1, .data_servers = 1}, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    File file;
    ASSERT_EQ(client.open(make(client, client.cluster().root, "file", FileType::kRegular), Access::kWrite, file), 0);
    ASSERT_EQ(client.write(file, 0, "text"), 0);
    for (const size_t server : {0, 1}) cluster.start(server);
    client.sync();
    EXPECT_EQ(client.endedLives(), 0);
    ASSERT_EQ(client.write(file, 0, "more"), 0);
    cluster.cutPower(1);
    client.sync();
    EXPECT_EQ(client.endedLives(), 1);
  });
}

// The client itself asks only the first server.
TEST(PowerCut, ASyncCoversTheServersThatTookPartInAChange) {
  for (const bool before_sync : {false, true}) {
    VirtualCluster::run({.metadata_servers = 2, .data_servers = 1}, [&](VirtualCluster& cluster) {
      Client& client = *cluster.client;
      const Id root = client.cluster().root;
      Bytes name = "d";
      while (serverOfName(root, name, 2) != 0) name += 'd';
      const Id striped = make(client, root, name, FileType::kDirectory, {.directory_stripes = 2});
      ASSERT_EQ(client.channel(1).requests(), 0);
      if (before_sync) cluster.cutPower(1);
      client.sync();
      EXPECT_EQ(client.endedLives(), before_sync ? 1 : 0);
      cluster.cutPower(1);
      Inode inode;
      EXPECT_EQ(client.getAttributes(striped, inode), before_sync ? ENOENT : 0);
    });
  }
}

TEST(PowerCut, ANameThatHasLostItsDirectoryIsNotInTheWay) {
  VirtualCluster::run({.metadata_servers = 2, .data_servers = 1}, [](VirtualCluster& cluster) {
    Client& client = *cluster.client;
    const Id root = client.cluster().root;
    for (const char* name : {"removed", "made again"})
      make(client, root, name, FileType::kDirectory, {.directory_stripes = 2});
    cluster.cutPower(1 - serverOf(root));
    ASSERT_EQ(listAll(client, root).size(), 2);
    EXPECT_EQ(client.unlink(root, "removed"), 0);
    make(client, make(client, root, "made again", FileType::kDirectory), "file", FileType::kRegular);
    EXPECT_EQ(listAll(client, root).size(), 1);
  });
}

}  // namespace
}  // namespace sheaf::simfs
