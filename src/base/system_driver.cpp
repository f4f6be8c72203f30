#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/random.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>
#include <unordered_map>

#include "base/blocking.h"
#include "base/descriptor.h"
#include "base/driver.h"
#include "base/error.h"
#include "base/load.h"
#include "base/trace.h"

namespace sheaf {
namespace {

// The most calls that a walker has at a source's server, and some for the store.
constexpr size_t kMaxThreads = 160;
constexpr Duration kPauseAfterNoThread = 1s;
constexpr Duration kTimeSlice = 5ms;
// While fibers are ready, looking for events more often than this only burns system calls.
constexpr Duration kLookInterval = 50us;

constexpr Duration kLoadMemory = 200ms;
constexpr double kLeastSpareTime = 0.25;

// A fading mean of the share of its time that this thread has waited.
thread_local double idle_share = 1;

void noteIdleTime(Duration idle, Duration all) {
  idle_share = (idle_share * toSeconds(kLoadMemory) + toSeconds(idle)) / toSeconds(kLoadMemory + all);
}

// Runs blocking calls, on as many threads as there are calls, or as the machine gives. With none, the caller
// runs them.
class ThreadPool {
 public:
  ThreadPool() : finished_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
    if (!finished_event_) failSystem("cannot make an event descriptor");
  }

  ~ThreadPool() {
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    queued_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  int finishedEvent() const { return finished_event_.get(); }

  void run(const std::function<void()>& body) {
    if (calls_ >= threads_.size() && threads_.size() < kMaxThreads + callsLeftBehind()) addThread();
    ++calls_;
    Call call{body};
    if (std::unique_lock lock(mutex_); threads_.empty()) {
      perform(call, lock);
    } else {
      queue_.push_back(&call);
    }
    queued_.notify_one();
    call.done.waitUncancellable();
    if (call.failure) std::rethrow_exception(call.failure);
  }

  void collect() {
    eventfd_t ignored = 0;
    eventfd_read(finished_event_.get(), &ignored);
    const std::lock_guard lock(mutex_);
    for (Call* call : finished_) call->done.notifyOne();
    calls_ -= finished_.size();
    finished_.clear();
  }

 private:
  struct Call {
    const std::function<void()>& body;
    std::exception_ptr failure;
    Signal done;
  };

  void addThread() {
    if (now() < no_thread_until_) return;
    try {
      threads_.emplace_back([this] { serve(); });
    } catch (const std::system_error&) {
      no_thread_until_ = now() + kPauseAfterNoThread;
    }
  }

  void serve() {
    std::unique_lock lock(mutex_);
    while (true) {
      queued_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
      if (stopping_) return;
      Call* call = queue_.front();
      queue_.pop_front();
      perform(*call, lock);
    }
  }

  void perform(Call& call, std::unique_lock<std::mutex>& lock) {
    lock.unlock();
    try {
      call.body();
    } catch (...) {
      call.failure = std::current_exception();
    }
    lock.lock();
    finished_.push_back(&call);
    if (finished_.size() == 1) eventfd_write(finished_event_.get(), 1);
  }

  Descriptor finished_event_;
  size_t calls_ = 0;
  std::vector<std::thread> threads_;
  Instant no_thread_until_;
  std::mutex mutex_;  // guards all that follows
  std::condition_variable queued_;
  std::deque<Call*> queue_;
  std::vector<Call*> finished_;
  bool stopping_ = false;
};

class SystemDriver : public Driver {
 public:
  SystemDriver() : epoll_(epoll_create1(EPOLL_CLOEXEC)) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = pool_.finishedEvent()}};
    if (!epoll_ || epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, pool_.finishedEvent(), &event) != 0) failSystem("epoll");
  }

  void offload(const std::function<void()>& call) override { pool_.run(call); }

  bool waitDescriptor(int fd, bool writing, std::optional<Duration> timeout) override {
    Watch& watch = watches_[fd];
    const uint32_t event = writing ? EPOLLOUT : EPOLLIN;
    watch.wanted |= event;
    if (!arm(fd, watch)) return true;
    Signal& signal = writing ? watch.writable : watch.readable;
    if (timeout) return signal.waitFor(*timeout);
    signal.wait();
    return true;
  }

  bool overdue() override { return now() - polled_ > kTimeSlice; }

  void poll(std::optional<Instant> deadline) override {
    const Instant time = now();
    const Duration wait = deadline && *deadline > time ? *deadline - time : Duration::zero();
    if (deadline == Instant::min() && time - polled_ < kLookInterval) return;
    const timespec timeout{.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count()};
    Events events;
    const int count = awaitEvents(events, deadline ? &timeout : nullptr);
    // No fiber is running, so there is nobody to throw to.
    SHEAF_ASSERT(count >= 0 || errno == EINTR);
    const Instant woke = now();
    const Duration slept = wait > 0s || !deadline ? woke - time : 0s;
    noteIdleTime(slept, woke - polled_);
    traceSleep(slept);
    polled_ = woke;
    for (int i = 0; i < count; ++i) dispatch(events[i].data.fd, events[i].events);
  }

 private:
  struct Watch {
    uint32_t wanted = 0;
    Signal readable;
    Signal writable;
  };

  using Events = std::array<epoll_event, 256>;

  int awaitEvents(Events& events, const timespec* timeout) {
    if (has_pwait2_) {
      const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(), timeout, nullptr);
      if (count >= 0 || errno == EINTR) return count;
      has_pwait2_ = false;
    }
    // Before Linux 5.11, or behind an old filter of system calls. epoll_wait() alone would count in milliseconds.
    pollfd any{.fd = epoll_.get(), .events = POLLIN};
    const int ready = ppoll(&any, 1, timeout, nullptr);
    return ready <= 0 ? ready : epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  }

  // Armed anew for each wait, so nobody has to tell the driver that a descriptor was closed.
  // False for a regular file, which is always ready.
  bool arm(int fd, const Watch& watch) {
    epoll_event event{.events = watch.wanted | EPOLLONESHOT, .data = {.fd = fd}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &event) == 0) return true;
    if (errno == ENOENT && epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) == 0) return true;
    if (errno != EPERM) failSystem("epoll");
    return false;
  }

  void dispatch(int fd, uint32_t events) {
    if (fd == pool_.finishedEvent()) return pool_.collect();
    if ((events & (EPOLLERR | EPOLLHUP)) != 0) events = EPOLLIN | EPOLLOUT;
    Watch& watch = watches_[fd];
    if ((events & EPOLLIN) != 0) watch.readable.notifyAll();
    if ((events & EPOLLOUT) != 0) watch.writable.notifyAll();
    watch.wanted &= ~events;
    if (watch.wanted != 0) arm(fd, watch);
  }

  ThreadPool pool_;
  Descriptor epoll_;
  bool has_pwait2_ = true;
  std::unordered_map<int, Watch> watches_;
  Instant polled_ = std::chrono::steady_clock::now();
};

}  // namespace

bool isCpuBound() { return idle_share < kLeastSpareTime; }

Instant Environment::now() { return std::chrono::steady_clock::now(); }

Time Environment::wallClock() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

void Environment::fillRandom(char* out, size_t size) {
  for (size_t filled = 0; filled < size;) {
    const ssize_t count = getrandom(out + filled, size - filled, 0);
    if (count < 0 && errno != EINTR) failSystem("cannot get random bytes from the kernel");
    if (count > 0) filled += count;
  }
}

Environment& systemEnvironment() {
  static Environment environment;
  return environment;
}

std::unique_ptr<Driver> makeSystemDriver() { return std::make_unique<SystemDriver>(); }

}  // namespace sheaf
