#include "engine/task_runner.h"

#include <algorithm>

#include "base/trace.h"
#include "engine/costs.h"
#include "engine/optional_work.h"
#include "engine/timing.h"

namespace sheaf {
namespace {

// Rows are sorted and reported at the first size, and no task starts at the second.
constexpr size_t kReportRowBytes = 20 * kMiB;
constexpr size_t kMaxRowBytes = 24 * kMiB;
// No task starts while this much waits for the daemon: a slow store slows the walker down.
constexpr size_t kMaxUnsentBytes = 40 * kMiB;
// Tasks that hold a very long path pass it on to all that they spawn, so only a few of those run at once.
constexpr size_t kMaxRunningBytes = 8 * kMiB;
// A walker whose waiting tasks hold more is *full*. Its job holds them too, and stores them with each checkpoint.
constexpr size_t kMostWaitingBytes = 8 * kMiB;
// In an outage all walkers fill at once, so those of a pool share this much for tasks that have failed.
constexpr size_t kMostFailedBytesInPool = 24 * kMiB;
constexpr size_t kLeastSharedBytes = 512 * kKiB;
constexpr uint64_t kIsolatedTasks = 1000;
// Tasks that wait for a slow server are passed over, so many at a time, until the queue is this long.
constexpr size_t kMostPassed = 64;
constexpr size_t kLongestPassedQueue = 8192;
constexpr size_t kLaggardsShare = 16;
// While a server stalls, tasks that have run so long make way for others, up to so many times the width.
constexpr Duration kLateTask = 500ms;
constexpr size_t kMostLateWidths = 8;
constexpr ptrdiff_t kLeastKnownTasks = 4;
// The shortest closing has 2.5 s, and may need two new walkers.
constexpr Duration kLongestHoldUp = 500ms;
constexpr int kLooksAtAHoldUp = 10;

}  // namespace

void DaemonConnection::send(WalkerMessage message, ByteView payload) {
  message.queued = queued;
  message.running = running;
  message.tasks_run = tasks_run;
  message.ready = ready;
  message.outages = outages->takeNews();
  frames.send(encode(message), payload);
}

void DaemonConnection::sendObject(Object object) {
  const std::optional<uint64_t> slot = buffers.slotOf(object.bytes);
  if (!slot) return send({.object = object.key}, object.bytes);
  const SharedObject shared{*slot, object.bytes.size()};
  // Copying a small one is cheaper than holding up a slot.
  if (shared.size < kLeastSharedBytes) return send({.object = object.key}, object.bytes);
  lent.emplace(*slot, std::move(object.bytes));
  send({.object = object.key, .shared = shared});
}

WalkerOrder DaemonConnection::receive() {
  auto order = decode<WalkerOrder>(frames.receive().record);
  for (const uint64_t slot : order.stored_slots) lent.erase(slot);
  if (order.answers.empty()) outages->obey(order.outages);
  return order;
}

size_t DaemonConnection::lentBytes() const {
  size_t bytes = 0;
  for (const auto& [slot, buffer] : lent) bytes += buffer.size();
  return bytes;
}

TaskRunner::TaskRunner(DaemonConnection& daemon, Program& program, Services& services, Stage stage)
    : daemon_(daemon), stage_(std::move(stage)), output_(program, stage_, services, daemon.buffers, &daemon.intake) {}

// Nobody fetches credit until the next runner runs.
TaskRunner::~TaskRunner() {
  if (Throttle* throttle = output_.worker().throttle()) throttle->release();
}

void TaskRunner::obey(WalkerOrder order) {
  if (queue_.empty() && running_.empty()) {
    keep_until_ = now() + kWalkerKeepsWork;
    report_at_ = now() + daemon_.setup.report_interval_ms * 1ms;
  }
  for (HeldTask& held : order.tasks) enqueue({std::move(held), true});
  // There may be more where those came from, and long tasks leave no queue by which to tell.
  fed_ |= order.tasks.size() > 1;
  share_ = order.share;
  output_.worker().windDown(order.limits.wind_down);
  wind_down_ = order.limits.wind_down;
  if (wind_down_ != WindDown::kNone) ordered_.notifyAll();
  report_now_ |= order.report_now;
  daemon_.intake.limitTo(order.intake);
  if (Throttle* throttle = output_.worker().throttle()) {
    throttle->cap(order.limits.operations_per_second > 0, order.limits.bytes_per_second > 0);
    throttle->grant(order.credit);
    throttle->shareWindows(std::move(order.windows));
  }
  changed_.notifyAll();
  output_.filled().notifyAll();
}

void TaskRunner::run() {
  traceEvent("works", stage_.stamp, stage_.name);
  race({[this] { dispatch(); }, [this] { deliver(); }, [this] { handBack(); }, [this] { askForCredit(); },
        [this] { reportDelays(); }, [this] { leaveIfHeldUp(); }, [this] { passStalledServers(); }});
}

// It counts looks and not time, so that a process which got no CPU has a chance to take its answers.
void TaskRunner::leaveIfHeldUp() {
  ordered_.await([this] { return wind_down_ != WindDown::kNone || output_.worker().isHeldUp(); });
  for (int looks = 0; looks < kLooksAtAHoldUp; looks = output_.worker().isHeldUp() ? looks + 1 : 0)
    sleepFor(kLongestHoldUp / kLooksAtAHoldUp);
  report();
  daemon_.send({.held_up = true});
  Signal().wait();
}

void TaskRunner::askForCredit() {
  Throttle* throttle = output_.worker().throttle();
  if (throttle == nullptr) return Signal().wait();
  while (true) daemon_.send({.credit = throttle->nextRequest()});
}

void TaskRunner::reportDelays() {
  Throttle* throttle = output_.worker().throttle();
  if (throttle == nullptr) return Signal().wait();
  for (bool was_using = true;; sleepFor(throttle->untilReport())) {
    std::vector<Delays> delays = throttle->takeDelays();
    const bool is_using = !delays.empty();
    if (is_using || was_using) daemon_.send({.delays = std::move(delays)});
    was_using = is_using;
  }
}

void TaskRunner::dispatch() {
  Group steps;
  std::optional<Traced> backlog;
  while (true) {
    if (failure_) std::rethrow_exception(failure_);
    shareIfAsked();
    if (!deferred_.empty() && now() >= retry_at_) retryDeferred();
    while (canStart() && chooseNext() && canStart()) startNewest(steps);
    backlog.reset();
    if (!queue_.empty() && hasBacklog()) backlog.emplace(Activity::kBacklog);
    daemon_.queued = queue_.size() + deferred_.size();
    daemon_.running = running_.size();
    const bool has_room = 4 * (busy_weight_ - extraWidth()) < 3 * output_.width() && !isFull();
    if (queue_.empty() && !running_.empty() && has_room && fed_) {
      fed_ = false;
      running_dry_ = true;
      returning_.notifyAll();
    }
    fed_ |= queue_.size() >= kLeastKnownTasks;
    if (reportDue()) output_.filled().notifyAll();
    if (share_ && now() < keep_until_) {
      changed_.waitFor(kWalkerKeepsWork);
    } else if (!deferred_.empty()) {
      changed_.waitFor(retry_at_ - now());
    } else if (!queue_.empty() && daemon_.intake.expectsAny()) {
      changed_.waitFor(Intake::kExpectedFor);
    } else {
      changed_.wait();
    }
  }
}

// While another machine may reach the server, one task is enough to learn when this one does. The rest must be at hand
// for a thief, and would else use up a cap's credit.
void TaskRunner::retryDeferred() {
  const bool are_all_due = std::exchange(has_recovered_, false) || !daemon_.outages->summary().others_may_reach;
  const auto end = are_all_due ? deferred_.end() : deferred_.begin() + 1;
  queue_.insert(queue_.begin(), std::make_move_iterator(deferred_.begin()), std::make_move_iterator(end));
  deferred_.erase(deferred_.begin(), end);
  retry_at_ = now() + kRetryPause;
}

void TaskRunner::shareIfAsked() {
  if (!share_ || now() < keep_until_) return;
  const size_t before = leaving_.size();
  // What cannot be done here may be possible elsewhere.
  std::ranges::move(std::exchange(deferred_, {}), std::back_inserter(leaving_));
  if (leaving_.size() > before || !shareKnown()) {
    if (queue_.size() + running_.size() > 1) std::ranges::move(takeEvery(queue_, 2), std::back_inserter(leaving_));
    if (leaving_.size() == before) return;
  }
  share_ = false;
  keep_until_ = now() + kWalkerKeepsWork;
  for (const Entry& entry : std::span(leaving_).subspan(before)) {
    waiting_bytes_ -= entry.bytes();
    dropFailure(entry);
  }
}

// The tasks that the daemon knows are the oldest, and so hold most of the work.
bool TaskRunner::shareKnown() {
  const auto known = [this](const Entry& entry) {
    return entry.held.number % 2 == 1 || entry.held.number < known_below_;
  };
  if (std::ranges::count_if(queue_, known) < kLeastKnownTasks) return false;
  size_t index = 0;
  std::erase_if(queue_, [&](const Entry& entry) {
    if (!known(entry) || index++ % 2 != 0) return false;
    returned_.push_back(entry.held.number);
    waiting_bytes_ -= entry.bytes();
    dropFailure(entry);
    return true;
  });
  returning_.notifyAll();
  return true;
}

// Apart from deliver(), so that it passes the objects that wait there.
void TaskRunner::handBack() {
  while (true) {
    returning_.await([this] { return !returned_.empty() || running_dry_; });
    daemon_.send({.returned = std::exchange(returned_, {}), .running_dry = std::exchange(running_dry_, false)});
  }
}

bool TaskRunner::hasBacklog() const {
  const size_t unstored = output_.objectBytes() + sending_bytes_ + daemon_.lentBytes();
  return unstored > kMaxUnsentBytes || output_.rowBytes() > kMaxRowBytes;
}

bool TaskRunner::canStart() const {
  if (queue_.empty() || hasBacklog()) return false;
  if (!daemon_.intake.admits(queue_.back().held.task, output_.weight(queue_.back().held.task))) return false;
  if (daemon_.setup.isolating || running_bytes_ > kMaxRunningBytes) return running_.empty();
  return busy_weight_ + output_.weight(queue_.back().held.task) <= output_.width() + extraWidth();
}

void TaskRunner::enqueue(Entry entry) {
  waiting_bytes_ += entry.bytes();
  queue_.push_back(std::move(entry));
}

void TaskRunner::defer(Entry entry) {
  waiting_bytes_ += entry.bytes();
  deferred_.push_back(std::move(entry));
}

// For a task that has ended or leaves.
void TaskRunner::dropFailure(const Entry& entry) {
  if (!entry.has_failed) return;
  failed_bytes_ -= entry.bytes();
  --failed_tasks_;
}

bool TaskRunner::isFull() const { return waiting_bytes_ > kMostWaitingBytes; }

// Makes the next task the newest. False if none may start.
//
// Small tasks spawn large ones, which heap up if they fail or are passed over. So a full walker starts no task of less
// than half the mean size. Sizes go wherever tasks go, unlike a memory of what has failed. Some task is always large
// enough, unless most of the bytes wait for a server that is down.
bool TaskRunner::chooseNext() {
  if (failed_bytes_ > std::min(kMostWaitingBytes, kMostFailedBytesInPool / daemon_.setup.walkers))
    return passSpawners();
  if (!isFull()) return passLaggards();
  const size_t least = waiting_bytes_ / (queue_.size() + deferred_.size()) / 2;
  const auto is_large = [least](const Entry& entry) { return entry.bytes() >= least; };
  const auto found = std::find_if(queue_.rbegin(), queue_.rend(), is_large);
  if (found == queue_.rend()) return false;
  std::rotate(queue_.rbegin(), found, found + 1);
  return true;
}

// What fails may be no larger than what spawns it. So once the failed tasks alone fill the walker, it starts no task
// that makes more. Only the larger of the failed ones may, since some of them must be tried to find that the outage is
// over.
bool TaskRunner::passSpawners() {
  const size_t least = failed_bytes_ / failed_tasks_ / 2;
  for (size_t left = queue_.size(); left > 0; --left) {
    const Entry& entry = queue_.back();
    if (!spawning_kinds_[entry.held.task.kind] || (entry.has_failed && entry.bytes() >= least)) return true;
    queue_.push_front(std::move(queue_.back()));
    queue_.pop_back();
  }
  return false;
}

// All waiting calls would gather at the slowest server, and leave no room for the others' work. So it gets a new task
// only while it has few. False if the newest task must wait.
bool TaskRunner::passLaggards() {
  const Throttle* throttle = output_.worker().throttle();
  std::vector<Meter> laggards = throttle != nullptr ? throttle->laggards() : std::vector<Meter>();
  laggards.insert(laggards.end(), stalled_.begin(), stalled_.end());
  if (laggards.empty() || queue_.size() > kLongestPassedQueue) return true;
  const auto server_of = [this](Entry& entry) {
    if (!entry.server) entry.server = output_.worker().serverOf(entry.held.task);
    return *entry.server;
  };
  for (auto entry = running_.rbegin(); entry != running_.rend() && !std::exchange(entry->is_weighed, true); ++entry)
    weight_at_[server_of(*entry)] += output_.weight(entry->held.task);
  std::erase_if(laggards, [&](Meter server) { return weight_at_[server] <= output_.width() / kLaggardsShare; });
  for (size_t left = std::min(queue_.size(), kMostPassed); left > 0; --left) {
    if (std::ranges::count(laggards, server_of(queue_.back())) == 0) return true;
    queue_.push_front(std::move(queue_.back()));
    queue_.pop_back();
  }
  return false;
}

// A task may meet a stalled server at any of its calls, and sooner or later all running tasks would have. Their calls
// wait in that server's window, so more tasks send it no more requests.
void TaskRunner::passStalledServers() {
  Throttle* throttle = output_.worker().throttle();
  if (throttle == nullptr) return Signal().wait();
  while (true) {
    changed_.await([this] { return !running_.empty(); });
    sleepFor(kLateTask / 4);
    if (std::exchange(stalled_, throttle->stalled()).empty() && stalled_.empty()) continue;
    late_weight_ = stalled_calls_ = 0;
    for (const Meter server : stalled_) stalled_calls_ += throttle->window(server).inFlight();
    for (Entry& entry : running_) {
      entry.is_late = !stalled_.empty() && now() - entry.started > kLateTask;
      late_weight_ += entry.is_late ? output_.weight(entry.held.task) : 0;
    }
    output_.worker().noteStall(!stalled_.empty(), extraWidth());
    changed_.notifyAll();
  }
}

// The calls that are out still count, since each may hold a thread.
size_t TaskRunner::extraWidth() const {
  return std::min(late_weight_ - std::min(late_weight_, stalled_calls_), kMostLateWidths * output_.width());
}

void TaskRunner::startNewest(Group& steps) {
  const auto entry = running_.insert(running_.end(), std::move(queue_.back()));
  queue_.pop_back();
  entry->started = now();
  entry->is_late = false;
  busy_weight_ += output_.weight(entry->held.task);
  running_bytes_ += entry->bytes();
  waiting_bytes_ -= entry->bytes();
  entry->is_weighed = false;
  entry->ticket = daemon_.intake.noteStart(entry->held.task, output_.weight(entry->held.task));
  steps.spawn([this, entry] { runTask(entry); });
}

void TaskRunner::runTask(Running::iterator entry) {
  const size_t weight = output_.weight(entry->held.task);
  const size_t bytes = entry->bytes();
  const Traced traced(Activity::kTask);
  bool begun = false;
  try {
    if (daemon_.setup.isolating) report(entry->held.number);
    begun = true;
    const auto stand_in = wind_down_ == WindDown::kAtOnce ? givenUpMerge(entry->held.task) : std::nullopt;
    std::vector<Task> spawned =
        output_.run(stand_in ? *stand_in : entry->held.task, entry->held.salvage, &daemon_.tasks_run);
    const size_t waited = waiting_bytes_;
    for (Task& task : spawned) enqueue({{std::exchange(next_number_, next_number_ + 2), std::move(task)}});
    if (waiting_bytes_ - waited > bytes) spawning_kinds_.set(entry->held.task.kind);
    dropFailure(*entry);
    if (entry->reported) finished_.push_back(entry->held.number);
    if (entry->has_failed) daemon_.outages->noteRecovery();
    has_recovered_ |= entry->has_failed && !deferred_.empty();
    unreported_ = true;
  } catch (const Error& error) {
    // A report that has failed is lost, and no later one could stand for it.
    if (!begun || error.fault() != Fault::kUnavailable) failure_ = std::current_exception();
    unreachable_ = Failure{error.fault(), error.what()};
    if (!std::exchange(entry->has_failed, true)) {
      failed_bytes_ += bytes;
      ++failed_tasks_;
    }
    // If the worker can no longer sync, the next report ends this walker. Its successor has nothing on that server.
    unreported_ = true;
    if (deferred_.empty()) retry_at_ = now() + kRetryPause;
    defer(std::move(*entry));
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    defer(std::move(*entry));
  }
  if (entry->is_weighed) weight_at_[*entry->server] -= weight;
  if (output_.worker().isHeldUp()) ordered_.notifyAll();
  if (entry->is_late) late_weight_ -= weight;
  daemon_.intake.noteEnd(entry->ticket);
  running_.erase(entry);
  busy_weight_ -= weight;
  running_bytes_ -= bytes;
  if (++daemon_.tasks_run >= kIsolatedTasks) daemon_.setup.isolating = false;
  changed_.notifyAll();
}

void TaskRunner::deliver() {
  while (true) {
    output_.filled().awaitFor(kHeartbeat, [this] { return output_.objectBytes() > 0 || reportDue(); });
    if (unreachable_) daemon_.send({.failure = std::exchange(unreachable_, std::nullopt)});
    if (reportDue()) {
      report();
    } else {
      const Budget::Lease turn = delivery_.take();
      sendObjects(output_.takeObjects());
    }
  }
}

bool TaskRunner::reportDue() const {
  if (!leaving_.empty() || report_now_) return true;
  if (!unreported_) return false;
  if (daemon_.intake.needsSealing()) return true;
  return (queue_.empty() && running_.empty()) || output_.rowBytes() > kReportRowBytes || now() >= report_at_;
}

void TaskRunner::report(uint64_t starting) {
  const Budget::Lease turn = delivery_.take();
  // Nothing waits until the report is whole, so it shows one instant.
  Report report{.finished = std::exchange(finished_, {}), .starting = starting};
  report.results = output_.seal(&report.rows);
  packTraffic(report.results.counters, takeTraffic());
  const auto introduce = [&report](auto& entries) {
    for (Entry& entry : entries) {
      if (!entry.reported) report.created.push_back(entry.held);
      entry.reported = true;
    }
  };
  introduce(leaving_);
  introduce(deferred_);
  introduce(queue_);
  introduce(running_);
  for (const Entry& entry : std::exchange(leaving_, {})) report.returned.push_back(entry.held.number);
  const uint64_t introduced = next_number_;
  unreported_ = report_now_ = false;
  report_at_ = now() + daemon_.setup.report_interval_ms * 1ms;

  sendObjects(output_.takeObjects());
  output_.worker().sync();
  daemon_.send({.report = std::move(report)});
  known_below_ = introduced;
}

void TaskRunner::sendObjects(std::vector<Object> objects) {
  for (const Object& object : objects) sending_bytes_ += object.bytes.size();
  for (Object& object : objects) {
    const size_t size = object.bytes.size();
    daemon_.sendObject(std::move(object));
    sending_bytes_ -= size;
  }
  changed_.notifyAll();
}

}  // namespace sheaf
