#include "runner/stopping.h"

#include <sys/eventfd.h>

#include <csignal>

#include "runner/options.h"

namespace sheaf {
namespace {

constexpr std::array kSignals{SIGINT, SIGTERM};
const Descriptor kEvent{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};

}  // namespace

Interruption::Interruption() : on_closed_pipe_(std::signal(SIGPIPE, SIG_IGN)) {
  struct sigaction action{};
  action.sa_handler = [](int) { eventfd_write(kEvent.get(), 1); };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  for (const int signal : kSignals) sigaction(signal, &action, nullptr);
}

Interruption::~Interruption() {
  for (const int signal : kSignals) std::signal(signal, SIG_DFL);
  std::signal(SIGPIPE, on_closed_pipe_);
}

void Interruption::wait() { waitReadable(kEvent.get()); }

std::optional<std::string> unlessStopped(Caller& caller, const std::string& stop_at, Duration overtime,
                                         const std::function<void()>& body) {
  std::optional<std::string> reason;
  const Interruption interruption;
  race({body,
        [&] {
          Interruption::wait();
          reason = kInterrupted;
        },
        [&] {
          if (stop_at.empty()) Signal().wait();
          sleepFor(timeUntil(stop_at) + overtime);
          reason = kOutOfTime;
        }});
  caller.stop_requested |= reason.has_value();
  return reason;
}

}  // namespace sheaf
