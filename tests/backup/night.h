#pragma once

#include "backup/fixture.h"

namespace sheaf {

// One run, which closes after so many calls of the source.
class Night final : public Program {
 public:
  struct Plan {
    uint64_t begin = UINT64_MAX;
    uint64_t hurry = UINT64_MAX;
    bool loses_source = false;  // as `abort --keep`, from the first stage after `begin`
    bool copies_logs = false;   // beside its walk, as a lead does
    Duration call_time = 1s;    // that the test lets pass between calls, by which the run knows half of its night
  };

  Night(MemorySite& site, const Plan& plan) : site_(site), plan_(plan) {}

  SnapshotInfo run(const std::function<void()>& between_calls) {
    const std::unique_ptr<Source> source = site_.make_source(site_.filesystem);
    SegmentCache cache(*site_.store, site_.repository.sealer());
    Services services{randomName(), site_.repository.sealer(), cache, site_.leads_clock};
    BackupParameters parameters = site_.parameters;
    parameters.started = wallClock();
    parameters.has_deadline = plan_.begin != UINT64_MAX;
    if (parameters.has_deadline)
      parameters.stops_at = Time{parameters.started.seconds + static_cast<int64_t>(plan_.begin) * plan_.call_time / 1s};
    with_source_ = makeBackup(site_.repository, *source, parameters, services, site_.omitted_rule);
    parameters.without_source = true;
    without_source_ = openBackup(site_.repository, encode(parameters), services);
    site_.filesystem.before_call = [&](std::string_view /*call*/) {
      ++calls_;
      between_calls();
      tell();
    };
    const Stage last = runLocally(*this, {}, services, *site_.store);
    site_.filesystem.before_call = [](std::string_view) {};
    counters = last.counters;
    printNightDigest(site_.repository, last);
    return decode<BackupState>(last.state).result;
  }

  uint64_t calls() const { return calls_; }
  void beginWindDown() { plan_.begin = 0; }
  void closeNow() { plan_.begin = plan_.hurry = 0; }

  std::function<void()> before_stage = [] {};
  std::function<void()> after_stage = [] {};
  Counters counters;
  bool opened = false;
  std::string row;  // of the table of stages, once it has opened

 private:
  Program& backup(const Stage& stage) {
    return plan_.loses_source && calls_ >= plan_.begin && !stage.state.empty() ? *without_source_ : *with_source_;
  }

  void tell() {
    if (worker_ == nullptr || plan_.loses_source || calls_ < plan_.begin) return;
    worker_->windDown(calls_ >= plan_.hurry ? WindDown::kAtOnce : WindDown::kBegun);
  }

  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override {
    worker_ = nullptr;
    after_stage();
    if (++stages_ > 5000) fail(Fault::kFailed, "the run does not end");
    backup(stage).advance(stage);
    noteIfCutsAreTaken(stage, site_.filesystem);
  }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    std::unique_ptr<Worker> worker = backup(stage).makeWorker(stage, sink);
    worker_ = worker.get();
    opened = true;
    row = decode<BackupState>(stage.state).cursor.row;
    before_stage();
    tell();
    return worker;
  }
  void accompany(const Stage& stage) override {
    if (plan_.copies_logs) backup(stage).accompany(stage);
  }
  void conclude(const Stage& last) override { backup(last).conclude(last); }
  void tidy(const Stage& last) override { backup(last).tidy(last); }

  MemorySite& site_;
  Plan plan_;
  std::unique_ptr<Program> with_source_;
  std::unique_ptr<Program> without_source_;
  Worker* worker_ = nullptr;
  uint64_t calls_ = 0;
  uint64_t stages_ = 0;
};

}  // namespace sheaf
