#include "engine/lane.h"

namespace sheaf {
namespace {

// A crash is likely the task's fault. A kill may be, through lack of memory, but mostly is not.
constexpr unsigned kCrashBlame = 5;
constexpr unsigned kKillBlame = 1;
// Walkers turn careful at this much, and a task is salvaged.
constexpr unsigned kEnoughBlame = 10;
constexpr unsigned kMaxStillborn = 50;

}  // namespace

void Lane::copyTasks(std::vector<Task>& out) const {
  for (const auto& [number, task] : tasks_) out.push_back(task);
}

void Lane::give(std::vector<Task> tasks) {
  dry_ = false;
  if (std::exchange(stamp_, floor_.stamp) != floor_.stamp) order_.stage = floor_.stage;
  for (Task& task : tasks) {
    const auto blamed = floor_.blame.empty() ? floor_.blame.end() : floor_.blame.find(encode(task));
    order_.tasks.push_back({next_number_, task, blamed != floor_.blame.end() && blamed->second >= kEnoughBlame});
    tasks_.emplace(next_number_, std::move(task));
    next_number_ += 2;
  }
  poke();
}

void Lane::askToShare() {
  if (busy() && !std::exchange(order_.share, true)) poke();
}

void Lane::askToReport() {
  order_.report_now = reporting_ = busy();
  poke();
}

void Lane::poke() {
  order_due_ = true;
  wake_.notifyAll();
}

void Lane::abandon() {
  unreported_ = 0;
  tasks_.clear();
  ready_ = false;
  abandoned_ = true;
  wake_.notifyAll();
}

void Lane::run() {
  while (true) {
    const std::unique_ptr<Process> walker = floor_.host.startWalker();
    const End end = serve(walker->stream());
    if (failure_) throw Error(failure_->fault, failure_->message);
    const bool was_ready = std::exchange(ready_, false);
    bury(end, walker->stop());
    if (was_ready || unreachable_ || end != End::kDied) {
      stillborn_ = 0;
    } else if (++stillborn_ > kMaxStillborn) {
      fail(Fault::kFailed, "walkers keep dying as they start");
    }
    if (!was_ready && end == End::kDied) sleepFor(unreachable_ ? kRetryPause : stillborn_ * 10ms);
  }
}

Lane::End Lane::serve(Stream& stream) {
  order_ = {};
  order_due_ = abandoned_ = reporting_ = unreachable_ = productive_ = false;
  stamp_ = queued_ = running_alone_ = 0;
  FrameStream frames(stream);
  End end = End::kAbandoned;
  try {
    race({[&] { sendOrders(frames); }, [&] { end = receiveMessages(frames); },
          [&] { wake_.await([this] { return abandoned_; }); }});
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnavailable && error.fault() != Fault::kDamaged) throw;
    if (!unreachable_) {
      const char* cause = error.fault() == Fault::kDamaged ? error.what() : "it has died";
      floor_.host.notify({.kind = Notice::kWarning, .message = fmt::format("replacing a walker: {}", cause)});
    }
    end = End::kDied;
  }
  return end;
}

void Lane::sendOrders(FrameStream& frames) {
  // A walker that has gone may have said why, so it is for the receiver to notice its end.
  tolerate(Fault::kUnavailable, [&] {
    WalkerSetup setup = floor_.setup;
    setup.careful = crash_blame_ + kill_blame_ >= kEnoughBlame;
    frames.send(encode(setup));
    while (true) {
      wake_.await([this] { return std::exchange(order_due_, false); });
      order_.limits = floor_.limits;
      order_.credit = std::exchange(account_.granted, {});
      frames.send(encode(std::exchange(order_, {.share = order_.share})));
    }
  });
  Signal().wait();
}

Lane::End Lane::receiveMessages(FrameStream& frames) {
  uint64_t tasks_run = 0;
  Duration fruitless{};
  while (true) {
    Frame frame;
    const Instant asked_at = now();
    if (!within(patience_, [&] { frame = frames.receive(); })) return End::kStuck;
    if (abandoned_) return End::kAbandoned;
    auto message = decode<WalkerMessage>(frame.record);
    if (!message.warning.empty()) floor_.host.notify({.kind = Notice::kWarning, .message = message.warning});

    const uint64_t newly_run = message.tasks_run - std::exchange(tasks_run, message.tasks_run);
    unreported_ += newly_run;
    const bool excused = newly_run > 0 || !busy() || !message.object.empty() || floor_.limits != Limits{};
    fruitless = excused ? Duration() : fruitless + (now() - asked_at);
    if (fruitless > kIdlePatience * patience_) return End::kStuck;

    if (message.failure && message.failure->fault == Fault::kDamaged && busy()) {
      floor_.damage = message.failure;
      return End::kAbandoned;
    }
    if (message.failure && message.failure->fault != Fault::kUnavailable) {
      failure_ = message.failure;
      return End::kDied;
    }
    unreachable_ = message.failure.has_value();
    if (unreachable_) floor_.trouble.note(message.failure->message);
    queued_ = message.queued;
    if (message.credit) {
      account_.wanted = std::move(message.credit->wanted);
      addCredit(floor_.unspent, message.credit->returned);
      if (!std::exchange(floor_.credit_asked, true)) floor_.changed();
    }
    if (message.report) apply(std::move(*message.report));
    takeBack(message.returned);
    dry_ = message.running_dry || (dry_ && queued_ == 0);
    const bool moved = message.report || !message.returned.empty() || message.running_dry;
    if (std::exchange(ready_, message.ready) != message.ready || moved) floor_.changed();
    if (!message.object.empty()) floor_.uploader.add({std::move(message.object), std::move(frame.payload)});
    yieldIfBusy();
  }
}

void Lane::apply(Report report) {
  std::set<uint64_t> created;
  for (const HeldTask& held : report.created) created.insert(held.number);
  const auto known = [&](uint64_t number) { return tasks_.contains(number) || created.contains(number); };
  if (!std::ranges::all_of(report.finished, known) || !std::ranges::all_of(report.returned, known)) {
    fail(Fault::kDamaged, "it reported a task that it does not hold");
  }
  for (HeldTask& held : report.created) tasks_.emplace(held.number, std::move(held.task));
  for (const uint64_t number : report.finished) tasks_.erase(number);
  takeBack(report.returned);
  floor_.results.add(report.results);
  floor_.tasks_reported += std::exchange(unreported_, 0);
  running_alone_ = report.starting;
  reporting_ = false;
  if (!report.finished.empty()) {
    productive_ = true;
    kill_blame_ = 0;
  }
  if (!busy()) order_.share = false;
}

void Lane::takeBack(const std::vector<uint64_t>& numbers) {
  for (const uint64_t number : numbers) {
    if (auto node = tasks_.extract(number)) floor_.pool.push_back(std::move(node.mapped()));
    order_.share = false;
  }
  if (!busy()) reporting_ = false;
}

void Lane::bury(End end, bool crashed) {
  if (end == End::kStuck) {
    floor_.host.notify({.kind = Notice::kWarning, .message = "replacing a walker: it is stuck"});
    // Only a walker that got nothing done can be held up by the same slow work again.
    if (!productive_) patience_ *= 2;
  } else if (end == End::kDied && busy() && !unreachable_) {
    const unsigned blame = crashed ? kCrashBlame : kKillBlame;
    (crashed ? crash_blame_ : kill_blame_) += blame;
    if (const auto task = tasks_.find(running_alone_); task != tasks_.end())
      floor_.blame[encode(task->second)] += blame;
  }
  copyTasks(floor_.pool);
  unreported_ = 0;
  tasks_.clear();
  order_.share = reporting_ = false;
  account_ = {};
  floor_.changed();
}

}  // namespace sheaf
