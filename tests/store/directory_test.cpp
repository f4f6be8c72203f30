#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <set>

#include "base/driver.h"
#include "store/fixtures.h"
#include "store/paths.h"
#include "store/store.h"

namespace {

// The inodes that this thread has synced.
thread_local std::set<ino_t> synced;
// Unless they are 0: the error of its syncs, and a file that it cannot read.
thread_local int sync_error = 0;
thread_local ino_t bad_inode = 0;
// Then only the page cache answers for the other files.
thread_local bool disk_is_dead = false;

}  // namespace

extern "C" int fsync(int file) {
  errno = sync_error;
  if (sync_error != 0) return -1;
  struct stat status{};
  if (fstat(file, &status) == 0) synced.insert(status.st_ino);
  return static_cast<int>(syscall(SYS_fsync, file));
}

extern "C" ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  struct stat status{};
  if (bad_inode != 0 && fstat(file, &status) == 0 &&
      (status.st_ino == bad_inode || (disk_is_dead && (fcntl(file, F_GETFL) & O_DIRECT) != 0))) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, file, bytes, size, offset);
}

namespace sheaf {
namespace {

namespace fs = std::filesystem;

bool wasSynced(const std::string& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 && synced.contains(status.st_ino);
}

// Returns how many names there are.
size_t ageDrafts(const ScratchPath& scratch) {
  size_t count = 0;
  for (const fs::path& draft : fs::directory_iterator(scratch.path + "/~drafts")) {
    fs::last_write_time(draft, fs::file_time_type::clock::now() - 1h);
    ++count;
  }
  return count;
}

TEST(DirectoryStore, ABadSectorIsDamageOfItsObjectButADeadDiskIsNot) {
  const ScratchPath scratch;
  runFibers(*makeVirtualDriver(1), [&] {
    openStore(scratch.path)->put("config", "the-id");
    const std::unique_ptr<Store> store = openStore(scratch.path, "the-id");
    store->put("a", "x");
    struct stat status{};
    ASSERT_EQ(stat((scratch.path + "/a").c_str(), &status), 0);
    bad_inode = status.st_ino;
    EXPECT_EQ(faultOf([&] { store->get("a"); }), Fault::kDamaged);
    disk_is_dead = true;
    if (Descriptor(open((scratch.path + "/config").c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC)))
      EXPECT_EQ(faultOf([&] { store->get("a"); }), Fault::kUnavailable);
    disk_is_dead = false;
    bad_inode = 0;
  });
}

TEST(DirectoryStore, AWriteToAMountThatReconnectsCanBeRepeated) {
  const ScratchPath scratch;
  runFibers(*makeVirtualDriver(1), [&] {
    const std::unique_ptr<Store> store = openStore(scratch.path);
    for (const int code : {EIO, ENOTCONN}) {
      sync_error = code;
      EXPECT_EQ(faultOf([&] { store->put("a", "x"); }), Fault::kUnavailable);
    }
    sync_error = 0;
    store->put("a", "x");
    EXPECT_EQ(store->get("a"), "x");
  });
}

TEST(DirectoryStore, ListsLinkedFilesWhereNothingCanBeSynced) {
  const ScratchPath scratch;
  runFibers(*makeVirtualDriver(1), [&] {
    const std::unique_ptr<Store> store = openStore(scratch.path);
    store->put("a/b", "x");
    fs::create_hard_link(scratch.path + "/a/b", scratch.path + "/other");
    sync_error = EINVAL;
    size_t listed = 0;
    EXPECT_EQ(faultOf([&] { store->list("a/", [&](const Store::Entry&) { ++listed; }); }), std::nullopt);
    sync_error = 0;
    EXPECT_EQ(listed, 1);
  });
}

TEST(DirectoryStore, AMirrorThatShowsTheSameIdIsRefused) {
  const ScratchPath scratch;
  runFibers([&] {
    openStore(scratch.path)->put("config", "the-id");
    const std::string birth = openStore(scratch.path)->birth();
    if (birth.empty()) GTEST_SKIP() << "this filesystem does not tell when a directory was made";
    EXPECT_EQ(openStore(scratch.path, "the-id", birth)->get("config"), "the-id");
    EXPECT_EQ(faultOf([&] { openStore(scratch.path, "the-id", "1.0")->put("a", "x"); }), Fault::kFailed);
  });
}

TEST(DirectoryStore, ARootThatDoesNotShowTheRepositoryIsUnreachable) {
  const ScratchPath scratch;
  const std::string root = scratch.path + "/repo";
  runFibers([&] {
    openStore(root)->put("config", "the-id");
    const std::unique_ptr<Store> store = openStore(root, "the-id");
    store->put("a/b", "x");
    const auto expectUnreachable = [&] {
      const size_t names = scratch.names();
      EXPECT_EQ(faultOf([&] { store->get("a/b"); }), Fault::kUnavailable);
      EXPECT_EQ(faultOf([&] { store->list("a/", [](const Store::Entry&) {}); }), Fault::kUnavailable);
      EXPECT_EQ(faultOf([&] { store->put("a/c", "x"); }), Fault::kUnavailable);
      EXPECT_EQ(faultOf([&] { store->begin("a/d")->append("x"); }), Fault::kUnavailable);
      EXPECT_EQ(faultOf([&] { store->remove({"a/b"}); }), Fault::kUnavailable);
      EXPECT_EQ(scratch.names(), names);
    };
    fs::rename(root, scratch.path + "/away");
    expectUnreachable();
    fs::create_directory(root);
    expectUnreachable();
    openStore(root)->put("config", "another");
    expectUnreachable();
    fs::remove_all(root);
    fs::rename(scratch.path + "/away", root);
    EXPECT_EQ(store->get("a/b"), "x");
  });
}

// The virtual driver runs blocking calls on this thread.
TEST(DirectoryStore, SyncsAnObjectAndEveryFolderThatLeadsToIt) {
  const ScratchPath scratch;
  synced.clear();
  runFibers(*makeVirtualDriver(1), [&] { openStore(scratch.path)->put("a/b/c", "x"); });
  for (const char* path : {"/..", "", "/a", "/a/b", "/a/b/c"}) EXPECT_TRUE(wasSynced(scratch.path + path)) << path;
}

TEST(DirectoryStore, ListingSyncsWhatAKilledWriterLeft) {
  const ScratchPath scratch;
  runFibers(*makeVirtualDriver(1), [&] {
    const auto store = openStore(scratch.path);
    for (const char* key : {"whole/x", "killed/x"}) store->put(key, "x");
    fs::create_hard_link(scratch.path + "/killed/x", scratch.path + "/~drafts/left");
    synced.clear();
    store->list("", [&](const Store::Entry&) { EXPECT_TRUE(wasSynced(scratch.path + "/killed")); });
    EXPECT_EQ(synced.size(), 1);
  });
}

TEST(DirectoryStore, TouchesNothingUntilItIsWrittenTo) {
  const ScratchPath scratch;
  runFibers([&] {
    const auto store = openStore(scratch.path);
    store->list("", [](const Store::Entry&) {});
    store->remove({"a/b"});
    EXPECT_EQ(faultOf([&] { store->get("a"); }), Fault::kNotFound);
  });
  EXPECT_FALSE(fs::exists(scratch.path));
}

TEST(DirectoryStore, LeavesNothingOfAFailedWrite) {
  const ScratchPath scratch;
  runFibers([&] {
    const auto store = openStore(scratch.path);
    store->put("first", "x");
    const size_t names = scratch.names();
    rlimit before{};
    getrlimit(RLIMIT_FSIZE, &before);
    const rlimit small{kMiB, before.rlim_max};
    signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_FSIZE, &small);
    const auto buffered = faultOf([&] { store->put("a", Bytes(2 * kMiB, 'x')); });
    const auto direct = faultOf([&] { store->put("b", Bytes(16 * kMiB, 'x')); });
    setrlimit(RLIMIT_FSIZE, &before);
    EXPECT_TRUE(buffered && direct);
    EXPECT_EQ(scratch.names(), names);
  });
}

TEST(DirectoryStore, SweepsOldDraftsAndEmptyFolders) {
  const ScratchPath scratch;
  runFibers([&] {
    openStore(scratch.path)->put("a/b/c", "x");
    const fs::path old = scratch.path + "/~drafts/old";
    const fs::path fresh = scratch.path + "/~drafts/fresh";
    std::ofstream(old) << "x";
    ageDrafts(scratch);
    std::ofstream(fresh) << "x";
    const auto store = openStore(scratch.path);
    store->list("", [](const Store::Entry& entry) { EXPECT_EQ(entry.key, "a/b/c"); });
    store->remove({"a/b/c"});
    EXPECT_TRUE(fs::exists(fresh));
    EXPECT_EQ(scratch.names(), 2);
  });
}

// A hundred jobs that shared one folder spent nearly all their time waiting for its lock.
TEST(DirectoryStore, EachWriterHasAFolderOfDraftsAndOutlivesItsSweeping) {
  const ScratchPath scratch;
  runFibers([&] {
    const auto first = openStore(scratch.path);
    for (const char* key : {"a", "b"}) first->put(key, "x");
    openStore(scratch.path)->put("c", "x");
    EXPECT_EQ(ageDrafts(scratch), 2);
    openStore(scratch.path)->remove({"c"});
    EXPECT_TRUE(fs::is_empty(scratch.path + "/~drafts"));
    first->put("d", "y");
    EXPECT_EQ(first->get("d"), "y");
  });
}

TEST(Paths, AbsenceIsBelievedOnlyOfAFolderThatWasJustOpened) {
  const ScratchPath scratch;
  fs::create_directories(scratch.path + "/hidden");
  int calls = 0;
  // As on NFS, a lookup is answered from the cache until the folder is really opened.
  const auto open = [&](int folder, const char* name) {
    ++calls;
    errno = ENOENT;
    return (fcntl(folder, F_GETFL) & O_PATH) != 0 ? -1 : faccessat(folder, name, F_OK, 0);
  };
  EXPECT_EQ(callInFolder(scratch.path + "/hidden", open), 0);
  EXPECT_EQ(calls, 2);
  EXPECT_EQ(callInFolder(scratch.path + "/missing", open), ENOENT);
}

TEST(DirectoryStore, RootFollowsOnlyItsOwnLinks) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  const ScratchPath scratch;
  runFibers([&] {
    openStore(scratch.path + "/elsewhere")->put("x", "precious");
    const auto store = openStore(scratch.path + "/store");
    store->put("first", "x");
    const std::string link = scratch.path + "/store/packs";
    fs::create_symlink("../elsewhere", link);
    EXPECT_EQ(store->get("packs/x"), "precious");
    ASSERT_EQ(lchown(link.c_str(), 4321, 4321), 0);
    EXPECT_EQ(faultOf([&] { store->get("packs/x"); }), Fault::kFailed);
    EXPECT_EQ(faultOf([&] { store->list("", [](const Store::Entry&) {}); }), Fault::kFailed);
    EXPECT_EQ(faultOf([&] { store->put("packs/y", "y"); }), Fault::kFailed);
    EXPECT_EQ(faultOf([&] { store->remove({"packs/x"}); }), Fault::kFailed);
    EXPECT_EQ(faultOf([&] { openStore(link)->remove({"x"}); }), Fault::kFailed);
    EXPECT_TRUE(fs::exists(scratch.path + "/elsewhere/x") && !fs::exists(scratch.path + "/elsewhere/y"));
  });
}

TEST(OpenStore, RefusesLocationsThatMakeNoSense) {
  setenv("AWS_ACCESS_KEY_ID", "id", 0);
  setenv("AWS_SECRET_ACCESS_KEY", "secret", 0);
  for (const char* location :
       {"", "s3:", "s3://bucket/a", "s3:http://127.0.0.1", "s3:http://127.0.0.1/", "s3:/bucket",
        "s3:http://u:p@127.0.0.1/b", "s3:127.0.0.1,/b", "s3:127.0.0.1/b/../c", "ftp://127.0.0.1/b"}) {
    EXPECT_EQ(faultOf([&] { openStore(location); }), Fault::kUsage) << location;
  }
}

}  // namespace
}  // namespace sheaf
