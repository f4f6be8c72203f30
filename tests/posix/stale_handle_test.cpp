// The kernel answers ESTALE for any inode that it cannot load, and not only for a deleted one.

#include <fcntl.h>
#include <sys/syscall.h>

#include <atomic>

#include "posix/fixture.h"

namespace {

std::atomic<bool> all_stale = false;
std::atomic<int> stale_answers = 0;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): it replaces the C library's
extern "C" int open_by_handle_at(int mount, file_handle* handle, int flags) {
  if (!all_stale) return static_cast<int>(::syscall(SYS_open_by_handle_at, mount, handle, flags));
  ++stale_answers;
  errno = ESTALE;
  return -1;
}

namespace sheaf {
namespace {

class StaleHandles : public InDirectory {
 protected:
  void TearDown() override {
    all_stale = false;
    InDirectory::TearDown();
  }
  Outcome::Code captureBy(const Handle& handle) {
    Capture again;
    return source_->capture(handle, FileType::kRegular, {.read_limit = kKiB}, again).code;
  }
};

POSIX_TEST(StaleHandles, ProveADeletionOnlyOnceTheNameHasGone) {
  put("file", "text");
  open();
  if (!source_->info().trust.opensById()) GTEST_SKIP() << "needs root";
  Capture first;
  ASSERT_EQ(capture("file", first), Outcome::kOk);
  const ObjectId id = first.handle.id;
  stale_answers = 0;
  all_stale = true;

  EXPECT_EQ(captureBy(first.handle), Outcome::kOk);
  EXPECT_EQ(captureBy(source_->handleAt(id, {source_->info().root.id, "file"}, "")), Outcome::kOk);
  EXPECT_EQ(captureBy({id}), Outcome::kAbsent);
  std::filesystem::remove(root_ / "file");
  EXPECT_EQ(captureBy(first.handle), Outcome::kDeleted);
  EXPECT_EQ(captureBy({id}), Outcome::kAbsent);
  EXPECT_GE(stale_answers, 5);
}

POSIX_TEST(StaleHandles, ProveNoDeletionFarFromTheRoot) {
  const std::string name(250, 'd');
  std::filesystem::path deep;
  for (int level = 0; level < 8; ++level) deep /= name;
  std::filesystem::create_directories(root_ / deep);
  open();
  if (!source_->info().trust.opensById()) GTEST_SKIP() << "needs root";
  Handle handle = source_->info().root;
  std::unique_ptr<Directory> directory;
  for (int level = 0; level < 8; ++level) {
    FileType type{};
    ASSERT_TRUE(source_->openDirectory(handle, directory).ok());
    ASSERT_TRUE(directory->lookUp(name, handle, type).ok());
  }
  all_stale = true;
  EXPECT_FALSE(source_->openDirectory(handle, directory).gone());
  EXPECT_EQ(captureBy(handle), Outcome::kFailed);
  all_stale = false;
  std::filesystem::remove(root_ / deep);
  EXPECT_TRUE(source_->openDirectory(handle, directory).gone());
}

POSIX_TEST(StaleHandles, DirectoryIsOpenedByItsNameFirstAndByItsIdAfterARename) {
  std::filesystem::create_directories(root_ / "outer/inner");
  open();
  if (!source_->info().trust.opensById()) GTEST_SKIP() << "needs root";
  Handle outer;
  FileType type{};
  ASSERT_TRUE(top_->lookUp("outer", outer, type).ok());
  std::unique_ptr<Directory> directory;
  stale_answers = 0;
  all_stale = true;
  ASSERT_TRUE(source_->openDirectory(outer, directory).ok());
  EXPECT_EQ(stale_answers, 0);

  all_stale = false;
  Handle inner;
  ASSERT_TRUE(directory->lookUp("inner", inner, type).ok());
  ObjectId parent;
  ASSERT_TRUE(source_->parentOf(inner, parent).ok());
  EXPECT_EQ(parent, outer.id);
  std::filesystem::rename(root_ / "outer/inner", root_ / "moved");
  ASSERT_TRUE(source_->parentOf(inner, parent).ok());
  EXPECT_EQ(parent, source_->info().root.id);
}

}  // namespace
}  // namespace sheaf
