#pragma once

#include <functional>
#include <future>
#include <list>
#include <optional>
#include <thread>
#include <vector>

#include "base/answers.h"
#include "base/time.h"

namespace sheaf {

// A call to offload() may make many requests of a filesystem. It is *silent* since the last answer to one of them, or
// to any earlier request of another call, behind which its own may queue.

// The longest silence among the calls of this thread's fibers. One to a mount whose server is gone never returns, and
// cannot be cancelled.
Duration longestBlockingCall();
// Whether one of them takes long, and yet is getting answers.
bool isLongCallAnswered();

struct BlockingCall;
class Driver;

// The calls to offload() of one fiber and of those that it spawns, as another sees them.
class BlockingCalls {
 public:
  // From now on, for this fiber.
  static void watch(std::shared_ptr<BlockingCalls> calls);
  // The longest silence of those that are out; zero if none is.
  Duration present() const;
  // Nobody waits for these or later ones any more, so they count neither for longestBlockingCall() nor as busy threads.
  void leaveBehind();

  // Calls `release` at the end of its scope, or sooner if this fiber's calls are left behind. For what others wait for.
  class Hold {
   public:
    explicit Hold(std::function<void(bool is_left)> release);
    Hold(const Hold&) = delete;
    ~Hold();

   private:
    friend class BlockingCalls;

    std::shared_ptr<BlockingCalls> calls_;
    std::function<void(bool)> release_;
  };

 private:
  friend void offload(const std::function<void()>& call);
  // `watcher` may be null.
  static void perform(BlockingCalls* watcher, Driver& driver, const std::function<void()>& body);

  std::list<BlockingCall*> out_;
  std::vector<Hold*> holds_;
  bool is_left_ = false;
};

// The longest that a request of this thread's watched calls has taken, since this was last asked.
Duration takeSlowestAnswer();

// How many threads are held by calls that were left behind.
size_t callsLeftBehind();

// Blocks until `call` returns, or for `patience`. It has a thread of its own, which may be left behind, so it must own
// all that it uses.
template <typename Call>
std::optional<std::invoke_result_t<Call>> answerWithin(Duration patience, Call call) {
  std::packaged_task task(std::move(call));
  auto answer = task.get_future();
  std::thread thread(std::move(task));
  const bool answered = answer.wait_for(patience) == std::future_status::ready;
  answered ? thread.join() : thread.detach();
  if (!answered) return std::nullopt;
  return answer.get();
}

}  // namespace sheaf
