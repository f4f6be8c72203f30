#include "base/process.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>

#include "base/cgroup.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

class CpuQuota : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(root_); }
  void write(const fs::path& file, const std::string& text) {
    fs::create_directories((root_ / file).parent_path());
    std::ofstream(root_ / file) << text;
  }
  std::optional<unsigned> quota() const { return cpuQuota(root_ / "self", root_); }

  fs::path root_ = fs::temp_directory_path() / ("cgroup-" + randomName());
};

TEST_F(CpuQuota, IsTheLeastOfAGroupAndItsParents) {
  write("self", "0::/slice/job\n");
  write("slice/job/cpu.max", "max 100000\n");
  EXPECT_EQ(quota(), std::nullopt);
  write("slice/cpu.max", "250000 100000\n");
  write("cpu.max", "800000 100000\n");
  EXPECT_EQ(quota(), 3U);
}

TEST_F(CpuQuota, IsReadFromVersionOne) {
  write("self", "5:cpuset:/a\n4:cpu,cpuacct:/a\n");
  write("cpu,cpuacct/a/cpu.cfs_period_us", "100000\n");
  write("cpu,cpuacct/a/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(quota(), std::nullopt);
  write("cpu,cpuacct/a/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(quota(), 1U);
}

TEST(Process, GrandchildrenAreWaitedFor) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const pid_t child = fork();
  if (child == 0) {
    const pid_t grandchild = fork();
    if (grandchild == 0) usleep(100'000);
    if (grandchild == 0 || ::write(ends[1], &grandchild, sizeof grandchild) < 0) _exit(0);
    pause();
  }
  pid_t grandchild = 0;
  ASSERT_GT(read(ends[0], &grandchild, sizeof grandchild), 0);
  runFibers([&] { awaitDescendants([&] { kill(child, SIGKILL); }); });
  EXPECT_EQ(kill(grandchild, 0), -1);
}

[[noreturn]] void waitWithoutEpollPwait2() {
  std::array<sock_filter, 4> filter = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_epoll_pwait2, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0)
    _exit(2);
  runFibers([] {
    sleepFor(1ms);
    offload([] { usleep(1000); });
  });
  _exit(0);
}

TEST(Process, FibersRunOnAKernelWithoutEpollPwait2) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // a plain fork would inherit the fibers of earlier tests
  EXPECT_EXIT(waitWithoutEpollPwait2(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace sheaf
