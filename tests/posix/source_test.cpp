#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <set>

#include "base/descriptor.h"
#include "posix/fixture.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

class Reading : public InDirectory {
 protected:
  std::set<Bytes> fill(int count) const {
    std::set<Bytes> names;
    for (int i = 0; i < count; ++i) put(*names.insert(fmt::format("file-{}", i)).first);
    return names;
  }
  std::unique_ptr<Directory> reopen() {
    std::unique_ptr<Directory> directory;
    EXPECT_TRUE(source_->openDirectory(source_->info().root, directory).ok());
    return directory;
  }
  Capture settledCapture(const std::string& name) {
    ::fsync(Descriptor(::open((root_ / name).c_str(), O_RDONLY | O_NONBLOCK)).get());
    Capture settled;
    const auto done = [&] { return capture(name, settled) == Outcome::kOk && settled.settled; };
    for (int tries = 0; tries < 300 && !done(); ++tries) sleepFor(50ms);
    EXPECT_TRUE(settled.settled);
    return settled;
  }
};

POSIX_TEST(Reading, RangesOfCookiesMissNothing) {
  const std::set<Bytes> names = fill(3000);
  open();
  const Cookies cookies = top_->cookies();
  const uint64_t ranges = cookies.kind == Cookies::kComputed ? 7 : 1;
  const auto bound = [&](uint64_t i) {
    return i == ranges ? UINT64_MAX : cookies.low + (cookies.high - cookies.low) / ranges * i;
  };
  std::set<Bytes> seen;
  for (uint64_t range = 0; range < ranges; ++range) {
    std::unique_ptr<Directory> directory = reopen();
    const size_t before = seen.size();
    DirectoryPage page{.resume = range == 0 ? 0 : bound(range)};
    for (bool inside = true; inside && page.resume;) {
      if (cookies.kind != Cookies::kStream) directory = reopen();
      ASSERT_TRUE(directory->list(*page.resume, 100, page).ok());
      for (const DirectoryEntry& entry : page.entries) {
        if (inside) seen.insert(entry.name);
        inside &= entry.next_cookie < bound(range + 1);
      }
    }
    EXPECT_LT(seen.size() - before, 2 * names.size() / ranges);
  }
  EXPECT_EQ(seen, names);
}

POSIX_TEST(Reading, ResumesAfterEarlierNamesWereDeleted) {
  const std::set<Bytes> names = fill(1000);
  open();
  std::set<Bytes> seen;
  for (DirectoryPage page{.resume = 0}; page.resume;) {
    if (top_->cookies().kind != Cookies::kStream) top_ = reopen();
    ASSERT_TRUE(top_->list(*page.resume, 20, page).ok());
    for (const DirectoryEntry& entry : page.entries) fs::remove(root_ / *seen.insert(entry.name).first);
  }
  EXPECT_EQ(seen, names);
}

POSIX_TEST(Reading, IdSurvivesRenameButNotReuseOfTheInode) {
  put("a", "one");
  open();
  Capture first;
  ASSERT_EQ(capture("a", first), Outcome::kOk);
  fs::rename(root_ / "a", root_ / "b");
  EXPECT_EQ(idOf("b"), first.handle.id);
  Capture again;
  if (source_->info().trust.opensById()) {
    ASSERT_TRUE(source_->capture({first.handle.id}, FileType::kUnknown, {.read_limit = 10}, again).ok());
    EXPECT_EQ(again.contents->bytes, "one");
  }
  fs::remove(root_ / "b");
  put("a", "two");
  EXPECT_NE(idOf("a"), first.handle.id);
  EXPECT_EQ(source_->capture(first.handle, FileType::kRegular, {}, again).code,
            source_->info().trust.opensById() ? Outcome::kDeleted : Outcome::kAbsent);
}

POSIX_TEST(Reading, FileSwappedForPipeDoesNotHang) {
  ASSERT_EQ(::mkfifo((root_ / "pipe").c_str(), 0600), 0);
  fs::create_symlink("pipe", root_ / "link");
  open();
  Capture found;
  ASSERT_EQ(capture("pipe", found), Outcome::kOk);
  EXPECT_EQ(found.attributes.type, FileType::kFifo);
  ASSERT_EQ(capture("link", found), Outcome::kOk);
  EXPECT_EQ(found.attributes.link_target, "pipe");
  EXPECT_EQ(capture("vanished", found), Outcome::kAbsent);
  EXPECT_EQ(capture("..", found), Outcome::kAbsent);
}

POSIX_TEST(Reading, WriteInTheSameTickIsNotSettled) {
  posix::Traits coarse = posix::traitsOf("");
  coarse.tick = 1h;
  open(&coarse);
  put("a", "one");
  Capture found;
  ASSERT_EQ(capture("a", found), Outcome::kOk);
  EXPECT_FALSE(found.settled);
  top_.reset();
  source_.reset();
}

POSIX_TEST(Reading, YoungFileWithNoDataVersionIsReadAgain) {
  posix::Traits lustre{.handles = posix::Traits::kLustre, .tick = 1h, .data_versions = true};
  put("a", "one");
  open(&lustre);
  ASSERT_TRUE(source_->info().trust.exactVersions());
  const auto is_read_again = [&] {
    Capture first;
    Capture again;
    EXPECT_EQ(capture("a", first), Outcome::kOk);
    EXPECT_EQ(first.contents.value().bytes, "one");
    EXPECT_EQ(capture("a", again, {.read_limit = 10, .known_version = first.version}), Outcome::kOk);
    return again.contents.has_value();
  };
  EXPECT_TRUE(is_read_again());
  lustre.tick = 0s;
  EXPECT_TRUE(is_read_again());
  top_.reset();
  source_.reset();
}

POSIX_TEST(Reading, KnownDirectoryIsExaminedAgainOnceItChanges) {
  fs::create_directory(root_ / "a");
  open();
  const Capture first = settledCapture("a");
  Attributes known = first.attributes;
  known.xattrs = {{"user.only", "in the catalog"}};
  const auto xattrs_if_known_as = [&](ObjectId id) {
    Capture again;
    EXPECT_TRUE(top_->capture({"a", FileType::kDirectory}, {.known_directory = &known, .known_id = id}, again).ok());
    return again.attributes.xattrs;
  };
  EXPECT_EQ(xattrs_if_known_as(first.handle.id), known.xattrs);
  EXPECT_EQ(xattrs_if_known_as(source_->info().root.id), first.attributes.xattrs);

  ASSERT_EQ(::setxattr((root_ / "a").c_str(), "user.new", "1", 1, 0), 0);
  const std::vector<Xattr> now = xattrs_if_known_as(first.handle.id);
  EXPECT_EQ(std::ranges::count(now, "user.new", &Xattr::name), 1);
  EXPECT_EQ(std::ranges::count(now, "user.only", &Xattr::name), 0);
}

POSIX_TEST(Reading, WhereClientsStampTheNamesOfAHugeDirectoryAreCompared) {
  constexpr int kNames = 100'001;
  constexpr int kLinksOfOneFile = 10'000;
  const auto path = [&](int number) { return root_ / fmt::format("a/{}", number); };
  fs::create_directory(root_ / "a");
  for (int i = 0; i < kNames; ++i) {
    const int first = i - i % kLinksOfOneFile;
    i == first ? put(path(i)) : fs::create_hard_link(path(first), path(i));
  }
  posix::Traits traits = posix::traitsOf("nfs");
  traits.times.by_clients = true;
  open(&traits);
  const auto names = [&] {
    Capture now;
    EXPECT_TRUE(top_->capture({"a", FileType::kDirectory}, {.status_only = true, .run_began = wallClock()}, now).ok());
    return now.names;
  };
  const uint64_t before = names();
  EXPECT_EQ(names(), before);
  fs::rename(path(0), path(kNames));
  EXPECT_NE(names(), before);
  top_.reset();
  source_.reset();
}

POSIX_TEST(Reading, ADirectoryOfAnOlderReleaseGainsItsUnlistedXattrs) {
  fs::create_directory(root_ / "a");
  ASSERT_EQ(::setxattr((root_ / "a").c_str(), "user.quota", "1", 1, 0), 0);
  posix::Traits traits = posix::traitsOf("ext4");
  traits.handles = posix::Traits::kOpaque;
  open(&traits);
  const Capture older = settledCapture("a");
  constexpr UnlistedXattr kUnlisted[] = {{"user.pin", "-1", "pin"}};
  traits.unlisted_xattrs = kUnlisted;
  open(&traits);
  Attributes known = older.attributes;
  known.xattrs.clear();
  const auto capture_after = [&](const Capture& last) {
    const CaptureRequest request{.last_version = last.revision, .known_directory = &known, .known_id = last.handle.id};
    Capture again;
    EXPECT_TRUE(top_->capture({"a", FileType::kDirectory}, request, again).ok());
    return again;
  };
  const Capture read = capture_after(older);
  EXPECT_EQ(read.attributes.xattrs, older.attributes.xattrs);
  EXPECT_EQ(capture_after(read).attributes.xattrs, known.xattrs);
  top_.reset();
  source_.reset();
}

POSIX_TEST(Reading, KnownVersionIsNotReadUntilItChanges) {
  put("a", "one");
  open();
  const Capture first = settledCapture("a");
  const DirectoryEntry entry{"a", FileType::kRegular, first.handle.id};
  const CaptureRequest request{.read_limit = 10, .known_version = first.version};
  Capture again;
  ASSERT_TRUE(top_->capture(entry, request, again).ok());
  EXPECT_FALSE(again.contents);
  // On tmpfs the status vouches for nothing.
  struct statfs about;
  ASSERT_EQ(::statfs(root_.c_str(), &about), 0);
  const auto confirmed = [&] {
    KnownFile file{"a", first.handle.id, first.version};
    top_->confirm({&file, 1});
    return file.unchanged.value();
  };
  EXPECT_EQ(top_->runs().statuses > 0, about.f_type != TMPFS_MAGIC);
  EXPECT_EQ(confirmed(), about.f_type != TMPFS_MAGIC);

  const auto mtime = fs::last_write_time(root_ / "a");
  put("a", "two");
  fs::last_write_time(root_ / "a", mtime);
  ASSERT_TRUE(top_->capture(entry, request, again).ok());
  EXPECT_FALSE(confirmed());
  EXPECT_EQ(again.contents->bytes, "two");
  Contents contents;
  uint64_t next = 0;
  EXPECT_EQ(source_->read(first.handle, first.version, {0, 3}, contents, next).code, Outcome::kBusy);
}

POSIX_TEST(Reading, HolesAreLeftOut) {
  const Descriptor file(::open((root_ / "sparse").c_str(), O_CREAT | O_WRONLY, 0600));
  const Bytes block(64 * kKiB, 'x');
  ASSERT_EQ(::pwrite(file.get(), block.data(), block.size(), 8 * kMiB), block.size());
  ASSERT_EQ(::ftruncate(file.get(), 16 * kMiB), 0);
  ASSERT_EQ(::fsync(file.get()), 0);
  open();
  Capture found;
  ASSERT_EQ(capture("sparse", found), Outcome::kOk);
  EXPECT_TRUE((*found.contents == Contents{{{8 * kMiB, block.size()}}, block}));
  Contents part;
  uint64_t next = 0;
  ASSERT_TRUE(source_->read(found.handle, found.version, {0, kMiB}, part, next).ok());
  EXPECT_EQ(part, Contents{});
  EXPECT_TRUE(next >= kMiB && next <= 8 * kMiB) << next;
}

}  // namespace
}  // namespace sheaf
