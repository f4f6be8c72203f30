#include "engine/background_lane.h"

namespace sheaf {

void BackgroundLane::serve() {
  while (true) {
    changed_.await([this] { return state_ == kRunning; });
    keeper_.forgetShards();
    const std::shared_ptr<const Sent> sent = scheduled_ = sent_;
    race({[&] {
            keeper_.run(sent->plan, sent->object, sent->fresh, [this] {
              if (is_awaited_) keeper_.scheduler()->allowCopies();
            });
          },
          [&] { changed_.await([&] { return sent_ != sent; }); }});
    if (sent_ == sent) state_ = kDone;
    changed_.notifyAll();
  }
}

void BackgroundLane::follow(StagePlan plan, std::string object, bool fresh) {
  sent_ = std::make_shared<const Sent>(std::move(plan), std::move(object), fresh);
  state_ = kRunning;
  is_awaited_ = false;
  changed_.notifyAll();
}

void BackgroundLane::followNone() {
  sent_.reset();
  state_ = kNone;
  keeper_.forgetEarlyCommits();
  changed_.notifyAll();
}

void BackgroundLane::hear(Member* member) {
  if (state_ == kUnknown || state_ == kRunning) return keeper_.hear(member);
  if (state_ == kNone && member != nullptr && !member->slots[kBackgroundSlot].idle())
    member->slots[kBackgroundSlot].drop();
}

std::vector<ShardState> BackgroundLane::await() {
  SHEAF_ASSERT(sent_ != nullptr);
  is_awaited_ = true;
  if (keeper_.scheduler() != nullptr) keeper_.scheduler()->allowCopies();
  changed_.await([this] { return areDone(); });
  return keeper_.finished();
}

}  // namespace sheaf
