#pragma once

#include <variant>

#include "engine/allowance.h"
#include "engine/cache/remote_reads.h"
#include "engine/frame.h"
#include "engine/row_combiner.h"
#include "engine/uploader.h"
#include "engine/walker_messages.h"

namespace sheaf {

// What the walkers of a job need.
struct PoolSetup {
  Host& host;
  Store& store;
  Sealer& sealer;
  Reachability& reachability;
  CreditRelay& credit;
  WalkerSetup walker;
  RunCache* cache = nullptr;
  const std::optional<Instant>* deadline = nullptr;
};

// What the connections of one pool share. With their own tasks it is the shard's state, and is
// consistent whenever a fiber waits.
struct PoolState : PoolSetup {
  Uploader& uploader;
  RowCombiner rows{sealer, walker.run};  // they belong to `results`
  uint64_t stamp = 0;
  Bytes stage;
  bool bundles_packs = false;
  bool is_cold = false;
  std::vector<TableId> working_tables;
  std::vector<Task> unassigned;  // tasks that no walker holds, oldest first
  Results results;
  uint64_t tasks_run = 0;           // over all shards
  std::map<Bytes, unsigned> blame;  // by encoded task, for the deaths of isolating walkers
  // What a task found missing or unsound. It counts only if the shard is still this job's.
  std::optional<Failure> damage;
  std::function<void()> changed;
  std::function<void()> renew_intake;

  void sealRows() {
    for (Object& object : rows.seal(results, working_tables)) uploader.addAtOnce(std::move(object));
  }
};

// The daemon's side of one walker: it mirrors the walker's tasks, and replaces it when it dies.
class WalkerConnection {
 public:
  explicit WalkerConnection(PoolState& state) : state_(state) { state.credit.add(credit_); }

  // Ends only by a lasting error.
  void run();

  bool ready() const { return ready_; }
  bool busy() const { return !tasks_.empty(); }
  // Whether it will soon be idle.
  bool dry() const { return dry_ && busy(); }
  // Whether an answer to askToShare() or askToReport() is due.
  bool asked() const { return order_.share; }
  bool reporting() const { return reporting_; }
  uint64_t queued() const { return busy() ? queued_ : 0; }
  uint64_t running() const { return busy() ? running_ : 0; }
  void listTasks(std::vector<const Task*>& out) const;

  void give(std::vector<Task> tasks);
  void askToShare();
  void askToReport();
  // Forgets the tasks, and replaces the walker.
  void abandon();
  // How many more bytes of objects it may make, if there is a limit.
  void limitIntake(std::optional<uint64_t> room);

 private:
  enum class End : uint8_t { kDied, kOutOfMemory, kStuck, kAbandoned };

  void sendOrderSoon();
  End serve(Process& walker);
  void sendOrders(FrameStream& frames);
  static void sendAnswers(FrameStream& frames, ReadAnswerer& reads);
  End receiveMessages(FrameStream& frames, Process& walker, ReadAnswerer& reads);
  void upload(Object object);
  Buffer borrow(Process& walker, SharedObject object);
  // Whether the walker may go without finishing a task.
  bool isExcused(const WalkerMessage& message) const;
  void apply(Report report);
  void takeBack(const std::vector<uint64_t>& numbers);
  void reclaimTasks(End end, bool crashed);

  PoolState& state_;
  std::map<uint64_t, Task> tasks_;
  uint64_t next_number_ = 1;
  WalkerOrder order_;
  OutageOrder told_of_outages_;
  bool order_due_ = false;
  Signal wake_;

  // Of the present walker.
  std::shared_ptr<std::monostate> life_;  // uploads may outlast it
  bool ready_ = false;
  bool abandoned_ = false;
  bool dry_ = false;
  bool reporting_ = false;
  bool unreachable_ = false;
  bool productive_ = false;
  CreditRelay::Walker credit_{.notify = [this] { sendOrderSoon(); }};
  uint64_t stamp_ = 0;
  uint64_t queued_ = 0;
  uint64_t running_ = 0;
  uint64_t borrowed_ = 0;  // slots of its shared memory
  uint64_t running_alone_ = 0;
  uint64_t received_ = 0;  // bytes of objects
  std::optional<uint64_t> intake_;
  std::optional<Failure> failure_;

  // Of its predecessors.
  unsigned crash_blame_ = 0;
  unsigned kill_blame_ = 0;
  unsigned failed_starts_ = 0;
  bool could_not_start_ = false;  // for lack of a server
  Duration patience_ = kWalkerSilence;
};

}  // namespace sheaf
