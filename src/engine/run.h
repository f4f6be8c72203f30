#pragma once

// A run's record in the ledger. Runs have names, such as "backup-<source>" or "prune", and of each
// name one is open at a time.

#include "base/fiber.h"
#include "engine/program.h"
#include "ledger/ledger.h"

namespace sheaf {

// Where a run keeps its stages, checkpoints and tables: the repository for a backup or a prune, and
// a scratch directory for a command that only reads the repository.
struct Workspace {
  Store& store;
  Ledger& ledger;
  Sealer& sealer;
  bool is_scratch = false;  // it may be lost at any time, in whole or in part
  // Throws unless the ledger is still the one that the store names. A lead asks before it deletes or publishes.
  std::function<void()> require_ledger = [] {};
};

// Fields are only appended, so that every release can list, name and give up the runs of all earlier ones.
struct Run {
  enum State : uint8_t {
    kOpen,
    kDecided,  // the last stage is committed; Program::conclude() has yet to return
    kClosed,
    kAborted,
  };
  std::string name;
  std::string id;  // random; its objects are "<kind>/<id>/..."
  std::string kind;
  Bytes parameters;  // in the ledger only if they are short: see withParameters()
  Time started;
  State state = kOpen;
  std::string stage_object;                // while it is open or decided; empty for the default start stage
  uint64_t stamp = 0;                      // of that stage
  Bytes result;                            // the last stage's state
  Counters counters;                       // of the stages that have ended
  uint32_t revision = 0;                   // of the form in which a run of its kind keeps its records
  std::string release = "0.2.0 or older";  // that opened it; those did not record it
  std::string parameters_object;           // the key of long parameters in the store
  // Releases before 0.6.0 cannot read a record that has any of the following.
  uint64_t serial = 0;               // counts the runs of its name in one ledger, whatever the clocks say
  std::vector<std::string> earlier;  // the ids of the last few of those, which have all ended
  uint64_t epoch = 0;                // drawn whenever it goes back to a resume point
  std::string result_object;         // the key of a long result in the store
  // Nor can 0.6.0 read one that has this.
  std::string background_tasks_object;  // the plan of the background tasks that are out (engine/background_lane.h)

  void encodeTo(Encoder& out) const;
  // Whether this record shows that the run with that id has ended.
  bool showsEndOf(const std::string& other) const;

  bool live() const { return state == kOpen || state == kDecided; }
  // Whether this release keeps runs of that kind in the same form. If not, it can read none of the run's parameters,
  // stages and result, and can only name the run or give it up. The revisions are listed in run.cpp.
  bool legible() const;
};

// The latest run of that name, and of every name.
std::optional<Run> findRun(Workspace& workspace, const std::string& name);
std::vector<Run> listRuns(Workspace& workspace);

// A listing that lacks a run proves nothing, so the ledger also has one key with the name of every run that was ever
// opened. Nothing unless that key and the record of each of those names have answered.
std::optional<std::vector<Run>> listRunsForCertain(Workspace& workspace);
// Adds to that key, before a run of the name is open. A name there without a record looks like a loss, so it first gets
// a record without an id, which stands for no run.
void noteRunName(Workspace& workspace, const std::string& name);
// Makes that key anew, from a listing.
void rebuildRunNames(Workspace& workspace);

// Leaves a record among the runs that no release before 0.6.0 can read, and makes those of the live runs so too. An old
// prune reads the config only as it starts, but it lists the runs before it takes anything for dead.
// It does nothing if all that, and `meanwhile`, was done before.
void shutOutOldReleases(Workspace& workspace, const std::function<void()>& meanwhile);

// Opens a run, whose program is first asked to advance() from `start`, and returns it. If one of
// that name is live, returns that one instead. Another may open and close just before, so choose
// what to build on (a base snapshot, say) in the first advance(), not here.
// The ledger's answer can be lost, so the run may have ended by now, and others may have followed it. The latest is
// returned then, and `id` must not be offered again.
// A `start` of its own is only for a scratch workspace: prune could remove it before the run is open.
Run openRun(Workspace& workspace, const std::string& name, const std::string& kind, Bytes parameters,
            const Stage& start = {}, const std::string& id = randomName());

// However long they are, and of whatever revision.
Bytes loadParameters(Workspace& workspace, const Run& run);
// Throws if a live run is of another revision, and names its release and the ways on.
void requireLegible(const Run& run);
// The run as a Job needs it, with its parameters however long they are. It must be legible.
Run withParameters(Workspace& workspace, Run run);

// For the run that is about to be decided. A long result goes to the store, where it stays until the next prune.
void setResult(Workspace& workspace, Run& run, Bytes result);
Bytes loadResult(Workspace& workspace, const Run& run);

// Gives up the open run, after which it can commit nothing. False if there was none, or `id` is given and is not its.
bool abortRun(Workspace& workspace, const std::string& name, const std::string& id = {});
// Gives up a decided run whose conclusion cannot be finished. A lead may yet publish, so the ledger forgets the run's
// id: prune then takes the care that it takes with any run that it does not know.
bool disownRun(Workspace& workspace, const Run& run);
// The same for an open run, which keeps what it has stored.
bool forgetRun(Workspace& workspace, const std::string& name);
// Replaces the records that cannot be read with those of aborted runs, and counts them.
size_t abortDamagedRuns(Workspace& workspace);

// The stage that a live run is in. Throws Error(kNotFound) if it has moved on and been cleaned up.
Stage loadStage(Workspace& workspace, const Run& run);

// The caps on the run of that name, over all of its jobs. A change takes hold within seconds.
Limits readLimits(Workspace& workspace, const std::string& name);
void writeLimits(Workspace& workspace, const std::string& name, const Limits& limits);

}  // namespace sheaf
