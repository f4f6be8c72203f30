#pragma once

// Listing a folder of the store into a run's tables, in tasks.

#include "engine/program.h"

namespace sheaf {

// The keys in (after, until] of a folder. An empty `until` has no end.
struct FolderPart {
  std::string folder;
  std::string after;
  std::string until;
};

// Of "<kind>/<run>/...". Empty for a stray file, which is none of upkeep's business.
std::string runOfKey(std::string_view key);

// The table and the key of an object's row, if it is to have one. The row's value is the object's size.
using RowOfObject = std::function<std::optional<std::pair<TableId, Bytes>>(const std::string& key)>;

// Runs a task whose state is a FolderPart, and spawns what is left of it.
void listIntoTables(Store& store, const Task& task, const RowOfObject& row_of, Sealer& sealer, ObjectSink& sink,
                    Step& step);

}  // namespace sheaf
