// The tests' kernel may lack autofs, so an ordinary directory gets its traits.

#include "source/posix/automounter.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mount.h>

#include "posix/fixture.h"

namespace sheaf {
namespace {

class Automounter : public InDirectory {};

POSIX_TEST(Automounter, ProvesNoSavedNameGone) {
  source_ = openPosixSource({.location = root_, .cross_mounts = true}, &posix::traitsOf("autofs"));
  ASSERT_TRUE(source_->openDirectory(source_->info().root, top_).ok());
  EXPECT_FALSE(top_->provesAbsence());
  Capture found;
  EXPECT_EQ(capture("bob", found, {.known_id = {1, 1}}), Outcome::kHidden);
  EXPECT_EQ(capture("bob", found, {}), Outcome::kAbsent);
}

// A mount's source is its map, as an automounter's is.
POSIX_TEST(Automounter, ListsTheNamesOfItsMapOrSaysThatItMayHaveMore) {
  const std::string top = root_ / "home";
  std::filesystem::create_directory(top);
  if (::mount((root_ / "map").c_str(), top.c_str(), "tmpfs", 0, nullptr) != 0) GTEST_SKIP() << "it takes root";
  const absl::Cleanup unmount = [&] { ::umount2(top.c_str(), MNT_DETACH); };
  source_ = openPosixSource({.location = top, .cross_mounts = true}, &posix::traitsOf("autofs"));
  const auto isPartial = [&] {
    Capture found;
    EXPECT_TRUE(source_->capture(source_->info().root, FileType::kDirectory, {}, found).ok());
    return found.lacks == posix::kUnlistedMounts;
  };
  EXPECT_TRUE(isPartial()) << "without a map to read";
  put("map", "+auto.home\n");
  EXPECT_TRUE(isPartial());
  std::filesystem::create_directory(top + "/ann");
  EXPECT_FALSE(isPartial()) << "it browses";
  put("map", "ann a:/ann\n* b:/&\n");
  EXPECT_TRUE(isPartial());

  put("map", "# homes\nann -rw \\\n  a:/ann\n\nbob b:/bob\n");
  EXPECT_FALSE(isPartial());
  DirectoryPage page;
  ASSERT_TRUE(source_->openDirectory(source_->info().root, top_).ok() && top_->list(0, 100, page).ok());
  ASSERT_EQ(page.entries.size(), 2);
  EXPECT_EQ(page.entries[0].name + page.entries[1].name, "annbob");
}

}  // namespace
}  // namespace sheaf
