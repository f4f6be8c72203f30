#pragma once

// What metadata and data servers share: connections, the model of time, the journal, and making no
// change twice. A request is carried out when it arrives, and its reply is held until it is due.

#include <absl/container/flat_hash_map.h>

#include <list>

#include "simfs/server/config.h"
#include "simfs/server/journal.h"
#include "simfs/server/outbox.h"
#include "simfs/truth/event.h"

namespace sheaf::simfs {

struct Request {
  Op op = Op::kHello;
  uint32_t tag = 0;
  ByteView body;
  uint64_t client = 0;
  Once once;  // of a change
  Instant arrival;
  Instant due;
  bool is_free = false;  // see kFreeReply
  std::shared_ptr<Outbox> outbox;
};

class Server {
 public:
  // A handler's result if it will call answerLater().
  static constexpr Errno kLater = -1;

  virtual ~Server() = default;
  // Recovers its state, and serves until it is cancelled or its journal fails.
  void run(Listener& listener);

 protected:
  Server(State state, Config config);

  // Appends the reply's body to `out`. It must not wait.
  virtual Errno handle(Request& request, Bytes& out) = 0;
  // The reply to a change that has been made, to the object `id`.
  virtual Errno describeChange(Op op, Id id, Bytes& out) = 0;
  // `end` is the offset in the journal after the entry.
  virtual void recover(Note note, Decoder& body, uint64_t end) = 0;
  virtual void settingsChanged() {}
  // Starts what runs beside the requests.
  virtual void start(Group& /*fibers*/) {}
  // Whether every change before this stamp is in the journal.
  virtual bool completeTo(Stamp /*stamp*/) const { return true; }
  virtual void addStats(Stats& /*stats*/) const {}

  // Makes the request take one more operation's time, in the slot that is free first.
  void occupySlot(Request& request);
  // Notes that a change has been made. It belongs in the same block of the journal as the change.
  void noteAnswered(const Request& request, Id id);
  // Records, for the judge, which faults the settings hold now.
  void noteFaults(bool upsets_log, std::optional<Stamp> down_since = std::nullopt);
  static void answerLater(const Request& request, Errno error, ByteView body);

  // By this server's skewed clock.
  int64_t seconds() const;
  Stamp nextStamp();
  // For Op::kGetChangeTime. Replaying the journal gives the same times again.
  void noteChange(Id id, Stamp stamp) {
    changed_[id] = static_cast<int64_t>(stamp) + settings_.clock_skew_ms * 1'000'000;
  }
  int64_t changeTime(Id id) const { return changed_.contains(id) ? changed_.at(id) : 0; }
  void witness(Stamp stamp) { clock_ = std::max(clock_, stamp); }

  const State state_;
  const Config config_;
  const Generator generator_;
  Settings settings_;
  Journal journal_;
  Stats stats_;

 private:
  struct Answers {
    using Changes = std::deque<std::pair<uint64_t, Id>>;
    Changes::iterator firstFrom(uint64_t number);

    uint64_t oldest = 0;
    Changes changes;  // by number; nearly all come in order
  };

  struct Connection {
    static constexpr size_t kOpensKept = 8192;

    Instant heard;
    std::deque<Id> opened;
  };

  void recoverNote(Note note, ByteView body, uint64_t end);
  void serve(Stream& stream);
  void receive(Stream& stream, const std::shared_ptr<Outbox>& outbox, Connection& connection);
  Errno dispatch(Request& request, Bytes& out);
  Errno change(Request& request, Bytes& out);
  Errno control(Request& request, Bytes& out);
  Errno sendHistory(const GetHistory& request, Bytes& out);
  std::vector<Id> lastOpens(Duration silence) const;
  Stats currentStats() const;
  void adopt(Settings settings);
  void remember(uint64_t client, Once once, Id id);
  void syncOnDemand();
  void noteFreezes();

  const Instant started_ = now();
  // When each slot is free again. Operations are equally long, so the next in the ring is the first.
  std::vector<Instant> slots_;
  size_t next_slot_ = 0;
  Stamp clock_ = 0;
  absl::flat_hash_map<Id, int64_t> changed_;
  absl::flat_hash_map<uint64_t, Answers> answers_;
  std::list<std::weak_ptr<Connection>> connections_;
  uint64_t durable_ = 0;
  uint64_t wanted_durable_ = 0;
  Signal sync_wanted_;
};

// The server that the state directory was made for. `network` reaches the other servers.
std::unique_ptr<Server> makeMetadataServer(const State& state, const Config& config, Network& network);
std::unique_ptr<Server> makeDataServer(const State& state, const Config& config);

}  // namespace sheaf::simfs
