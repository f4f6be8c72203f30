#include "engine/roster.h"

#include "engine/timing.h"

namespace sheaf {
namespace {

constexpr size_t kMaxConnections = 8192;
constexpr size_t kMaxUnsentNotices = 4096;

}  // namespace

Roster::Roster(Listener& listener, Sealer& link_sealer, std::string run, std::function<void(Member*)> heard)
    : listener_(listener), link_sealer_(link_sealer), run_(std::move(run)), heard_(std::move(heard)) {}

void Roster::serve() {
  Group connections;
  while (true) {
    auto stream = std::make_shared<std::unique_ptr<Stream>>(listener_.accept());
    if (connections.size() >= kMaxConnections) continue;
    connections.spawn([this, stream] {
      try {
        Link link(std::move(*stream), link_sealer_, run_, true);
        converse(link);
      } catch (const Error&) {
        heard_(nullptr);
      }
    });
  }
}

void Roster::converse(Link& link) {
  Member member{decode<JobStatus>(link.receive()), {.ended = ended_}};
  const auto place = members_.insert(members_.end(), &member);
  const std::shared_ptr<void> leave(nullptr, [&](void*) {
    members_.erase(place);
    left_.notifyAll();
  });
  race({[&] {
          while (true) {
            if (member.unanswered && member.unanswered->ticket == member.status.ticket) member.unanswered.reset();
            heard_(&member);
            member.status = decode<JobStatus>(link.receive());
          }
        },
        [&] {
          while (true) {
            LeadOrder& order = member.order;
            member.order_due = false;
            order.credit = std::exchange(member.account.granted, {});
            link.send(encode(std::exchange(order, order.lasting())));
            member.wake.awaitFor(kHeartbeat, [&] { return member.order_due; });
          }
        }});
}

void Roster::announce(Notice notice) {
  notice.lead = lead_;
  notice.number = ++notices_;
  for (Member* member : members_) {
    if (!member->status.watches || member->order.notices.size() >= kMaxUnsentNotices) continue;
    member->order.notices.push_back(notice);
    member->post();
  }
}

void Roster::dismiss(const Run& run) {
  ended_ = run;
  for (Member* member : members_) {
    member->order.ended = run;
    member->post();
  }
  left_.awaitFor(kLinkSilence, [this] { return members_.empty(); });
}

}  // namespace sheaf
