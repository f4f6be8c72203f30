// A metadata server making a client's change: at once if all of it is local, else as peer_protocol.h tells.

#include "base/retry.h"
#include "simfs/server/metadata_server.h"

namespace sheaf::simfs {
namespace {

// The reply to a change that is being made.
void describePlan(Op op, Plan& plan, Bytes& out) {
  if (op != Op::kCreate) return;
  InodeEvent& made = (plan.local.inodes.empty() ? plan.remote.begin()->second : plan.local).inodes.front();
  Inode inode{made.id, std::move(made.attributes)};
  summarize(inode);
  Encoder(out).put(inode);
}

}  // namespace

Errno MetadataServer::makeChange(Request& request, Bytes& out) {
  const std::pair key(request.client, request.once.number);
  if (under_way_.contains(key)) return EAGAIN;
  reserveIds();
  Plan plan({names_, locks_, config_.shape, config_.server, counters_}, seconds());
  const Errno error = plan.run(request.op, request.body);
  if (error == 0 && plan.remote.empty()) {
    commit(request, plan);
    describePlan(request.op, plan, out);
    return request.op == Op::kOpenForWriting ? describeChange(request.op, plan.subject, out) : 0;
  }
  if (error != 0 && error != Plan::kNeedsPeer) return error;
  if (under_way_.size() >= kMaxChangesUnderWay) return EAGAIN;
  under_way_.insert(key);
  fibers_->spawn([this, request, body = Bytes(request.body), plan = std::move(plan)]() mutable {
    request.body = body;
    coordinate(request, plan);
  });
  return kLater;
}

Stamp MetadataServer::commit(Request& request, const Plan& plan) {
  const Stamp stamp = nextStamp();
  for (const Record& record : plan.records) {
    if (log_.add(stamp, record)) journal_.add(Note::kRecord, stamp, record);
  }
  apply(plan.local, stamp);
  noteAnswered(request, plan.subject);
  for (uint64_t i = 0; i < plan.extra_operations; ++i) occupySlot(request);
  return stamp;
}

void MetadataServer::coordinate(Request& request, Plan& plan) {
  const ChangeId change{config_.server, next_change_++};
  undecided_.insert(change.number);
  std::map<uint32_t, Prepare> parts;
  std::vector<ServerLife> lives;
  Errno error = 0;
  const bool reached = tolerate(Fault::kUnavailable, [&] {
    error = fetch(change, request, plan, parts);
    if (error == 0) error = prepare(request, plan, parts, change, lives);
  });
  if (!reached) error = EAGAIN;

  Finish outcome{change};
  Bytes reply;
  if (error == 0) {
    outcome.stamp = commit(request, plan);
    describePlan(request.op, plan, reply);
    for (const ServerLife& life : lives) Encoder(reply).put(life);
    decided_[change.number] = outcome.stamp;
    journal_.add(Note::kDecided, outcome.stamp, change.number);
    journal_.flush();
  }
  undecided_.erase(change.number);
  Batch batch;
  for (const auto& [server, part] : parts) batch.send(*peers_[server], outcome);
  // A participant that is down keeps its locks, and asks for the outcome when it is back.
  bool finished = false;
  tolerate(Fault::kUnavailable, [&] { finished = batch.wait() == 0; });
  if (finished && decided_.erase(change.number) > 0) journal_.add(Note::kForgotten, change.number);
  answerLater(request, error == EDEADLK ? EAGAIN : error, reply);
  under_way_.erase({request.client, request.once.number});
}

// Runs the plan until it has seen all that it needs.
Errno MetadataServer::fetch(ChangeId change, const Request& request, Plan& plan, std::map<uint32_t, Prepare>& parts) {
  Errno error = 0;
  while ((error = plan.run(request.op, request.body)) == Plan::kNeedsPeer) {
    const auto [server, id, name, lock] = plan.question;
    if (lock) parts[server].locks.emplace_back(id, name);
    error = peers_[server]->call(Inspect{change, id, name, lock}, plan.sights[plan.question]);
    if (error != 0) break;
  }
  return error;
}

// Returns 0 only with the plan freshly run, and nothing waited for since.
Errno MetadataServer::prepare(const Request& request, Plan& plan, std::map<uint32_t, Prepare>& parts, ChangeId change,
                              std::vector<ServerLife>& lives) {
  const Bytes promised = encode(plan.remote);
  for (const auto& [server, effects] : plan.remote) parts[server].effects = effects;
  std::map<uint32_t, Prepared> replies;
  Batch batch;
  for (auto& [server, part] : parts) {
    part.change = change;
    batch.send(*peers_[server], part, Channel::readReply<Prepared>, &replies[server]);
  }
  if (const Errno error = batch.wait()) return error;
  for (const auto& [server, reply] : replies) {
    witness(reply.stamp);
    lives.push_back({server, reply.life});
  }
  const Errno error = plan.run(request.op, request.body);
  return error == Plan::kNeedsPeer || (error == 0 && encode(plan.remote) != promised) ? EAGAIN : error;
}

}  // namespace sheaf::simfs
