#include "base/blocking.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <mutex>

#include "base/driver.h"
#include "base/fiber.h"

namespace sheaf {
namespace {

// A quicker answer has kept nobody waiting.
constexpr Duration kSlowAnswer = 20ms;
// A slower one has outlasted an outage, or follows a request that has timed out. It says nothing of the server's pace.
constexpr Duration kSlowestAnswer = 15s;
constexpr Duration kSlowestBesideHangs = 1s;
constexpr Duration kLongCall = 5s;

// The calls of one thread's fibers.
struct Calls {
  std::mutex mutex;  // only that thread changes `out`, and so reads it without this
  std::list<BlockingCall*> out;
  Duration slowest_answer{};
  std::atomic<size_t> left_behind = 0;
};

thread_local Calls own_calls;
thread_local BlockingCall* performed = nullptr;

}  // namespace

struct BlockingCall {
  bool is_watched = false;
  Calls& others = own_calls;
  const Instant began = now();
  std::atomic<Instant> asked = began;  // when it made its present request
  std::atomic<Instant> silent_since = began;
  std::atomic<pid_t> performer = 0;  // 0 before it has begun, and after its end
  std::atomic<bool> is_left = false;
  std::atomic<Instant> expected_by = began;

  Instant silenceBegins() const { return std::max(silent_since.load(), expected_by.load()); }
};

namespace {

pid_t ownThread() { return static_cast<pid_t>(::syscall(SYS_gettid)); }

bool isRunnable(pid_t thread) {
  std::string status;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread)), status);
  return status.find(") R ") != std::string::npos;
}

// On a crowded machine a sound call can take as long as one that hangs (journal/silent-servers.md).
bool onlyLacksACore(const BlockingCall& call) {
  constexpr Duration kLongestWait = 5s;
  if (now() - call.silent_since.load() > kLongestWait) return false;
  const pid_t thread = call.performer;
  // A simulation performs its calls in place.
  return thread == 0 || (thread != ownThread() && isRunnable(thread));
}

}  // namespace

void noteAnswer() {
  if (performed == nullptr) return;
  const Instant time = now();
  const Instant asked = performed->asked.exchange(time);
  performed->silent_since = time;
  if (time - asked < kSlowAnswer || performed->is_left) return;
  Calls& calls = performed->others;
  const std::lock_guard lock(calls.mutex);
  if (performed->is_watched && time - asked < (calls.left_behind > 0 ? kSlowestBesideHangs : kSlowestAnswer))
    calls.slowest_answer = std::max(calls.slowest_answer, time - asked);
  for (BlockingCall* other : calls.out) {
    if (other->asked.load() >= asked) other->silent_since = time;
  }
}

void expectAnswerWithin(Duration time) {
  if (performed != nullptr) performed->expected_by = now() + time;
}

void BlockingCalls::perform(BlockingCalls* watcher, Driver& driver, const std::function<void()>& body) {
  BlockingCall call{.is_watched = watcher != nullptr, .is_left = watcher != nullptr && watcher->is_left_};
  own_calls.left_behind += call.is_left ? 1 : 0;
  std::unique_lock lock(own_calls.mutex);
  const auto place = own_calls.out.insert(own_calls.out.end(), &call);
  lock.unlock();
  if (watcher != nullptr) watcher->out_.push_back(&call);
  const absl::Cleanup returned = [&] {
    if (watcher != nullptr) watcher->out_.remove(&call);
    lock.lock();
    own_calls.out.erase(place);
    own_calls.left_behind -= call.is_left ? 1 : 0;
  };
  driver.offload([&] {
    if (call.is_watched) call.performer = ownThread();
    call.silent_since = call.asked = now();
    performed = &call;
    const absl::Cleanup ended = [&] {
      performed = nullptr;
      call.performer = 0;
    };
    body();
  });
}

Duration BlockingCalls::present() const {
  Duration longest{};
  for (const BlockingCall* call : out_) {
    if (!onlyLacksACore(*call)) longest = std::max(longest, now() - call->silenceBegins());
  }
  return longest;
}

BlockingCalls::Hold::~Hold() {
  if (!calls_ || std::erase(calls_->holds_, this) > 0) release_(false);
}

void BlockingCalls::leaveBehind() {
  is_left_ = true;
  for (const Hold* hold : std::exchange(holds_, {})) hold->release_(true);
  for (BlockingCall* call : out_) own_calls.left_behind += call->is_left.exchange(true) ? 0 : 1;
}

size_t callsLeftBehind() { return own_calls.left_behind; }

Duration takeSlowestAnswer() {
  const std::lock_guard lock(own_calls.mutex);
  return std::exchange(own_calls.slowest_answer, {});
}

Duration longestBlockingCall() {
  Duration longest{};
  for (const BlockingCall* call : own_calls.out) {
    if (!call->is_left) longest = std::max(longest, now() - call->silenceBegins());
  }
  return longest;
}

bool isLongCallAnswered() {
  const Instant lately = now() - kLongCall;
  return std::ranges::any_of(own_calls.out, [&](const BlockingCall* call) {
    return !call->is_left && call->began < lately && call->silenceBegins() > lately;
  });
}

}  // namespace sheaf
