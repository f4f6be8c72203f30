#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "base/driver.h"
#include "engine/local.h"
#include "restore/memory_target.h"
#include "restore/restore.h"
#include "support/memory_site.h"

namespace sheaf {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr ObjectId kRoot = MemoryFilesystem::kRoot;

// Runs some tasks twice, and loses the first result, as a crash does. It keeps every task, to run it again late.
class Repeating final : public Program {
 public:
  explicit Repeating(std::unique_ptr<Program> inner) : inner_(std::move(inner)) {}
  Resumption mayResume(ByteView /*begun*/, const Stage& /*stage*/) override { return {}; }
  void advance(Stage& stage) override {
    inner_->advance(stage);
    if (!stage.tasks.empty()) after_planning(stage);
  }
  std::unique_ptr<Worker> makeWorker(const Stage& stage, ObjectSink& sink) override {
    before_stage(stage.name);
    Kept& kept = kept_.emplace_back(Kept{stage});
    kept.worker = inner_->makeWorker(kept.stage, sink);
    return std::make_unique<RepeatingWorker>(*this, kept);
  }

  // As walkers do that wake long after the others have gone on.
  void repeatLate(const std::string& stage_name) {
    // More may be added while a task is paused.
    for (size_t i = 0, stages = kept_.size(); i < stages; ++i) {
      Kept& kept = kept_[i];
      Step lost(kept.stage.stamp);
      if (kept.stage.name != stage_name) continue;
      for (const Task& task : kept.tasks) kept.worker->run(task, lost);
    }
  }

  std::function<void(const std::string& name)> before_stage = [](const std::string&) {};
  std::function<void(const Stage&)> after_planning = [](const Stage&) {};
  std::function<void(const Stage&, Duration)> after_task = [](const Stage&, Duration) {};
  bool repeats_tasks = true;

 private:
  struct Kept {
    Stage stage;
    std::unique_ptr<Worker> worker;
    std::vector<Task> tasks;
  };

  struct RepeatingWorker final : Worker {
    RepeatingWorker(Repeating& program, Kept& kept) : program(program), kept(kept) {}
    size_t width() const override { return kept.worker->width(); }
    void run(const Task& task, Step& step) override {
      kept.tasks.push_back(task);
      Step lost(step.stamp());
      if (randomNumber() % 3 == 0 && program.repeats_tasks) kept.worker->run(task, lost);
      const Instant began = now();
      kept.worker->run(task, step);
      program.after_task(kept.stage, now() - began);
    }
    void sync() override { kept.worker->sync(); }
    Repeating& program;
    Kept& kept;
  };

  std::unique_ptr<Program> inner_;
  std::deque<Kept> kept_;
};

struct Scene {
  explicit Scene(uint64_t seed = 1, const MemoryFilesystem::Options& options = {.page_entries = 500})
      : site(seed, options) {}

  void backUp() { info = site.backUp().info; }

  void restore(const std::vector<Bytes>& paths = {}) {
    const std::unique_ptr<Store> scratch = makeMemoryStore();
    Sealer& sealer = site.repository.sealer();
    SegmentCache cache(*scratch, sealer);
    Services services{randomName(), sealer, cache};
    RestoreSelection selection(sealer, *scratch, services.run);
    for (const Bytes& path : paths) selection.add(path);
    RestoreParameters parameters{.snapshot = info, .overwrite = overwrite, .selective = !paths.empty()};
    parameters.wishes = wishes;
    SegmentCache catalog(repository->store(), sealer);
    SnapshotReader snapshot(catalog, repository->load(info));
    parameters.places = findPlaces(snapshot, wishes);
    prepareTarget(*repository, *target, parameters);
    removeEarlierStaging(*target, parameters);
    Repeating program(makeRestoreProgram(*repository, parameters, services, [&] { return target; }));
    program.before_stage = [&](const std::string& name) { before_stage(program, name); };
    program.after_planning = after_planning;
    program.after_task = after_task;
    program.repeats_tasks = repeats_tasks;
    const Stage last = runLocally(program, selection.startStage(), services, *scratch);
    counters = last.counters;
    remarks.clear();
    causes.clear();
    forEachRemark(cache, last.state, [&](const RestoreRemark& remark) {
      remarks.emplace_back(remark.kind, remark.place.name);
      causes[remark.place.name] = remark.cause;
    });
    before_stage(program, "end");
  }

  void expectEqual() {
    twins.clear();
    expectEqual(kRoot, MemoryTarget::kRoot);
    std::set<ObjectId> copies;
    for (const auto& [saved, made] : twins) EXPECT_TRUE(copies.insert(made).second) << "two files are one";
  }

  void expectEqual(ObjectId saved, ObjectId made) {
    const auto [known, first] = twins.emplace(saved, made);
    ASSERT_EQ(known->second, made) << "names of one file are not linked";
    if (!first) return;
    const MemoryFilesystem::Object& object = *site.filesystem.find(saved);
    const MemoryTarget::Object& copy = target->objects.at(made);
    EXPECT_TRUE(copy.attributes == object.attributes);
    MemoryTarget::Data data;
    if (object.attributes.type == FileType::kRegular) {
      MemoryTarget::addData(MemoryFilesystem::contents(saved, object.version, object.attributes.size), data);
    }
    EXPECT_EQ(copy.data, data);
    ASSERT_EQ(copy.children.size(), object.children.size());
    for (const auto& [name, id] : object.children) expectEqual(id, copy.children.at(name));
  }

  ObjectId idOf(const std::vector<Bytes>& path) const {
    ObjectId id = MemoryTarget::kRoot;
    for (const Bytes& name : path) id = target->objects.at(id).children.at(name);
    return id;
  }
  MemoryTarget::Object& at(const std::vector<Bytes>& path) const { return target->objects.at(idOf(path)); }

  std::vector<Bytes> namesIn(const std::vector<Bytes>& path = {}) const {
    std::vector<Bytes> names;
    for (const auto& [name, child] : at(path).children) names.push_back(name);
    return names;
  }

  ObjectId make(ObjectId parent, const Bytes& name, FileType type = FileType::kRegular, bool large = false) {
    return site.filesystem.make({parent, name}, type, large);
  }

  MemorySite site;
  Repository* repository = &site.repository;  // that it restores from
  SnapshotInfo info;
  std::shared_ptr<MemoryTarget> target = std::make_shared<MemoryTarget>();
  RestoreWishes wishes;
  Overwrite overwrite = Overwrite::kNever;
  std::function<void(Repeating&, const std::string& name)> before_stage = [](Repeating&, const std::string&) {};
  std::function<void(const Stage&)> after_planning = [](const Stage&) {};
  std::function<void(const Stage&, Duration)> after_task = [](const Stage&, Duration) {};
  bool repeats_tasks = true;
  Counters counters;
  std::map<Bytes, std::string> causes;
  std::vector<std::pair<RestoreRemark::Kind, Bytes>> remarks;
  std::map<ObjectId, ObjectId> twins;
};

inline void simulate(const std::function<void()>& body, uint64_t seed = 1) {
  runFibers(*makeVirtualDriver(seed), body);
}

}  // namespace sheaf
