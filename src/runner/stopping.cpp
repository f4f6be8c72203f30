#include "runner/stopping.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/blocking.h"
#include "runner/options.h"

namespace sheaf {
namespace {

constexpr std::array kSignals{SIGINT, SIGTERM};
const Descriptor kEvent{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
int signal_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);

constexpr int kMostStillSeconds = 15;
std::atomic<Instant> latest_end = Instant::max();
// A thread counts it up, and a fiber sets it back.
std::atomic<int> still_seconds;
std::atomic<void (*)()> before_end = +[] {};

// It counts its own ticks, so a pause of the whole process is no hang.
void watchForHang() {
  do {
    std::this_thread::sleep_for(1s);
    // Nor is a wait for whoever reads its output.
    std::array<pollfd, 2> outputs{{{STDOUT_FILENO, POLLOUT}, {STDERR_FILENO, POLLOUT}}};
    if (::poll(outputs.data(), outputs.size(), 0) < std::ssize(outputs)) still_seconds = 0;
  } while (++still_seconds <= kMostStillSeconds || std::chrono::steady_clock::now() < latest_end.load());
  constexpr std::string_view kMessage =
      "sheaf: a mounted filesystem does not answer, and the time of --stop-at has passed\n";
  std::ignore = ::write(STDERR_FILENO, kMessage.data(), kMessage.size());
  before_end.load()();
  ::_exit(static_cast<int>(Exit::kIncomplete));
}

}  // namespace

HangGuard::HangGuard() {
  beating_.spawn([] {
    for (;; sleepFor(1s)) still_seconds = static_cast<int>(longestBlockingCall() / 1s);
  });
}

void HangGuard::stopAt(const std::string& stop_at) {
  if (stop_at.empty()) return latest_end.store(Instant::max());
  latest_end = std::chrono::steady_clock::now() + timeUntil(stop_at) + kOvertime;
  static std::once_flag started;
  std::call_once(started, [] { std::thread(watchForHang).detach(); });
}

void HangGuard::beforeEnd(void (*last_words)()) { before_end = last_words; }

Interruption::Interruption() : on_closed_pipe_(std::signal(SIGPIPE, SIG_IGN)) {
  struct sigaction action{};
  action.sa_handler = [](int) { eventfd_write(kEvent.get(), 1); };
  action.sa_flags = signal_flags;
  for (const int signal : kSignals) sigaction(signal, &action, nullptr);
}

Interruption::~Interruption() {
  for (const int signal : kSignals) std::signal(signal, SIG_DFL);
  std::signal(SIGPIPE, on_closed_pipe_);
}

void Interruption::wait() { waitReadable(kEvent.get()); }

void Interruption::takeRepeatsAsOne() { signal_flags = SA_RESTART; }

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
