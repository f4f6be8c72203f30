// An object whose capture kills every walker that tries it.

#include "backup/fixture.h"

namespace sheaf {
namespace {

struct Crash : std::exception {};

// Does what the engine does for a task that keeps crashing.
class SalvagingWorker : public Worker {
 public:
  explicit SalvagingWorker(std::unique_ptr<Worker> worker) : worker_(std::move(worker)) {}

  size_t width() const override { return worker_->width(); }
  void flush(Step& step) override { worker_->flush(step); }
  void run(const Task& task, Step& step) override {
    try {
      worker_->run(task, step);
    } catch (const Crash&) {
      step = Step(step.stamp());
      worker_->salvage(task, step);
    }
  }

 private:
  std::unique_ptr<Worker> worker_;
};

class SalvagingProgram : public ForwardingProgram {
 public:
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    return std::make_unique<SalvagingWorker>(backup->makeWorker(stage, sink));
  }
};

TEST(Salvage, OnlyTheEntryThatKillsWalkersIsAnError) {
  for (const bool lists_ids : {true, false}) {
    onSite(1, {.page_entries = 64, .lists_ids = lists_ids}, [](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId poison = filesystem.at({makeFiles(filesystem, {kRoot, "d"}, 40), "17"});
      const auto crashingRun = [&] {
        filesystem.failing = [&](ObjectId id) { return id == poison ? throw Crash() : false; };
        SalvagingProgram program;
        const SnapshotInfo info = program.run(site);
        filesystem.failing = [](ObjectId) { return false; };
        EXPECT_EQ(info.verdict, Verdict::kPartial);
        EXPECT_EQ(info.errors, 1);
        return info;
      };
      EXPECT_EQ(crashingRun().files, 39);
      EXPECT_EQ(backUp(site).info.files, 40);

      site.parameters.rescan = true;
      const SnapshotRows rows(site.repository, crashingRun());
      EXPECT_EQ(rows.contents.size(), 40);
      EXPECT_TRUE(rows.records.at(poison).old);
    });
  }
}

}  // namespace
}  // namespace sheaf
