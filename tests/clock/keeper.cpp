// clock_keeper FILE: moves a test's clock as an idle machine's would go, whatever else this one has to do.
//
// It watches its parent and all of that one's descendants. While one of their threads runs, or waits for a core or a
// disk, the clock goes on by the most CPU time that a process has used. While all sleep, it goes to the next timeout.
//
// Each line of input has two numbers: nanoseconds to skip now, and how many times quicker than the true clock to go
// while all sleep. The answer is the time that is then shown. It ends with its input.

#include <poll.h>
#include <sys/resource.h>

#include <filesystem>
#include <iostream>
#include <map>
#include <optional>
#include <sstream>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "clock/dial.h"

namespace event_clock {
namespace {

// In true time, between two looks at the threads. The pause grows for as long as they are busy.
constexpr int64_t kShortestPause = kMillisecond / 4;
constexpr int64_t kLongestPauseWhileBusy = 4 * kMillisecond;
constexpr int64_t kLongestPause = 10 * kMillisecond;
// Timeouts that are closer than this end together.
constexpr int64_t kLeastStep = kMillisecond / 4;
// A thread that cannot be interrupted for so long may be waiting for a lock which a hung call holds. It then keeps the
// clock from hurrying, but no longer from going.
constexpr int64_t kLongestDiskWait = 5 * kSecond;

// Zero for the clock of a process that has gone.
int64_t timeOf(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return nanosecondsOf(time);
}

// A file of /proc. To open it costs more than to read it.
class ProcFile {
 public:
  explicit ProcFile(const std::string& path) : fd_(::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {}
  ProcFile(const ProcFile&) = delete;
  ~ProcFile() { ::close(fd_); }

  // Empty if its thread has gone.
  std::string read() const {
    std::array<char, 4096> text;
    return {text.data(), static_cast<size_t>(std::max<ssize_t>(::pread(fd_, text.data(), text.size(), 0), 0))};
  }

 private:
  int fd_;
};

enum class State : uint8_t { kAsleep, kStuck, kBusy, kGone };

class Thread {
 public:
  explicit Thread(const std::string& folder)
      : folder_(folder), status_(folder + "/stat"), runs_(folder + "/schedstat"), children_(folder + "/children") {}

  std::string children() const { return children_.read(); }

  State state() {
    const std::string status = status_.read();
    if (status.empty()) return State::kGone;
    if (const char letter = status[status.rfind(')') + 2]; letter != 'D') {
      blocked_since_ = 0;
      return letter == 'R' ? State::kBusy : State::kAsleep;
    }
    // Who waits for another program waits for no disk. That one is watched itself.
    if (waitsForProgram()) return State::kAsleep;
    const int64_t now = timeOf(CLOCK_MONOTONIC);
    if (blocked_since_ == 0) blocked_since_ = now;
    return now - blocked_since_ < kLongestDiskWait ? State::kBusy : State::kStuck;
  }

 private:
  // Only root may read a stack. That costs much, so the answer stands until the thread has run again.
  bool waitsForProgram() {
    const std::string runs = runs_.read();
    if (runs == runs_when_waiting_) return true;
    const std::string place = ProcFile(folder_ + "/wchan").read() + ProcFile(folder_ + "/stack").read();
    for (const std::string_view word : {"fuse_", "request_wait_answer", "fanotify_handle_event", "d_alloc_parallel"}) {
      if (place.find(word) == std::string::npos) continue;
      if (!runs.empty()) runs_when_waiting_ = runs;
      return true;
    }
    return false;
  }

  std::string folder_;
  ProcFile status_;
  ProcFile runs_;
  std::optional<std::string> runs_when_waiting_;
  ProcFile children_;
  int64_t blocked_since_ = 0;
};

class Processes {
 public:
  void add(pid_t pid) {
    clockid_t clock{};
    if (pid > 0 && pid != ::getpid() && !all_.contains(pid) && ::clock_getcpuclockid(pid, &clock) == 0) {
      all_[pid].clock = clock;
    }
  }

  // The most that one has used since this was last asked.
  int64_t takeCpuTime() {
    int64_t most = 0;
    for (auto& [pid, process] : all_) {
      const int64_t used = timeOf(process.clock);
      most = std::max(most, used - process.used);
      process.has_run |= used != process.used;
      process.used = used;
    }
    std::erase_if(all_, [](const auto& entry) {
      return entry.second.used == 0 && ::kill(entry.first, 0) != 0 && errno == ESRCH;
    });
    return most;
  }

  State state() {
    if (all_.contains(last_busy_) && stateOf(last_busy_) == State::kBusy) return State::kBusy;
    const size_t known = all_.size();
    State busiest = State::kAsleep;
    for (const auto& entry : all_) {
      last_busy_ = entry.first;
      busiest = std::max(busiest, stateOf(entry.first));
      if (busiest == State::kBusy) return busiest;
    }
    last_busy_ = 0;
    return all_.size() == known ? busiest : State::kBusy;
  }

 private:
  struct Process {
    clockid_t clock{};
    int64_t used = 0;
    bool has_run = true;  // and so may have new threads and children
    std::map<std::string, Thread> threads;
  };

  State stateOf(pid_t pid) {
    Process& process = all_.at(pid);
    State busiest = State::kAsleep;
    for (auto thread = process.threads.begin(); thread != process.threads.end();) {
      const State state = thread->second.state();
      if (state == State::kBusy) return state;
      busiest = state == State::kStuck ? state : busiest;
      thread = state == State::kGone ? process.threads.erase(thread) : std::next(thread);
    }
    return std::exchange(process.has_run, false) && findOffspring(pid, process) ? State::kBusy : busiest;
  }

  // Returns whether there are new threads.
  bool findOffspring(pid_t pid, Process& process) {
    const size_t known = process.threads.size();
    const std::filesystem::path tasks = "/proc/" + std::to_string(pid) + "/task";
    std::error_code gone;
    if (std::filesystem::hard_link_count(tasks, gone) != known + 2) {
      for (std::filesystem::directory_iterator task(tasks, gone), end; task != end; task.increment(gone)) {
        process.threads.try_emplace(task->path(), task->path());
      }
    }
    for (const auto& entry : process.threads) {
      const std::string listed = entry.second.children();
      if (listed.empty()) continue;
      std::istringstream children(listed);
      for (pid_t child = 0; children >> child;) add(child);
    }
    return process.threads.size() != known;
  }

  std::map<pid_t, Process> all_;
  pid_t last_busy_ = 0;
};

class Keeper {
 public:
  explicit Keeper(Dial& dial) : dial_(dial) {
    dial_.boot = timeOf(CLOCK_REALTIME) - timeOf(CLOCK_MONOTONIC);
    processes_.add(::getppid());
    step(0);
  }

  void serve() {
    for (int64_t pause = 0;; pause = tick()) {
      pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
      const timespec timeout = timespecOf(pause);
      if (::ppoll(&input, 1, &timeout, nullptr) <= 0) continue;
      int64_t skipped = 0;
      if (!(std::cin >> skipped >> pace_)) return;
      step(skipped);
      std::cout << now() << '\n' << std::flush;
    }
  }

 private:
  int64_t now() const { return dial_.shownAt(timeOf(CLOCK_REALTIME)); }

  // Returns how long to pause.
  int64_t tick() {
    for (; newcomers_ < dial_.newcomer_count; ++newcomers_) {
      processes_.add(dial_.newcomers[newcomers_ % dial_.newcomers.size()]);
    }
    const int64_t passed = timeOf(CLOCK_MONOTONIC) - ticked_;
    ticked_ += passed;
    const int64_t used = processes_.takeCpuTime();
    const int64_t left = ringAlarms();
    const State state = processes_.state();
    // One thread may have woken another that had been looked at, and gone to sleep.
    const int64_t used_meanwhile = processes_.takeCpuTime();
    if (state == State::kBusy || used_meanwhile > 0) {
      step(std::min(used + used_meanwhile, passed));
      ringAlarms();
      return std::exchange(pause_while_busy_, std::min(2 * pause_while_busy_, kLongestPauseWhileBusy));
    }
    pause_while_busy_ = kShortestPause;
    const int64_t pace = state == State::kAsleep ? pace_ : 1;
    step(std::max(std::min(used, passed), std::min(left, pace * std::min(passed, kLongestPause))));
    return std::clamp(ringAlarms() / pace, kShortestPause, kLongestPause);
  }

  void step(int64_t nanoseconds) {
    const uint64_t count = dial_.step_count;
    if (nanoseconds == 0 && count > 0) return;
    dial_.is_stepping = true;
    const int64_t at = timeOf(CLOCK_REALTIME);
    const Dial::Step last = count > 0 ? dial_.all_steps[count - 1] : Dial::Step{at, at};
    dial_.all_steps.at(count) = {at, last.shown + (at - last.at) / Dial::kCreep + nanoseconds};
    dial_.step_count = count + 1;
    dial_.is_stepping = false;
  }

  // Returns the time until the next. An alarm that came just before its wait began is made up for by the next call.
  int64_t ringAlarms() {
    const int64_t present = now();
    int64_t left = kSecond;
    for (Dial::Sleeper& sleeper : dial_.sleepers) {
      int64_t until = sleeper.until;
      if (until > present) {
        left = std::min(left, until - present);
      } else if (until != 0 && ::tgkill(sleeper.process, sleeper.thread, kAlarm) != 0 && errno == ESRCH &&
                 sleeper.until.compare_exchange_strong(until, 0)) {
        sleeper.thread = 0;  // it was killed in its sleep
      }
    }
    return std::max(left, kLeastStep);
  }

  Dial& dial_;
  Processes processes_;
  uint64_t newcomers_ = 0;
  int64_t pace_ = 1;
  int64_t pause_while_busy_ = kShortestPause;
  int64_t ticked_ = timeOf(CLOCK_MONOTONIC);
};

}  // namespace
}  // namespace event_clock

int main(int count, char** words) {
  if (count != 2 || ::truncate(words[1], sizeof(event_clock::Dial)) != 0) {
    std::cerr << "usage: clock_keeper FILE, which is empty\n";
    return 2;
  }
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
  event_clock::Keeper(event_clock::Dial::map(words[1])).serve();
}
