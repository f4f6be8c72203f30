#include "posix/round_trips.h"

#include <gtest/gtest.h>

#include <fstream>

namespace sheaf::posix {
namespace {

// Stands for /proc and /sys.
class ClientCountersTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(system_); }

  void write(const std::string& path, std::string_view text) const {
    std::filesystem::create_directories((system_ / path).parent_path());
    std::ofstream(system_ / path) << text;
  }

  std::filesystem::path system_ = testing::TempDir() + "counters-" + randomName();
};

TEST_F(ClientCountersTest, LustreHasThemForEachServerOfTheMountsOwnFilesystem) {
  const auto stats = [](int count, int sum) {
    return fmt::format(
        "snapshot_time 1.5 secs.nsecs\nreq_waittime {} samples [usecs] 61 900 {} 77\nreq_active 9 samples", count, sum);
  };
  write("sys/kernel/debug/lustre/mdc/home-MDT0000-mdc-ffff1/stats", stats(10, 2000));
  write("sys/kernel/debug/lustre/mdc/home-MDT000a-mdc-ffff1/stats", stats(20, 5000));
  write("sys/kernel/debug/lustre/mdc/home2-MDT0000-mdc-ffff2/stats", stats(1, 1));
  write("proc/fs/lustre/osc/home-OST0000-osc-ffff1/stats", stats(3, 300));
  write("proc/fs/lustre/osc/home-OST0001-osc-ffff1/stats", stats(4, 400));
  write("proc/fs/lustre/osc/home-OST0002-osc-ffff1/stats", "snapshot_time 1.5 secs.nsecs\n");
  const MountServers servers({.type = "lustre", .device = "10.0.0.1@tcp:10.0.0.2@tcp:/home/projects"}, system_);
  ASSERT_EQ(servers.count(), 11);
  const ClientCounters counters = servers.readCounters();
  EXPECT_EQ(counters.metadata.at(0).count, 10);
  EXPECT_EQ(counters.metadata.at(10).time, 5ms);
  EXPECT_EQ(counters.data.count, 7);
  EXPECT_EQ(counters.data.time, 700us);
  EXPECT_EQ(servers.readCountersAsOne().metadata.at(0).time, 7ms);
}

TEST_F(ClientCountersTest, NfsHasThemForEachKindOfRequest) {
  write("proc/self/mountstats", R"(device a:/x mounted on /mnt/my\040homes with fstype nfs4 statvers=1.1
	events:	1 2 3 4 5 6 7 8 9
	xprt:	tcp 1 2 3 4 5 6 7 8 9
	per-op statistics
	        READ: 5 5 0 900 80000 1 40 44 0
	     READDIR: 2 2 0 400 7000 0 3 4 0
	     GETATTR: 12 12 0 2280 2880 1 7 9 0

device b:/y mounted on /mnt/other with fstype nfs statvers=1.1
	     GETATTR: 99 99 0 1 1 1 99 99 0
)");
  const ClientCounters counters = MountServers({.point = "/mnt/my homes", .type = "nfs4"}, system_).readCounters();
  ASSERT_EQ(counters.metadata.size(), 1);
  EXPECT_EQ(counters.metadata[0].count, 14);
  EXPECT_EQ(counters.metadata[0].time, 10ms);
  EXPECT_EQ(counters.data.count, 5);
  EXPECT_EQ(counters.data.time, 40ms);
}

TEST_F(ClientCountersTest, ThoseThatCannotBeReadAreNone) {
  for (const char* type : {"lustre", "nfs", "fuse.simfs", "ceph"}) {
    const MountServers servers({.type = type}, system_);
    EXPECT_TRUE(servers.readCounters().metadata.empty()) << type;
    EXPECT_EQ(servers.serverOf({1, 2}), 0) << type;
  }
}

}  // namespace
}  // namespace sheaf::posix
