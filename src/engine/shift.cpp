#include "engine/shift.h"

#include <algorithm>

#include "engine/timing.h"

namespace sheaf {
namespace {

// Rows are sorted and reported at the first size, and no task starts at the second.
constexpr size_t kReportRowBytes = 20 * kMiB;
constexpr size_t kMaxRowBytes = 24 * kMiB;
// No task starts while this much waits for the daemon: a slow store slows the walker down.
constexpr size_t kMaxUnsentBytes = 32 * kMiB;
constexpr uint64_t kCarefulTasks = 1000;
constexpr ptrdiff_t kLeastKnownTasks = 4;

}  // namespace

void Uplink::send(WalkerMessage message, ByteView payload) {
  message.queued = queued;
  message.tasks_run = tasks_run;
  message.ready = ready;
  frames.send(encode(message), payload);
}

Shift::Shift(Uplink& uplink, Program& program, Services& services, Stage stage)
    : uplink_(uplink), stage_(std::move(stage)), output_(program, stage_, services) {}

// Nobody fetches credit until the next shift runs.
Shift::~Shift() {
  if (Throttle* throttle = output_.worker().throttle()) throttle->cap(false, false);
}

void Shift::obey(WalkerOrder order) {
  if (queue_.empty() && running_.empty()) {
    keep_until_ = now() + kWalkerKeepsWork;
    report_at_ = now() + uplink_.setup.report_interval_ms * 1ms;
  }
  for (HeldTask& held : order.tasks) queue_.push_back({std::move(held), true});
  share_ = order.share;
  report_now_ |= order.report_now;
  if (Throttle* throttle = output_.worker().throttle()) {
    throttle->cap(order.limits.operations_per_second > 0, order.limits.bytes_per_second > 0);
    throttle->grant(order.credit);
  }
  changed_.notifyAll();
  output_.filled().notifyAll();
}

void Shift::run() {
  race({[this] { dispatch(); }, [this] { deliver(); }, [this] { handBack(); }, [this] { askForCredit(); }});
}

void Shift::askForCredit() {
  Throttle* throttle = output_.worker().throttle();
  if (throttle == nullptr) return Signal().wait();
  while (true) uplink_.send({.credit = throttle->nextRequest()});
}

void Shift::dispatch() {
  Group steps;
  while (true) {
    if (failure_) std::rethrow_exception(failure_);
    shareIfAsked();
    if (!deferred_.empty() && now() >= retry_at_) {
      queue_.insert(queue_.begin(), deferred_.begin(), deferred_.end());
      deferred_.clear();
    }
    while (canStart()) startNewest(steps);
    uplink_.queued = queue_.size() + deferred_.size();
    if (queue_.empty() && !running_.empty() && 4 * busy_weight_ < 3 * output_.width() && std::exchange(fed_, false)) {
      running_dry_ = true;
      returning_.notifyAll();
    }
    fed_ |= queue_.size() >= kLeastKnownTasks;
    if (reportDue()) output_.filled().notifyAll();
    if (share_ && now() < keep_until_) {
      changed_.waitFor(kWalkerKeepsWork);
    } else if (!deferred_.empty()) {
      changed_.waitFor(retry_at_ - now());
    } else {
      changed_.wait();
    }
  }
}

void Shift::shareIfAsked() {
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
}

// The tasks that the daemon knows are the oldest, and so hold most of the work.
bool Shift::shareKnown() {
  const auto known = [this](const Entry& entry) {
    return entry.held.number % 2 == 1 || entry.held.number < known_below_;
  };
  if (std::ranges::count_if(queue_, known) < kLeastKnownTasks) return false;
  size_t index = 0;
  std::erase_if(queue_, [&](const Entry& entry) {
    if (!known(entry) || index++ % 2 != 0) return false;
    returned_.push_back(entry.held.number);
    return true;
  });
  returning_.notifyAll();
  return true;
}

// Apart from deliver(), so that it passes the objects that wait there.
void Shift::handBack() {
  while (true) {
    returning_.await([this] { return !returned_.empty() || running_dry_; });
    uplink_.send({.returned = std::exchange(returned_, {}), .running_dry = std::exchange(running_dry_, false)});
  }
}

bool Shift::canStart() const {
  if (queue_.empty()) return false;
  if (output_.objectBytes() + sending_bytes_ > kMaxUnsentBytes || output_.rowBytes() > kMaxRowBytes) return false;
  if (uplink_.setup.careful) return running_.empty();
  return busy_weight_ + output_.weight(queue_.back().held.task) <= output_.width();
}

void Shift::startNewest(Group& steps) {
  const auto entry = running_.insert(running_.end(), std::move(queue_.back()));
  queue_.pop_back();
  busy_weight_ += output_.weight(entry->held.task);
  steps.spawn([this, entry] { runTask(entry); });
}

void Shift::runTask(Running::iterator entry) {
  const size_t weight = output_.weight(entry->held.task);
  try {
    if (uplink_.setup.careful) report(entry->held.number);
    for (Task& task : output_.run(entry->held.task, entry->held.salvage)) {
      queue_.push_back({{std::exchange(next_number_, next_number_ + 2), std::move(task)}});
    }
    if (entry->reported) finished_.push_back(entry->held.number);
    unreported_ = true;
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnavailable) failure_ = std::current_exception();
    trouble_ = Failure{error.fault(), error.what()};
    if (deferred_.empty()) retry_at_ = now() + kRetryPause;
    deferred_.push_back(std::move(*entry));
  } catch (const std::exception&) {
    failure_ = std::current_exception();
    deferred_.push_back(std::move(*entry));
  }
  running_.erase(entry);
  busy_weight_ -= weight;
  if (++uplink_.tasks_run >= kCarefulTasks) uplink_.setup.careful = false;
  changed_.notifyAll();
}

void Shift::deliver() {
  while (true) {
    output_.filled().awaitFor(kHeartbeat, [this] { return output_.objectBytes() > 0 || reportDue(); });
    if (trouble_) uplink_.send({.failure = std::exchange(trouble_, std::nullopt)});
    if (reportDue()) {
      report();
    } else {
      const Budget::Lease turn = delivery_.take();
      sendObjects(output_.takeObjects());
    }
  }
}

bool Shift::reportDue() const {
  if (!leaving_.empty() || report_now_) return true;
  if (!unreported_) return false;
  return (queue_.empty() && running_.empty()) || output_.rowBytes() > kReportRowBytes || now() >= report_at_;
}

void Shift::report(uint64_t starting) {
  const Budget::Lease turn = delivery_.take();
  // Nothing waits until the report is whole, so it shows one instant.
  Report report{.finished = std::exchange(finished_, {}), .results = output_.seal(), .starting = starting};
  const auto introduce = [&report](auto& entries) {
    for (Entry& entry : entries) {
      if (!std::exchange(entry.reported, true)) report.created.push_back(entry.held);
    }
  };
  introduce(leaving_);
  introduce(deferred_);
  introduce(queue_);
  introduce(running_);
  for (const Entry& entry : std::exchange(leaving_, {})) report.returned.push_back(entry.held.number);
  const uint64_t introduced = next_number_;
  unreported_ = report_now_ = false;
  report_at_ = now() + uplink_.setup.report_interval_ms * 1ms;

  sendObjects(output_.takeObjects());
  output_.worker().sync();
  uplink_.send({.report = std::move(report)});
  known_below_ = introduced;
}

void Shift::sendObjects(std::vector<Object> objects) {
  for (const Object& object : objects) sending_bytes_ += object.bytes.size();
  for (Object& object : objects) {
    uplink_.send({.object = object.key}, object.bytes);
    sending_bytes_ -= std::exchange(object.bytes, {}).size();
  }
  changed_.notifyAll();
}

}  // namespace sheaf
