#include <fcntl.h>
#include <unistd.h>

#include "base/driver.h"
#include "ledger/ledger.h"
#include "store/fixtures.h"

namespace {

// Runs once, just before the thread's next link(2), as if its process had been paused there.
thread_local std::function<void()> while_paused;

}  // namespace

extern "C" int link(const char* from, const char* to) noexcept {
  if (while_paused) std::exchange(while_paused, nullptr)();
  return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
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

}  // namespace
}  // namespace sheaf
