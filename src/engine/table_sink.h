#pragma once

#include <algorithm>

#include "engine/task.h"
#include "store/key.h"

namespace sheaf {

// Takes the segments of one table. If that is among the stage's working tables, their keys say so.
class TableSink final : public ObjectSink {
 public:
  TableSink(ObjectSink& inner, const std::vector<TableId>& working_tables, TableId table)
      : inner_(inner), is_working_(std::ranges::count(working_tables, table) > 0) {}

  std::string newKey(const ObjectKind& kind) override {
    std::string key = inner_.newKey(kind);
    if (is_working_ && stored::kSegments.has(key)) key += kWorkingSuffix;
    return key;
  }
  void add(std::string key, Buffer bytes) override { inner_.add(std::move(key), std::move(bytes)); }
  Buffer takeBuffer(size_t bytes) override { return inner_.takeBuffer(bytes); }

 private:
  ObjectSink& inner_;
  bool is_working_;
};

}  // namespace sheaf
