#pragma once

// Writes the catalogs of some snapshots anew, with only some of their names, and with the same ContentRefs. Erasing and
// extracting are such programs (journal/filtered-catalogs.md). Each is a run of the repository:
//
// 1. What is chosen is decided for each snapshot by itself, in tables whose rows have sets of snapshots.
// 2. No manifest is stored before check's audit has read the new catalogs back, and has come to the same counts.
// 3. Nothing changes for a reader before the run is decided, so until then it can be given up.
// 4. While it is open, prune keeps everything.

#include "upkeep/filter/state.h"

namespace sheaf::filter {

class Filter : public Program {
 public:
  void advance(Stage& stage) final;
  std::string rowOf(const Stage& stage) const final;
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) final;

  // On the lead. It sets the `info` and `stays` of the snapshots, or a refusal.
  virtual void begin(State& state) = 0;
  // Likewise, once kCounts tells what is chosen. False if nothing is to be written.
  virtual bool approve(const Stage& stage, State& state) = 0;
  // In a walker: the id of a new snapshot; and the last word on its manifest, which returns what conclude() needs of
  // it.
  virtual std::string idFor(const SnapshotInfo& original) = 0;
  virtual Bytes prepare(Snapshot snapshot, const SnapshotInfo& original, const Counts& counts) = 0;
  // The state of the last stage.
  virtual Bytes result(const Stage& stage, const State& state) = 0;

  std::vector<Counts> counts(const Stage& stage, const State& state);
  // By their places. None after a refusal.
  void forEachPrepared(const Stage& last, const std::function<void(ByteView)>& visit);

  Repository& repository;
  Services& services;
  const Selection selection;

 protected:
  Filter(Repository& repository, Services& services, Selection selection)
      : repository(repository), services(services), selection(std::move(selection)) {}
};

}  // namespace sheaf::filter
