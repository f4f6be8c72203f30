#include "backup/worker.h"

#include "backup/catchup/catch_up.h"
#include "backup/damage.h"
#include "backup/seal.h"
#include "backup/tidy.h"
#include "backup/walk/deferred.h"
#include "backup/walk/rounds.h"

namespace sheaf {
namespace {

class WalkVisitor final : public Visitor {
 public:
  explicit WalkVisitor(Walk& walk) : walk_(walk) {}

  CatalogView& catalog() override { return walk_.catalog; }

  std::optional<FileType> visit(const Visit& visit, Step& step) override {
    const Budget::Lease memory = walk_.entry_memory.take(walk_.entry_bytes);
    const Budget::Lease request = walk_.requests.take();
    std::optional<Previous> previous = visit.known ? walk_.asPrevious(visit.id, *visit.known) : walk_.spareOf(visit.id);
    FileTask file{{{visit.id}, Way::kUnknown}, visit.known ? visit.known->attributes.type : visit.type};
    if (visit.known) previous->listed = visit.listed;
    file.alone = visit.known != nullptr;
    Capture capture;
    const Outcome outcome =
        walk_.source.capture(file.node.handle, file.type, requestFor(previous, kInlineFileBytes, file.alone), capture);
    if (outcome.gone()) return std::nullopt;
    const FileType type = capture.attributes.type != FileType::kUnknown ? capture.attributes.type : file.type;
    if (visit.watched && walk_.source.info().trust.exactVersions() && type == FileType::kRegular)
      capture.settled = true;
    if (type == FileType::kDirectory) {
      file.node.rules = visit.rules;
    } else {
      step.count("files");
    }
    walk_.noteEntryCost(takeObject(walk_, std::move(file), outcome, capture, previous, step));
    return type;
  }

  const Filter& filter() const override { return walk_.filter; }

 private:
  Walk& walk_;
};

class BackupWorker final : public Worker {
 public:
  BackupWorker(BackupContext& context, const Stage& stage, ObjectSink& sink)
      : context_(context),
        state_(decode<BackupState>(stage.state)),
        walk_(context, stage, state_, sink),
        visitor_(walk_),
        tidier_(context.services.cache, stage, state_, walk_.catalog, width()),
        operations_(context.source.operations()) {
    if (state_.phase == BackupState::kAudit) sealing_.emplace(context, stage, state_, walk_.catalog);
    if (state_.phase == BackupState::kCatchUp) catch_up_ = makeCatchUpWorker(context, stage, state_, visitor_, sink);
  }

  size_t width() const override { return context_.source.info().width; }

  void run(const Task& task, Step& step) override {
    if (task.kind >= kFirstCatchUpKind) return catch_up_->run(task, step);
    if (Auditor::runs(task) || Reach::runs(task)) return sealing_->run(task, step);
    const ByteView state = task.state;
    switch (static_cast<BackupTask>(task.kind)) {
      case BackupTask::kRoot:
        return runRoot(decode<RootTask>(state), step);
      case BackupTask::kList:
        return runListing(walk_, decode<ListTask>(state), step);
      case BackupTask::kBatch:
        return runBatch(walk_, decode<BatchTask>(state), step);
      case BackupTask::kFile:
        return runFile(walk_, decode<FileTask>(state), step);
      case BackupTask::kRange:
        return runRange(walk_, decode<RangeTask>(state), step);
      case BackupTask::kDeferred:
        return runDeferred(walk_, decode<KeyRange>(state), step);
      case BackupTask::kCompare:
        return runCompare(walk_, decode<NamesTask>(state), step);
      case BackupTask::kRemoveNames:
        return runRemoveNames(walk_, decode<NamesTask>(state), step);
      case BackupTask::kDescend:
        return runDescend(walk_, decode<NamesTask>(state), step);
      case BackupTask::kRecheck:
        return runRecheck(walk_, decode<KeyRange>(state), step);
      case BackupTask::kSweep:
        return runSweep(walk_, decode<KeyRange>(state), step);
      case BackupTask::kFindUnlisted:
        return runFindUnlisted(walk_, decode<KeyRange>(state), step);
      case BackupTask::kSweepBelow:
        return runSweepBelow(walk_, decode<NamesTask>(state), step);
      case BackupTask::kRound:
        return runRound(walk_, decode<KeyRange>(state), step);
      case BackupTask::kTidy:
        return tidier_.tidy(decode<KeyRange>(state), step);
      case BackupTask::kDrop:
        return tidier_.drop(state, step);
      case BackupTask::kMendBacklinks:
        return tidier_.mendBacklinks(decode<KeyRange>(state), step);
      case BackupTask::kStoreAgain:
        return runStoreAgain(walk_, decode<KeyRange>(state), step);
      case BackupTask::kSweepNotes:
        return sealing_->run(task, step);
    }
    Decoder::malformed();
  }

  void salvage(const Task& task, Step& step) override {
    if (task.kind >= kFirstCatchUpKind) return catch_up_->salvage(task, step);
    switch (static_cast<BackupTask>(task.kind)) {
      case BackupTask::kList:
        return salvageListing(walk_, decode<ListTask>(task.state), step);
      case BackupTask::kBatch:
        return salvageBatch(walk_, decode<BatchTask>(task.state), step);
      case BackupTask::kSweep:
        return salvageSweep(walk_, decode<KeyRange>(task.state), step);
      case BackupTask::kFile:
        return skipObject(walk_, decode<FileTask>(task.state), kKilledWalker, {}, step);
      case BackupTask::kRange:
        return spoilAttempt(decode<RangeTask>(task.state), kKilledWalker, step);
      default:
        return Worker::salvage(task, step);
    }
  }

  void flush(Step& step) override {
    if (catch_up_) catch_up_->flush(step);
    walk_.contents.flush();
    const uint64_t operations = context_.source.operations();
    step.count("source_operations", operations - std::exchange(operations_, operations));
  }

  Throttle* throttle() override { return &context_.source.throttle(); }

 private:
  void runRoot(const RootTask& task, Step& step) {
    const Node root{context_.source.info().root, task.way, walk_.filter.rules().rootState()};
    if (task.give_up) return putUnlisted(step, root.handle.id, EAGAIN);
    Capture capture;
    const Outcome outcome = context_.source.capture(root.handle, FileType::kDirectory, {}, capture);
    if (outcome.gone()) fail(Fault::kNotFound, "{} is gone", context_.parameters.location);
    const std::optional<Previous> previous = walk_.previous(root.handle.id);
    if (task.way == Way::kRelist) return relistDirectory(walk_, root, capture, previous->record, step);
    takeObject(walk_, {root, FileType::kDirectory}, outcome, capture, previous, step);
  }

  BackupContext& context_;
  BackupState state_;
  Walk walk_;
  WalkVisitor visitor_;
  Tidier tidier_;
  std::optional<Sealing> sealing_;
  std::unique_ptr<Worker> catch_up_;
  uint64_t operations_;
};

}  // namespace

std::unique_ptr<Worker> makeBackupWorker(BackupContext& context, const Stage& stage, ObjectSink& sink) {
  return std::make_unique<BackupWorker>(context, stage, sink);
}

}  // namespace sheaf
