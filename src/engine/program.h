#pragma once

// What the engine runs: a backup, a restore, a check or a prune. A run is a series of stages. In
// each, tasks run in any order on any walker, read the tables that earlier stages left, and write
// rows. Between stages the lead asks the program what comes next.

#include <memory>

#include "base/throttle.h"
#include "engine/outage_clock.h"
#include "engine/step.h"
#include "table/reader.h"

namespace sheaf {

// Background tasks are the tasks of a stage that the run does not wait for. They go on beside the following stages, on
// walkers of their own, and get of each server and cap only what those stages leave. They see the tables and the state
// as they were when they were sent. Their rows carry the stamp of that time, and no stage sees them before they are
// awaited.
enum class BackgroundTasks : uint8_t {
  kNone,     // set by the program to give up those that are out, with all that they have written
  kSent,     // likewise: this stage's tasks are background tasks. They replace any that are out.
  kOut,      // set by the engine once they are sent
  kAwaited,  // by the program: this stage has no tasks. It ends with the background tasks, and has their rows and
             // counters.
};

struct Stage {
  std::string name;                 // the phase that users see
  uint64_t stamp = 1;               // the engine adds one for each stage
  Bytes state;                      // the program's own; small
  std::vector<Task> tasks;          // empty when advance() is called
  Tables tables;                    // the engine adds what each stage wrote
  Counters counters;                // likewise; they run on through the stages
  bool last = false;                // the run is over, and `state` is its result
  bool bundles_packs = false;       // jobs then join them, and say where in kPackPlacesTable (repository/bundles.h)
  bool is_cold = false;             // and keep those of chunks apart, in bundles for tape
  bool outlives_ledger = false;     // the lead then keeps resume points (engine/resume_points.h)
  uint64_t resume_interval_ms = 0;  // so often; the engine sets it
  uint64_t merge_fan_in = 64;       // how many overlapping segments one merge may read; the engine sets it by the store
  // The snapshot that it is to become, if any. Its resume points are void once one with that number is listed.
  std::string source;
  uint64_t sequence = 0;
  BackgroundTasks background_tasks = BackgroundTasks::kNone;
  // None of their segments may outlive the run. Jobs store those as they do checkpoints (store/key.h).
  std::vector<TableId> working_tables;

  bool hasWork() const { return !tasks.empty() || background_tasks == BackgroundTasks::kAwaited; }
};

// What a job has seen of calls that never return.
enum class Hangs : uint8_t {
  kNone,
  kSuspected,  // a walker was stuck
  kProved,     // one has asked to be replaced
};

// What a process offers to the program. It outlives programs and workers.
struct Services {
  std::string run;      // the run's id, which the keys of its objects hold
  Sealer& sealer;       // of the store that holds the run's tables
  SegmentCache& cache;  // likewise
  // On the lead: the time by which to date a result (engine/run_clock.h).
  std::function<Time()> clock = wallClock;
  // There too: the latest that it may be. That clock stands still while no job works.
  std::function<Time()> latest_time = wallClock;
  Hangs hangs = Hangs::kNone;  // in a walker: as it started
  std::shared_ptr<OutageClock> outages = std::make_shared<OutageClock>();
  // In Program::conclude(): throws unless the ledger still has the run's decision.
  std::function<void()> require_decided = [] {};
};

// How near a run's deadline is. A program may use that to end early, with what it has.
enum class WindDown : uint8_t { kNone, kBegun, kAtOnce };

// What a run leaves to the filesystem's other users (journal/a-short-queue.md).
enum class Greed : uint8_t {
  // --no-greedy: users of servers that answer in well under a millisecond are spared too, and no deadline makes it
  // push.
  // That costs up to a third of the speed there, so it is for sites where users matter more than the run's length.
  kNone,
  // --greedy: it gains up to a third of the speed, but users wait tens of times as long. It is for an empty filesystem.
  kGreedy,
  kUsual,
};

// What holds a whole run back. 0 is no cap.
struct Limits {
  uint64_t operations_per_second = 0;  // to each metadata server
  uint64_t bytes_per_second = 0;
  WindDown wind_down = WindDown::kNone;
  Greed greed = Greed::kUsual;

  bool capped() const { return operations_per_second > 0 || bytes_per_second > 0; }
  bool operator==(const Limits&) const = default;
};

// Runs the tasks of one stage in one walker, many at a time, each on its own fiber.
class Worker {
 public:
  virtual ~Worker() = default;

  // The total weight of the tasks that may run at once.
  virtual size_t width() const = 0;
  // Told while a server stalls, and once after. Tasks of `extra_width` more weight then run, beside those that wait for
  // it, so what tasks share must grow too.
  virtual void noteStall(bool /*stalls*/, size_t /*extra_width*/) {}
  // Error(kUnavailable) puts the task back, to be tried later or elsewhere. Any other exception
  // stops this job, and leaves the run to be resumed.
  virtual void run(const Task& task, Step& step) = 0;
  // Called instead of run() for a task that keeps killing its walker: spawn its halves, or report
  // its one entry as an error. By default it is run again, and if that goes on killing walkers the job stops.
  virtual void salvage(const Task& task, Step& step);
  // Called before finished tasks are reported: hand the sink all that their rows refer to. It must
  // not wait. Counters that belong to no one task go to `step`.
  virtual void flush(Step& /*step*/) {}
  // Called after flush(), before the report leaves: make effects outside the store durable. May wait.
  virtual void sync() {}
  // Told with each order that it gets, while its tasks run.
  virtual void windDown(WindDown /*level*/) {}
  // Whether a task waits for a call that the winding down no longer allows, or too many calls have been left behind.
  // If that lasts, the walker is replaced, since a system call cannot be given up.
  virtual bool isHeldUp() const { return false; }
  // What holds its work to the run's caps, if they apply.
  virtual Throttle* throttle() { return nullptr; }
  // The server that most of the task's calls go to, or kByteMeter if it cannot tell.
  virtual Meter serverOf(const Task& /*task*/) const { return kByteMeter; }
};

// What becomes of an open run when a command asks for a run of the same name.
struct Resumption {
  enum Answer : uint8_t {
    kResume,
    kFinishFirst,  // it is sound but out of date: finish it, and then open a new run
    kReplace,      // it is of no use any more: give it up, and open a new run
    kRefuse,       // it holds work that only the user may give up
  };
  Answer answer = kResume;
  std::string reason;           // for the user; with kRefuse, it says what differs
  Fault fault = Fault::kUsage;  // of a refusal
};

class Program {
 public:
  virtual ~Program() = default;

  // In the command, on a program made with the parameters that the command asks for. The open run began with
  // `begun`, and keeps those if it goes on. `stage.counters` holds all that is acknowledged. It changes nothing.
  virtual Resumption mayResume(ByteView begun, const Stage& stage) = 0;
  // On the lead: turns the stage that has ended into the next, by setting `name`, `state` and
  // `tasks` or `background_tasks`, or `last`. Otherwise it is called again at once, so empty stages cost nothing.
  // A result may be lost and the call repeated, also on another job; Error(kUnavailable) repeats it.
  virtual void advance(Stage& stage) = 0;
  // For reports: the row of its stage table that has planned the stage's tasks, or else the phase.
  virtual std::string rowOf(const Stage& stage) const { return stage.name; }
  // In each walker. `stage` has no tasks; it and `sink` outlive the worker.
  virtual std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) = 0;
  // In a job, while other machines find the source silent: whether a server is silent here too, if that can be asked
  // without any work.
  virtual bool findsServerSilent() { return false; }
  // On the lead, beside a stage's tasks, and cancelled when they are done. Two may overlap.
  virtual void accompany(const Stage& /*stage*/) {}
  // Once the last stage is committed in the ledger: make the result known. It is
  // repeated until it has returned once, and no other run of the same name starts before.
  virtual void conclude(const Stage& /*last*/) {}
  // After that: remove what a prune would remove too. It gets a few seconds, and its failures do not count.
  virtual void tidy(const Stage& /*last*/) {}
};

// Advances from a stage that has ended to the next one with work, or to the last.
void advanceStage(Program& program, Stage& stage);

// Made once in every job and walker. `kind` and `parameters` are the run's (engine/run.h).
using ProgramFactory =
    std::function<std::unique_ptr<Program>(const std::string& kind, ByteView parameters, Services& services)>;

}  // namespace sheaf
