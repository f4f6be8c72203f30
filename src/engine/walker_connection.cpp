#include "engine/walker_connection.h"

#include <absl/cleanup/cleanup.h>

#include "base/shortage.h"
#include "engine/cache/run_cache.h"
#include "repository/contents.h"

namespace sheaf {
namespace {

// A crash is likely the task's fault. A kill may be, through lack of memory, but mostly is not. During an
// outage it tells nothing, since an innocent task then waits for as long as the kills go on.
constexpr unsigned kCrashBlame = 5;
constexpr unsigned kKillBlame = 1;
// Walkers begin to isolate tasks at this much, and a task is salvaged.
constexpr unsigned kEnoughBlame = 10;
constexpr unsigned kHopelessBlame = 100;
constexpr size_t kMostCombinedBytes = 16 * kMiB;
constexpr unsigned kMaxFailedStarts = 50;

}  // namespace

void WalkerConnection::listTasks(std::vector<const Task*>& out) const {
  for (const auto& [number, task] : tasks_) out.push_back(&task);
}

void WalkerConnection::give(std::vector<Task> tasks) {
  dry_ = false;
  if (stamp_ != state_.stamp) order_.stage = state_.stage;
  stamp_ = state_.stamp;
  for (Task& task : tasks) {
    const auto blamed = state_.blame.empty() ? state_.blame.end() : state_.blame.find(encode(task));
    order_.tasks.push_back({next_number_, task, blamed != state_.blame.end() && blamed->second >= kEnoughBlame});
    tasks_.emplace(next_number_, std::move(task));
    next_number_ += 2;
  }
  sendOrderSoon();
}

void WalkerConnection::askToShare() {
  if (!busy() || order_.share) return;
  order_.share = true;
  sendOrderSoon();
}

void WalkerConnection::askToReport() {
  order_.report_now = reporting_ = busy();
  sendOrderSoon();
}

void WalkerConnection::sendOrderSoon() {
  order_due_ = true;
  wake_.notifyAll();
}

void WalkerConnection::abandon() {
  tasks_.clear();
  ready_ = false;
  abandoned_ = true;
  wake_.notifyAll();
}

void WalkerConnection::limitIntake(std::optional<uint64_t> room) {
  const std::optional<uint64_t> intake = room ? std::optional(received_ + *room) : std::nullopt;
  if (std::exchange(intake_, intake) != intake && busy()) sendOrderSoon();
}

void WalkerConnection::run() {
  const absl::Cleanup gone = [this] {
    ready_ = false;
    state_.credit.forget(credit_);
  };
  while (true) {
    const std::unique_ptr<Process> walker = state_.host.startWalker();
    const End end = serve(*walker);
    if (failure_) throw Error(failure_->fault, failure_->message);
    const bool was_ready = std::exchange(ready_, false);
    reclaimTasks(end, walker->stop());
    if (was_ready || unreachable_ || end != End::kDied) {
      failed_starts_ = 0;
    } else if (++failed_starts_ > kMaxFailedStarts) {
      fail(Fault::kFailed, "walkers keep dying as they start");
    }
    could_not_start_ = !was_ready && unreachable_;
    if (!was_ready && end == End::kDied) sleepFor(unreachable_ ? kRetryPause : failed_starts_ * 10ms);
  }
}

WalkerConnection::End WalkerConnection::serve(Process& walker) {
  life_ = std::make_shared<std::monostate>();
  order_ = {};
  order_due_ = abandoned_ = reporting_ = unreachable_ = productive_ = false;
  stamp_ = borrowed_ = queued_ = running_ = running_alone_ = received_ = 0;
  intake_.reset();
  FrameStream frames(walker.stream());
  ReadAnswerer reads(state_.cache);
  End end = End::kAbandoned;
  try {
    race({[&] { sendOrders(frames); }, [&] { sendAnswers(frames, reads); },
          [&] { end = receiveMessages(frames, walker, reads); }, [&] { wake_.await([this] { return abandoned_; }); }});
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnavailable && error.fault() != Fault::kDamaged) throw;
    if (!unreachable_) {
      const char* cause = error.fault() == Fault::kDamaged ? error.what() : "it has died";
      state_.host.notify({.kind = Notice::kWarning, .message = fmt::format("replacing a walker: {}", cause)});
    }
    end = End::kDied;
  }
  return end;
}

void WalkerConnection::sendOrders(FrameStream& frames) {
  // A walker that has gone may have said why, so it is for the receiver to notice its end.
  tolerate(Fault::kUnavailable, [&] {
    WalkerSetup setup = state_.walker;
    setup.isolating = crash_blame_ + kill_blame_ >= kEnoughBlame;
    setup.has_cache = state_.cache != nullptr;
    frames.send(encode(setup));
    while (true) {
      wake_.await([this] { return order_due_; });
      order_due_ = false;
      order_.limits = state_.credit.limits();
      order_.intake = order_.limits.wind_down == WindDown::kNone ? intake_ : std::nullopt;
      order_.windows = state_.credit.windowsOf(credit_);
      order_.outages = told_of_outages_ = state_.reachability.outages().summary();
      order_.credit = std::exchange(credit_.account.granted, {});
      frames.send(encode(std::exchange(order_, {.share = order_.share})));
    }
  });
  Signal().wait();
}

void WalkerConnection::sendAnswers(FrameStream& frames, ReadAnswerer& reads) {
  tolerate(Fault::kUnavailable, [&] {
    while (true) frames.send(encode(WalkerOrder{.answers = reads.takeAnswers()}));
  });
  Signal().wait();
}

WalkerConnection::End WalkerConnection::receiveMessages(FrameStream& frames, Process& walker, ReadAnswerer& reads) {
  uint64_t tasks_run = 0;
  Duration fruitless{};
  while (true) {
    Frame frame;
    const Instant asked_at = now();
    if (!within(patience_, [&] { frame = frames.receive(); })) return End::kStuck;
    if (abandoned_) return End::kAbandoned;
    auto message = decode<WalkerMessage>(frame.record);
    if (!message.warning.empty()) state_.host.notify({.kind = Notice::kWarning, .message = message.warning});
    reads.hear(std::move(message.reads));
    state_.reachability.noteBlocked(message.blocked_ms * 1ms);
    OutageClock& outages = state_.reachability.outages();
    outages.hear(message.outages);
    if (told_of_outages_ != outages.summary()) sendOrderSoon();

    const uint64_t newly_run = message.tasks_run - std::exchange(tasks_run, message.tasks_run);
    state_.tasks_run += newly_run;
    fruitless = newly_run > 0 || isExcused(message) ? Duration() : fruitless + (now() - asked_at);
    if (fruitless > kIdlePatience * patience_) return End::kStuck;
    if (message.is_out_of_memory) return End::kOutOfMemory;
    if (message.held_up) {
      state_.walker.hangs = Hangs::kProved;
      return End::kAbandoned;
    }

    if (message.failure && message.failure->fault == Fault::kDamaged && busy()) {
      state_.damage = message.failure;
      return End::kAbandoned;
    }
    if (message.failure && message.failure->fault != Fault::kUnavailable) {
      failure_ = message.failure;
      return End::kDied;
    }
    unreachable_ = message.failure.has_value();
    if (unreachable_) state_.reachability.noteFailure(message.failure->message);
    queued_ = message.queued;
    running_ = message.running;
    if (message.credit) state_.credit.hear(credit_, std::move(*message.credit));
    if (message.delays) state_.credit.hear(credit_, std::move(*message.delays));
    if (message.report) apply(std::move(*message.report));
    takeBack(message.returned);
    dry_ = message.running_dry || (dry_ && queued_ == 0);
    const bool moved = message.report || !message.returned.empty() || message.running_dry;
    const bool was_ready = std::exchange(ready_, message.ready);
    if (ready_ && std::exchange(could_not_start_, false)) outages.noteAnswer();
    if (was_ready != ready_ || moved) state_.changed();
    if (!message.object.empty()) {
      Buffer bytes = message.shared ? borrow(walker, *message.shared) : Buffer(std::move(frame.payload));
      const size_t size = bytes.size();
      upload({std::move(message.object), std::move(bytes)});
      received_ += size;
      state_.renew_intake();
    }
    if (state_.rows.bytes() > kMostCombinedBytes) state_.sealRows();
    yieldIfBusy();
  }
}

void WalkerConnection::upload(Object object) {
  if (!state_.bundles_packs || !parsePackKey(object.key)) return state_.uploader.add(std::move(object));
  state_.uploader.addPack(std::move(object), state_.walker.run, state_.is_cold);
}

Buffer WalkerConnection::borrow(Process& walker, SharedObject object) {
  const Descriptor none;
  const Descriptor* memory = walker.sharedMemory();
  ++borrowed_;
  return mapSharedSlot(memory != nullptr ? *memory : none, object.slot, object.size,
                       [this, life = std::weak_ptr(life_), slot = object.slot] {
                         if (life.expired()) return;
                         --borrowed_;
                         order_.stored_slots.push_back(slot);
                         sendOrderSoon();
                       });
}

bool WalkerConnection::isExcused(const WalkerMessage& message) const {
  const Credit& wanted = message.credit ? message.credit->wanted : credit_.account.wanted;
  const bool held_back = std::ranges::any_of(credit_.delays, &Delays::held_back);
  return !busy() || held_back || message.waits_with_limit || !message.object.empty() || borrowed_ > 0 ||
         (intake_ && !state_.uploader.uplink().isIdle()) || std::ranges::any_of(wanted, std::identity());
}

void WalkerConnection::apply(Report report) {
  std::set<uint64_t> created;
  for (const HeldTask& held : report.created) created.insert(held.number);
  const auto known = [&](uint64_t number) { return tasks_.contains(number) || created.contains(number); };
  if (!std::ranges::all_of(report.finished, known) || !std::ranges::all_of(report.returned, known)) {
    fail(Fault::kDamaged, "it reported a task that it does not hold");
  }
  state_.rows.add(report.rows);
  for (HeldTask& held : report.created) tasks_.emplace(held.number, std::move(held.task));
  for (const uint64_t number : report.finished) tasks_.erase(number);
  takeBack(report.returned);
  state_.results.add(report.results);
  running_alone_ = report.starting;
  reporting_ = false;
  if (!report.finished.empty()) {
    productive_ = true;
    kill_blame_ = 0;
  }
  if (!busy()) order_.share = false;
}

void WalkerConnection::takeBack(const std::vector<uint64_t>& numbers) {
  for (const uint64_t number : numbers) {
    if (auto node = tasks_.extract(number)) state_.unassigned.push_back(std::move(node.mapped()));
    order_.share = false;
  }
  if (!busy()) reporting_ = false;
}

void WalkerConnection::reclaimTasks(End end, bool crashed) {
  if (end == End::kStuck) {
    state_.host.notify({.kind = Notice::kWarning, .message = "replacing a walker: it is stuck"});
    state_.walker.hangs = std::max(state_.walker.hangs, Hangs::kSuspected);
    // Only a walker that got nothing done can be held up by the same slow work again.
    if (!productive_ && patience_ > kWalkerSilence) state_.reachability.noteHang("walkers keep getting stuck");
    if (!productive_) patience_ *= 2;
  } else if (end == End::kOutOfMemory) {
    // No task is to blame. But one at a time they need less.
    state_.host.notify({.kind = Notice::kWarning, .message = fmt::format("replacing a walker: {}", kNoMemory)});
    kill_blame_ += kKillBlame;
    if (kill_blame_ >= kHopelessBlame) fail(Fault::kFailed, "{}", kNoMemory);
  } else if (end == End::kDied && busy() && !unreachable_ && (crashed || !state_.reachability.outages().isOngoing())) {
    const unsigned blame = crashed ? kCrashBlame : kKillBlame;
    (crashed ? crash_blame_ : kill_blame_) += blame;
    if (const auto task = tasks_.find(running_alone_); task != tasks_.end()) {
      unsigned& sum = state_.blame[encode(task->second)];
      sum += blame;
      if (sum >= kHopelessBlame) fail(Fault::kFailed, "a task of kind {} keeps killing its walker", task->second.kind);
    }
  }
  for (auto& [number, task] : tasks_) state_.unassigned.push_back(std::move(task));
  tasks_.clear();
  order_.share = reporting_ = false;
  state_.credit.forget(credit_);
  state_.changed();
}

}  // namespace sheaf
