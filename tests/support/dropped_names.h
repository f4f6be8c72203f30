#pragma once

#include "support/oracle.h"

namespace sheaf {

// A name that the last snapshot had, that is still at its path, and that `rows` lacks. Empty if there is none.
inline Bytes droppedName(const MemoryFilesystem& filesystem, const SnapshotRows& last, const SnapshotRows& rows) {
  for (std::vector<ObjectId> left{last.root}; !left.empty();) {
    const ObjectId directory = left.back();
    left.pop_back();
    for (const auto& [name, id] : filesystem.find(directory)->children) {
      const auto had = last.names.find({directory, name});
      if (had == last.names.end() || had->second.id != id) continue;
      const auto has = rows.names.find({directory, name});
      if (has == rows.names.end() || has->second.id != id) return name;
      if (had->second.type == FileType::kDirectory) left.push_back(id);
    }
  }
  return {};
}

}  // namespace sheaf
