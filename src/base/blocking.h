#pragma once

#include <functional>
#include <future>
#include <list>
#include <optional>
#include <thread>
#include <vector>

#include "base/time.h"

namespace sheaf {

// For how long the oldest call of this thread's fibers to offload() has been out. One to a mount whose server is gone
// never returns, and cannot be cancelled.
Duration longestBlockingCall();

// The calls to offload() of one fiber and of those that it spawns, as another sees them.
class BlockingCalls {
 public:
  // From now on, for this fiber.
  static void watch(std::shared_ptr<BlockingCalls> calls);
  // For how long the oldest that is out has been; zero if none is.
  Duration present() const;
  // Of those that have returned.
  Duration longest() const { return longest_; }
  // Nobody waits for the present ones any more, so they count neither for longestBlockingCall() nor as busy threads.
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

  struct Out {
    std::list<Instant>::iterator since;
    bool is_left = false;
  };
  std::list<Out> out_;
  std::vector<Hold*> holds_;
  Duration longest_{};
};

// How many threads such calls hold.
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
