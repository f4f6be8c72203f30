#pragma once

// Tasks that wait for bundles on tape (docs/tape.md). Such a task is set aside in a table, and the run stays at its row
// of the stage table until rounds have taken up all of them. Nothing here recalls: see restore/recall.h.

#include "restore/plan.h"

namespace sheaf::restoring {

// Sets `task` aside until those have arrived. The tasks of one bundle then run in the order of `rank`, which is unique.
void awaitBundles(Step& step, const std::vector<Store::Entry>& bundles, const Task& task, ByteView rank);
// The task kTakeUp.
void takeUpWaiting(TableReader& waiting, const KeyRange& range, Step& step);

// False also if it is lost or damaged, which its tasks will tell.
bool isOnTape(Store& store, const std::string& bundle);

struct AwaitedBundle {
  Bytes row;  // another if it is awaited a second time
  Store::Entry object;
};

// The first of those that a committed stage waits for: one, and as many more as fit in `bytes`. Nothing while a merge
// has some of their rows.
std::optional<std::vector<AwaitedBundle>> recallWindow(SegmentCache& scratch, const Stage& stage, uint64_t bytes);

// In the run's workspace, while its command has no --recall. The waiting tasks then run with what is online.
std::string noRecallKey(const std::string& run);

// The lead's part.
class Rounds {
 public:
  Rounds(Store& store, Services& services, uint64_t window_bytes)
      : store_(store), services_(services), window_bytes_(window_bytes) {}

  // Plans the next round, and sleeps until there is something for it to do. False if nothing is awaited.
  bool plan(Stage& stage, Progress& progress);

 private:
  std::vector<Bytes> arrivedOf(const std::vector<AwaitedBundle>& window);
  bool isGivenUp();

  Store& store_;
  Services& services_;
  uint64_t window_bytes_;
  Instant next_look_;
};

}  // namespace sheaf::restoring
