#pragma once

#include <bitset>
#include <deque>
#include <list>

#include "engine/frame.h"
#include "engine/walker_messages.h"

namespace sheaf {

// A walker's line to its daemon, and what outlasts its stages.
struct DaemonConnection {
  FrameStream frames;
  SharedBufferPool buffers;
  std::map<uint64_t, Buffer> lent;  // by slot, until the daemon has stored them
  WalkerSetup setup;
  uint64_t queued = 0;
  uint64_t running = 0;
  uint64_t tasks_run = 0;
  bool ready = false;
  Intake intake;
  std::shared_ptr<OutageClock> outages = std::make_shared<OutageClock>();

  void send(WalkerMessage message, ByteView payload = {});
  void sendObject(Object object);
  WalkerOrder receive();
  size_t lentBytes() const;
};

// One walker's work in one stage: its queue, its running tasks, and the reports of both.
class TaskRunner {
 public:
  TaskRunner(DaemonConnection& daemon, Program& program, Services& services, Stage stage);
  ~TaskRunner();

  void obey(WalkerOrder order);
  // Ends only by an exception.
  void run();

 private:
  struct Entry {
    HeldTask held;
    bool reported = false;        // the daemon knows it
    bool has_failed = false;      // here, for lack of a server
    std::optional<Meter> server;  // Worker::serverOf(), once it has been asked
    bool is_weighed = false;      // in `weight_at_`
    Instant started;
    bool is_late = false;  // it runs, and does not count against the width
    uint64_t ticket = 0;   // of the intake

    size_t bytes() const { return sizeof(Entry) + held.task.state.size(); }
  };
  using Running = std::list<Entry>;

  void dispatch();
  void retryDeferred();
  void shareIfAsked();
  bool shareKnown();
  void handBack();
  bool hasBacklog() const;
  bool canStart() const;
  void enqueue(Entry entry);
  void defer(Entry entry);
  void dropFailure(const Entry& entry);
  bool isFull() const;
  bool chooseNext();
  bool passSpawners();
  bool passLaggards();
  void passStalledServers();
  size_t extraWidth() const;
  void startNewest(Group& steps);
  void runTask(Running::iterator entry);

  void askForCredit();
  void reportDelays();
  void leaveIfHeldUp();
  void deliver();
  bool reportDue() const;
  void report(uint64_t starting = 0);
  void sendObjects(std::vector<Object> objects);

  DaemonConnection& daemon_;
  Stage stage_;
  Output output_;

  std::deque<Entry> queue_;  // oldest first
  Running running_;
  std::vector<Entry> deferred_;     // could not reach a server
  std::vector<Entry> leaving_;      // to be handed back in the next report
  std::vector<uint64_t> returned_;  // to be handed back at once
  std::vector<uint64_t> finished_;
  uint64_t next_number_ = 2;
  uint64_t known_below_ = 0;  // of its own numbers; a report that is still on its way does not count
  size_t busy_weight_ = 0;
  std::map<Meter, size_t> weight_at_;  // of the running tasks, but for those begun since a server last lagged
  size_t late_weight_ = 0;             // of that
  std::vector<Meter> stalled_;
  size_t stalled_calls_ = 0;
  size_t running_bytes_ = 0;
  size_t waiting_bytes_ = 0;  // of `queue_` and `deferred_`
  size_t failed_bytes_ = 0;   // of the tasks that have failed here, also while they are tried again
  size_t failed_tasks_ = 0;
  std::bitset<256> spawning_kinds_;  // of which a task has spawned more than it held
  size_t sending_bytes_ = 0;

  bool share_ = false;
  WindDown wind_down_ = WindDown::kNone;
  bool fed_ = false;  // it has had a queue since it last ran dry
  bool running_dry_ = false;
  bool report_now_ = false;
  bool unreported_ = false;
  Instant keep_until_;
  Instant retry_at_;
  bool has_recovered_ = false;  // a task that had failed, since the last retry
  Instant report_at_;
  std::optional<Failure> unreachable_;
  std::exception_ptr failure_;
  Signal changed_;
  Signal returning_;
  Signal ordered_;
  Budget delivery_{1};
};

}  // namespace sheaf
