#include "base/blocking.h"

#include <gtest/gtest.h>

#include <atomic>

#include "base/fiber.h"

namespace sheaf {
namespace {

// A call whose every request is answered when the test says so.
class Asker {
 public:
  explicit Asker(Group& group) {
    group.spawn([this] {
      BlockingCalls::watch(calls);
      offload([this] {
        for (int request = 0; !ends_; ++request) {
          ++asked_;
          answered_.wait(request);
          noteAnswer();
        }
      });
    });
    while (asked_ == 0) sleepFor(1ms);
  }

  void answer() {
    ++answered_;
    answered_.notify_all();
    while (!ends_ && asked_ <= answered_) sleepFor(1ms);
  }
  void end() {
    ends_ = true;
    answer();
  }
  void awaitSilence() const {
    while (calls->present() < 50ms) sleepFor(1ms);
  }

  const std::shared_ptr<BlockingCalls> calls = std::make_shared<BlockingCalls>();

 private:
  std::atomic<int> asked_ = 0;
  std::atomic<int> answered_ = 0;
  std::atomic<bool> ends_ = false;
};

TEST(BlockingCalls, ASilenceEndsWithAnAnswerToTheCallOrToAnEarlierRequest) {
  runFibers([] {
    Group group;
    Asker first(group);
    Asker second(group);
    second.awaitSilence();
    const Instant before = now();
    first.answer();
    const Instant after = now();
    const Duration silence = longestBlockingCall();
    EXPECT_LE(silence, now() - before);

    // That one's next request came later, so its answer must not hide a hang.
    first.awaitSilence();
    first.answer();
    const Duration since_first_answer = now() - after;
    EXPECT_GE(longestBlockingCall(), since_first_answer);
    first.end();
    second.end();
    group.wait();
  });
}

// A soft mount fails a call in the end, and its caller tries again.
TEST(BlockingCalls, AllLaterCallsOfAFiberThatIsLeftBehindAreLeftToo) {
  runFibers([] {
    const auto calls = std::make_shared<BlockingCalls>();
    BlockingCalls::watch(calls);
    calls->leaveBehind();
    std::atomic<bool> ends = false;
    Group group;
    group.spawn([&] { offload([&] { ends.wait(false); }); });
    yield();
    EXPECT_EQ(callsLeftBehind(), 1);
    ends = true;
    ends.notify_all();
    group.wait();
    EXPECT_EQ(callsLeftBehind(), 0);
  });
}

}  // namespace
}  // namespace sheaf
