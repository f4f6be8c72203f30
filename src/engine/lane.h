#pragma once

#include "engine/allowance.h"
#include "engine/frame.h"
#include "engine/lane_messages.h"
#include "engine/uploader.h"

namespace sheaf {

// What the lanes of one job share. With the lanes' own tasks it is the shard's state, and is
// consistent whenever a fiber waits.
struct Floor {
  Host& host;
  Trouble& trouble;
  Uploader& uploader;
  WalkerSetup setup;
  Limits limits;
  uint64_t stamp = 0;
  Bytes stage;
  std::vector<Task> pool;  // tasks that no walker holds, oldest first
  Results results;
  uint64_t tasks_reported = 0;      // over all shards
  std::map<Bytes, unsigned> blame;  // by encoded task, for the deaths of careful walkers
  // What a task found missing or unsound. It counts only if the shard is still this job's.
  std::optional<Failure> damage;
  std::function<void()> changed;
  Credit unspent;             // to go back to the lead
  bool credit_asked = false;  // since the lead was last told
};

// The daemon's side of one walker: it mirrors the walker's tasks, and replaces it when it dies.
class Lane {
 public:
  explicit Lane(Floor& floor) : floor_(floor) {}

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
  // How many tasks it has run since its last report.
  uint64_t unreported() const { return unreported_; }
  void copyTasks(std::vector<Task>& out) const;

  void give(std::vector<Task> tasks);
  void askToShare();
  void askToReport();
  Account& account() { return account_; }
  // Tells the walker of the floor's limits, and of its credit.
  void poke();
  // Forgets the tasks, and replaces the walker.
  void abandon();

 private:
  enum class End : uint8_t { kDied, kStuck, kAbandoned };

  End serve(Stream& stream);
  void sendOrders(FrameStream& frames);
  End receiveMessages(FrameStream& frames);
  void apply(Report report);
  void takeBack(const std::vector<uint64_t>& numbers);
  void bury(End end, bool crashed);

  Floor& floor_;
  std::map<uint64_t, Task> tasks_;
  uint64_t next_number_ = 1;
  WalkerOrder order_;
  bool order_due_ = false;
  Signal wake_;

  // Of the present walker.
  bool ready_ = false;
  bool abandoned_ = false;
  bool dry_ = false;
  bool reporting_ = false;
  bool unreachable_ = false;
  bool productive_ = false;
  Account account_;
  uint64_t stamp_ = 0;
  uint64_t queued_ = 0;
  uint64_t unreported_ = 0;
  uint64_t running_alone_ = 0;
  std::optional<Failure> failure_;

  // Of its predecessors.
  unsigned crash_blame_ = 0;
  unsigned kill_blame_ = 0;
  unsigned stillborn_ = 0;
  Duration patience_ = kWalkerSilence;
};

}  // namespace sheaf
