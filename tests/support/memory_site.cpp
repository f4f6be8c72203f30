#include "support/memory_site.h"

#include "backup/run/table_ids.h"
#include "base/retry.h"
#include "engine/local.h"
#include "store/key.h"
#include "support/night_digest.h"

namespace sheaf {
namespace {

// No correct run comes near this, so a test that would loop fails instead.
constexpr size_t kMostStages = 2000;

bool repeats(MemorySite& site) {
  return site.repeat_share > 0 && std::bernoulli_distribution(site.repeat_share)(site.filesystem.random);
}

class RepeatingWorker : public Worker {
 public:
  RepeatingWorker(MemorySite& site, std::unique_ptr<Worker> worker) : site_(site), worker_(std::move(worker)) {}

  size_t width() const override { return worker_->width(); }
  void run(const Task& task, Step& step) override {
    if (site_.deadly(task)) return worker_->salvage(task, step);
    if (Step lost(step.stamp()); repeats(site_)) worker_->run(task, lost);
    // As a walker does.
    while (site_.filesystem.data_server_down || site_.filesystem.metadata_server_down) {
      if (tolerate(Fault::kUnavailable, [&] { worker_->run(task, step); })) return;
      step = Step(step.stamp());
      sleepFor(1s);
    }
    worker_->run(task, step);
  }
  void flush(Step& step) override { worker_->flush(step); }

 private:
  MemorySite& site_;
  std::unique_ptr<Worker> worker_;
};

class WatchedProgram : public Program {
 public:
  WatchedProgram(MemorySite& site, Program& program, Services& services, std::vector<std::string>& stages)
      : site_(site), program_(program), services_(services), stages_(stages) {}

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override {
    site_.before_planning(stage, services_);
    if (repeats(site_)) {
      Stage lost = stage;
      program_.advance(lost);
    }
    program_.advance(stage);
    noteIfCutsAreTaken(stage, site_.filesystem);
  }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    stages_.push_back(stage.name);
    if (stages_.size() > kMostStages) fail(Fault::kFailed, "the run does not end");
    site_.before_stage(stage);
    return std::make_unique<RepeatingWorker>(site_, program_.makeWorker(stage, sink));
  }
  void accompany(const Stage& stage) override { program_.accompany(stage); }
  void conclude(const Stage& last) override {
    if (repeats(site_)) program_.conclude(last);
    program_.conclude(last);
  }
  void tidy(const Stage& last) override { program_.tidy(last); }

 private:
  MemorySite& site_;
  Program& program_;
  Services& services_;
  std::vector<std::string>& stages_;
};

}  // namespace

void noteIfCutsAreTaken(const Stage& stage, MemoryFilesystem& filesystem) {
  if (stage.name == "reading logs" && decode<BackupState>(stage.state).cursor.row == "catch-up/read")
    filesystem.noteCuts();
}

MemorySite::MemorySite(uint64_t seed, const MemoryFilesystem::Options& options)
    : filesystem(seed, options),
      repository(*store, *ledger, {Bytes(32, 'k')}),
      parameters{.name = "memory",
                 .location = "/memory",
                 .identity = "memory",
                 .exclude_caches = options.tag_share > 0,
                 .reader = "sheaf"} {}

MemorySite::Night MemorySite::backUp() {
  const Oracle oracle(filesystem, parameters.excludes);
  const std::unique_ptr<Source> source = make_source(filesystem);
  SegmentCache cache(*store, repository.sealer());
  Services services{randomName(), repository.sealer(), cache, leads_clock};
  parameters.started = wallClock();
  Workspace workspace{*store, *ledger, repository.sealer()};
  if (deadline) changeDeadline(workspace, services.run, [&](Deadline& stored) { stored = *deadline; });
  const std::unique_ptr<Program> backup = makeBackup(repository, *source, parameters, services, omitted_rule);
  Night night;
  WatchedProgram program(*this, *backup, services, night.stages);
  const Stage last = runLocally(program, {}, services, *store);
  night.info = decode<BackupState>(last.state).result;
  night.counters = last.counters;
  night.broken = oracle.check(repository, night.info);
  // A new walk would hide a fault of the first.
  const std::string reason = decode<BackupState>(last.state).rescan_reason;
  if (decode<BackupState>(last.state).failed_seals > 0 && !may_fail_seal) night.broken = "a seal failed; " + reason;
  night.retakes = decode<BackupState>(last.state).catch_up.retakes;
  night.log_is_behind = !decode<BackupState>(last.state).catch_up.behind.empty();
  night.changes = oracle.changes();
  night.operations = source->operations();
  for (const auto& [id, table] : last.tables) {
    const bool lasts = id < kFirstScratchTable || std::ranges::count(kLostTables, id) > 0;
    if (lasts && std::ranges::any_of(table, isWorkingSegment, &Segment::object))
      night.broken = fmt::format("table {} has a working segment", id);
  }
  printNightDigest(repository, last);
  return night;
}

}  // namespace sheaf
