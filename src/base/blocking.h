#pragma once

#include <future>
#include <optional>
#include <thread>

#include "base/time.h"

namespace sheaf {

// For how long the oldest call of this thread's fibers to offload() has been out. One to a mount whose server is gone
// never returns, and cannot be cancelled.
Duration longestBlockingCall();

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
