#include "source/posix/pulse.h"

#include <sys/statfs.h>

#include <thread>

namespace sheaf::posix {
namespace {

constexpr Duration kPatience = 30s;
constexpr Duration kBetweenQuestions = 1s;

}  // namespace

void Pulse::require(const Node& node) {
  std::unique_lock lock(mutex_);
  const auto present = std::chrono::steady_clock::now();
  const bool is_open = answer_.valid() && answer_.wait_for(0s) != std::future_status::ready;
  if (!is_open && (!answer_.valid() || present - asked_ > kBetweenQuestions)) {
    // An error is an answer too.
    std::packaged_task<void(Node)> ask([](Node own) {
      struct statfs about;
      ::fstatfs(own.fd(), &about);
    });
    Node own = checked(Node(::fcntl(node.fd(), F_DUPFD_CLOEXEC, 0), O_PATH));
    asked_ = present;
    answer_ = ask.get_future();
    std::thread(std::move(ask), std::move(own)).detach();
  }
  const std::shared_future<void> answer = answer_;
  const auto deadline = asked_ + kPatience;
  lock.unlock();
  if (answer.wait_until(deadline) != std::future_status::ready) refuseErrno(ETIMEDOUT);
}

}  // namespace sheaf::posix
