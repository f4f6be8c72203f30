#pragma once

// What look.cpp and look_entries.cpp share.

#include "backup/night/look.h"

namespace sheaf {

constexpr std::string_view kRestlessLookCounter = "look_restless";
constexpr std::string_view kLookChangedCounter = "look_changed";
constexpr size_t kMostPlacesOfOwed = 16;

inline bool hasRow(Walk& walk, TableId table, ByteView key) {
  return hasRows(walk.tables, table) && walk.table(table).get(key);
}

bool isTakenAlone(Walk& walk, ObjectId id, const ObjectRecord& record);
void copyUnlooked(Walk& walk, const KeyRange& range, Step& step);

}  // namespace sheaf
