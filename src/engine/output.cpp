#include "engine/output.h"

#include "engine/merge_task.h"
#include "engine/table_sink.h"

namespace sheaf {
namespace {

constexpr size_t kFewRowBytes = kMiB;

}  // namespace

Output::Output(Program& program, const Stage& stage, Services& services, SharedBufferPool& buffers, Intake* intake)
    : services_(services),
      buffers_(buffers),
      intake_(intake),
      stamp_(stage.stamp),
      working_tables_(stage.working_tables),
      worker_(program.makeWorker(stage, *this)) {}

size_t Output::weight(const Task& task) const {
  const size_t width = worker_->width();
  return std::clamp<size_t>(task.kind == kMergeKind ? width / kMergesAtOnce : task.weight, 1, width);
}

std::vector<Task> Output::run(const Task& task, bool salvage, uint64_t* progress) {
  Step step(stamp_, progress, services_.sealer, *this);
  if (task.kind == kMergeKind) {
    TableSink sink(*this, working_tables_, decode<Merge>(task.state).output);
    runMerge(task, step, services_, sink);
  } else if (salvage) {
    worker_->salvage(task, step);
  } else {
    worker_->run(task, step);
  }
  keep(step);
  if (intake_ != nullptr) {
    const auto read =
        std::ranges::find(step.counts_, "bytes_read", [](const auto& count) { return ByteView(count.first); });
    intake_->noteRead(task, weight(task), read != step.counts_.end() ? read->second : 0);
  }
  return std::move(step.spawned_);
}

void Output::keep(const Step& step) {
  for (const auto& [table, rows] : step.rows_) {
    rows_[table].append(rows);
    row_bytes_ += rows.memoryBytes();
  }
  addTables(results_.tables, step.segments_);
  for (const auto& [name, amount] : step.counts_) {
    auto found = results_.counters.find(name);
    if (found == results_.counters.end()) found = results_.counters.emplace(name, 0).first;
    found->second += amount;
  }
}

Results Output::seal(PackedRows* few) {
  Step step(stamp_);
  worker_->flush(step);
  keep(step);
  for (auto& [table, rows] : rows_) {
    if (rows.empty()) continue;
    if (few != nullptr && rows.memoryBytes() < kFewRowBytes) {
      few->emplace(table, rows.takePacked());
    } else {
      TableSink sink(*this, working_tables_, table);
      addTables(results_.tables, {{table, rows.drain(services_.sealer, sink)}});
    }
  }
  row_bytes_ = 0;
  if (intake_ != nullptr) intake_->noteSealed();
  return std::exchange(results_, {});
}

std::vector<Object> Output::takeObjects() {
  object_bytes_ = 0;
  return std::exchange(objects_, {});
}

std::string Output::newKey(const ObjectKind& kind) {
  return fmt::format("{}{}/{}-{}", kind.prefix, services_.run, writer_, next_object_++);
}

void Output::add(std::string key, Buffer bytes) {
  results_.counters["bytes_stored"] += bytes.size();
  object_bytes_ += bytes.size();
  if (intake_ != nullptr) intake_->noteObject(bytes.size());
  if (buffers_.slotOf(bytes)) buffers_.noteFilled(bytes.size());
  objects_.push_back({std::move(key), std::move(bytes)});
  filled_.notifyAll();
}

}  // namespace sheaf
