#pragma once

#include <cstdint>

namespace sheaf {

// What a run keeps about its list of changes (backup/list/following.h).
struct ListState {
  bool in_rescan = false;  // it goes on with a rescan of several nights, and follows its list first
  bool of_view = false;
  uint64_t stamp = 0;        // rows up to this are older than what the list has led to
  bool followed = false;     // to its end, before the run began to wind down
  bool doubted = false;      // its paths have been asked for, after an error (backup/list/unsaved_links.h)
  bool respelt = false;      // backup/list/spellings.h
  bool has_backlog = false;  // which waits until the list has been followed
};

}  // namespace sheaf
