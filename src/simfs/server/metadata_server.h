#pragma once

#include <absl/container/flat_hash_set.h>

#include "simfs/client/channel.h"
#include "simfs/server/change_log.h"
#include "simfs/server/client_caches.h"
#include "simfs/server/id_reserve.h"
#include "simfs/server/plan.h"
#include "simfs/server/server.h"

namespace sheaf::simfs {

class MetadataServer : public Server {
 public:
  MetadataServer(const State& state, const Config& config, Network& network);

 private:
  static constexpr size_t kMaxChangesUnderWay = 4096;

  // metadata_server.cpp: requests that change nothing, and the state.
  Errno handle(Request& request, Bytes& out) override;
  Errno describeChange(Op op, Id id, Bytes& out) override;
  void recover(Note note, Decoder& body, uint64_t end) override;
  void settingsChanged() override { log_.adopt(settings_); }
  void start(Group& fibers) override;
  bool completeTo(Stamp stamp) const override { return !locks_.preparedBefore(stamp); }
  void addStats(Stats& stats) const override { log_.addStats(stats); }

  Errno readInode(Op op, Id id, Bytes& out);
  Errno checkStripe(Id directory) const;
  Errno lookUp(Request& request, Bytes& out);
  Errno describe(Request& request, Bytes& out);
  void charge(Request& request, bool cached);
  Errno list(const List& request, Bytes& out) const;
  Errno serveLog(const LogRequest& request, Bytes& out);
  void apply(const Effects& effects, Stamp stamp);
  // Each change that is under way may yet take one.
  void reserveIds() { ids_.extendTo(counters_.objects + kMaxChangesUnderWay + 1); }

  // coordinator.cpp: changes.
  Errno makeChange(Request& request, Bytes& out);
  Stamp commit(Request& request, const Plan& plan);
  void coordinate(Request& request, Plan& plan);
  Errno fetch(ChangeId change, const Request& request, Plan& plan, std::map<uint32_t, Prepare>& parts);
  Errno prepare(const Request& request, Plan& plan, std::map<uint32_t, Prepare>& parts, ChangeId change,
                std::vector<ServerLife>& lives);

  // participant.cpp: parts of changes that other servers coordinate.
  Errno servePeer(Request& request, Bytes& out);
  void finish(const Finish& request);
  void resolveOldHolds();

  Namespace names_;
  Locks locks_;
  ChangeLog log_;
  ClientCaches caches_;
  IdReserve ids_{state_};
  Plan::Counters counters_;
  std::vector<std::unique_ptr<Channel>> peers_;
  Group* fibers_ = nullptr;
  // A random start keeps a restarted server from using a number again.
  uint64_t next_change_ = randomNumber();
  absl::flat_hash_set<uint64_t> undecided_;
  absl::flat_hash_map<uint64_t, Stamp> decided_;                  // until every participant has finished
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> under_way_;  // by client and request number
};

}  // namespace sheaf::simfs
