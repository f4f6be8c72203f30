#include <dirent.h>
#include <dlfcn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/driver.h"
#include "ledger/ledger.h"
#include "store/fixtures.h"

namespace {

// Runs once, just before the thread's next link(2), as if its process had been paused there.
thread_local std::function<void()> while_paused;

}  // namespace

extern "C" int linkat(int from_folder, const char* from, int folder, const char* to, int flags) noexcept {
  if (while_paused) std::exchange(while_paused, nullptr)();
  return static_cast<int>(syscall(SYS_linkat, from_folder, from, folder, to, flags));
}

// So many of the next calls meet a stale handle.
thread_local int stale_listings = 0;

extern "C" dirent* readdir(DIR* folder) {
  if (stale_listings == 0) return reinterpret_cast<dirent* (*)(DIR*)>(dlsym(RTLD_NEXT, "readdir"))(folder);
  --stale_listings;
  errno = ESTALE;
  return nullptr;
}

namespace sheaf {
namespace {

class DirectoryLedger : public testing::Test {
 protected:
  // The virtual driver runs blocking calls on this thread.
  static void run(const std::function<void()>& body) { runFibers(*makeVirtualDriver(1), body); }

  void advance(int versions) {
    for (int i = 0; i < versions; ++i) ledger_->swap("a/b", ledger_->get("a/b").version, randomName()).value();
  }

  ScratchPath scratch_;
  std::unique_ptr<Ledger> ledger_ = openLedger(scratch_.path, "");
};

TEST_F(DirectoryLedger, APausedWriterCannotBringBackAVersion) {
  run([&] {
    for (int overtaken_by = 1; overtaken_by < 5; ++overtaken_by) {
      advance(1);
      while_paused = [&] { advance(overtaken_by); };
      EXPECT_FALSE(ledger_->swap("a/b", ledger_->get("a/b").version, "stale"));
      EXPECT_FALSE(while_paused);
    }
  });
}

TEST_F(DirectoryLedger, APausedWriterCannotReachAKeyThatWasMadeAgain) {
  run([&] {
    advance(2);
    while_paused = [&] {
      ledger_->remove("a/b");
      advance(1);
    };
    EXPECT_FALSE(ledger_->swap("a/b", ledger_->get("a/b").version, "stale"));
    ledger_->remove("a/b");
    while_paused = [&] { advance(3); };
    EXPECT_FALSE(ledger_->swap("a/b", Ledger::kAbsent, "stale"));
    EXPECT_NE(ledger_->get("a/b").bytes, "stale");
  });
}

TEST_F(DirectoryLedger, AStaleHandleIsNoAbsence) {
  run([&] {
    advance(1);
    stale_listings = 2;
    EXPECT_EQ(ledger_->list("a/").size(), 1);
    EXPECT_EQ(stale_listings, 0);
    stale_listings = 100;
    EXPECT_EQ(faultOf([&] { ledger_->list("a/"); }), Fault::kUnavailable);
    EXPECT_EQ(faultOf([&] { ledger_->get("a/b"); }), Fault::kUnavailable);
    stale_listings = 0;
  });
}

TEST_F(DirectoryLedger, AKeyThatLostItsFileIsPresentAndCanBeReplaced) {
  run([&] {
    advance(2);
    ASSERT_TRUE(std::filesystem::remove(fmt::format("{}/a/b@/{}", scratch_.path, ledger_->get("a/b").version)));
    const Ledger::Value lost = ledger_->list("a/").at("a/b");
    EXPECT_EQ(lost.bytes, "");
    EXPECT_TRUE(ledger_->swap("a/b", lost.version, "mended"));
    EXPECT_FALSE(ledger_->swap("a/b", lost.version, "late"));
    EXPECT_EQ(ledger_->get("a/b").bytes, "mended");
  });
}

TEST_F(DirectoryLedger, DoesNotGrow) {
  run([&] {
    advance(1);
    const size_t names = scratch_.names();
    advance(50);
    EXPECT_EQ(scratch_.names(), names);
    ledger_->remove("a/b");
    EXPECT_EQ(scratch_.names(), 1);
  });
}

TEST(OpenLedger, RefusesLocationsThatMakeNoSense) {
  for (const char* location :
       {"", "etcd://", "etcd:127.0.0.1:1", "etcd://127.0.0.1:1/a", "s3:127.0.0.1/b", "http://127.0.0.1"}) {
    EXPECT_EQ(faultOf([&] { openLedger(location, "scope"); }), Fault::kUsage) << location;
  }
}

TEST(MarkedLedger, AReaderWaitsForOneThatIsLostAndSeesItRebuilt) {
  const ScratchPath scratch;
  runFibers([&] {
    openLedger(scratch.path, "id")->swap("mark", Ledger::kAbsent, "first");
    const std::unique_ptr<Ledger> reader = openLedger(scratch.path, "id", "mark");
    EXPECT_EQ(reader->get("mark").bytes, "first");
    std::filesystem::remove_all(scratch.path);
    EXPECT_EQ(faultOf([&] { reader->get("mark"); }), Fault::kUnavailable);
    // Birth times are coarse.
    sleepFor(20ms);
    openLedger(scratch.path, "id")->swap("mark", Ledger::kAbsent, "second");
    EXPECT_EQ(reader->get("mark").bytes, "second");
  });
}

}  // namespace
}  // namespace sheaf
