// tests/system/sources/test_older_kernels.py also runs these under as_rhel8, where each answer has another source.

#include "posix/mount_identity.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include <fstream>

namespace sheaf::posix {
namespace {

// In a tmpfs that no other process sees.
class MountIdentity : public testing::Test {
 protected:
  void SetUp() override {
    static const bool alone = ::unshare(CLONE_NEWNS) == 0 && ::mount("", "/", "", MS_REC | MS_PRIVATE, "") == 0;
    if (!alone) GTEST_SKIP() << "needs root";
    ASSERT_NE(::mkdtemp(top_.data()), nullptr);
    ASSERT_EQ(::mount("test", top_.c_str(), "tmpfs", 0, ""), 0);
    for (const char* name : {"a", "b", "a/below"}) ::mkdir(at(name).c_str(), 0);
    for (const char* name : {"f", "g"}) std::ofstream(at(name)) << name;
  }
  void TearDown() override {
    ::umount2(top_.c_str(), MNT_DETACH);
    ::rmdir(top_.c_str());
  }

  std::string at(const std::string& name) const { return top_ + '/' + name; }
  void bind(const char* from, const char* to) {
    ASSERT_EQ(::mount(at(from).c_str(), at(to).c_str(), "", MS_BIND, ""), 0);
  }
  static Node open(const std::string& path) { return {::open(path.c_str(), O_PATH), O_PATH}; }
  static bool isRoot(const std::string& path) { return isMountRoot(open(path), open(path).status()); }

 private:
  std::string top_ = testing::TempDir() + "sheaf-mounts-XXXXXX";
};

TEST_F(MountIdentity, KnowsTheRootsOfMounts) {
  for (const char* path : {"/", "/proc"}) EXPECT_TRUE(isRoot(path)) << path;
  EXPECT_FALSE(isRoot("/proc/self"));
  for (const char* name : {"b", "g"}) EXPECT_FALSE(isRoot(at(name))) << name;
  bind("a", "b");
  bind("f", "g");
  for (const char* name : {"", "b", "g"}) EXPECT_TRUE(isRoot(at(name))) << name;
  for (const char* name : {"a", "b/below", "f"}) EXPECT_FALSE(isRoot(at(name))) << name;
  ::unlink(at("f").c_str());
  EXPECT_TRUE(isRoot(at("g")));
}

TEST_F(MountIdentity, FindsTheMountWithAndWithoutFileHandles) {
  bind("a", "b");
  EXPECT_EQ(mountOf(open(at("b/below")).status()).root, "/a");
  EXPECT_EQ(mountOf(open(at("a/below")).status()).root, "/");
  EXPECT_EQ(mountOf(open("/proc/self").status()).point, "/proc");
}

TEST_F(MountIdentity, TellsAMountFromTheNextOfTheSameDirectory) {
  bind("a", "b");
  const Mounting first(at("b"));
  EXPECT_FALSE(first.differsFrom(Mounting(at("b"))));
  ASSERT_EQ(::umount2(at("b").c_str(), MNT_DETACH), 0);
  bind("a", "b");
  EXPECT_TRUE(first.differsFrom(Mounting(at("b"))));
}

}  // namespace
}  // namespace sheaf::posix
