#pragma once

#include "base/fiber.h"
#include "base/shared_memory.h"
#include "engine/intake.h"
#include "engine/program.h"

namespace sheaf {

struct Object {
  std::string key;
  Buffer bytes;
};

// What finished tasks have left, once it is sealed.
struct Results {
  Tables tables;
  Counters counters;

  void add(const Results& more) {
    addTables(tables, more.tables);
    addCounters(counters, more.counters);
  }
};

// Rows that are not worth a segment of their own, by RowBuffer::takePacked().
using PackedRows = std::map<TableId, Bytes>;

// One stage's worker, and what its finished tasks have written but not yet handed on.
class Output : public ObjectSink {
 public:
  // The arguments must outlive it.
  Output(Program& program, const Stage& stage, Services& services, SharedBufferPool& buffers, Intake* intake = nullptr);

  Worker& worker() { return *worker_; }
  size_t width() const { return worker_->width(); }
  // A task's share of that.
  size_t weight(const Task& task) const;
  // Runs a task, keeps what it wrote, and returns the tasks that it spawned. Nothing waits between
  // the end of the task and the return.
  std::vector<Task> run(const Task& task, bool salvage = false, uint64_t* progress = nullptr);

  // Seals the rows and contents of all finished tasks into objects. It does not wait. With `few`, tables
  // with few rows are put there instead.
  Results seal(PackedRows* few = nullptr);
  std::vector<Object> takeObjects();
  size_t objectBytes() const { return object_bytes_; }
  size_t rowBytes() const { return row_bytes_; }
  // Notified when an object is added.
  Signal& filled() { return filled_; }

  std::string newKey(const ObjectKind& kind) override;
  void add(std::string key, Buffer bytes) override;
  Buffer takeBuffer(size_t bytes) override { return buffers_.take(bytes); }

 private:
  void keep(const Step& step);

  Services& services_;
  SharedBufferPool& buffers_;
  Intake* intake_;
  uint64_t stamp_;
  std::vector<TableId> working_tables_;
  std::string writer_ = randomName();
  uint32_t next_object_ = 0;
  std::vector<Object> objects_;
  size_t object_bytes_ = 0;
  std::map<TableId, RowBuffer> rows_;
  size_t row_bytes_ = 0;
  Results results_;
  Signal filled_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace sheaf
