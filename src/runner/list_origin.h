#pragma once

// Where a backup's list of changes comes from.

#include "backup/run/parameters.h"
#include "repository/repository.h"

namespace sheaf {

// At most one is set.
struct ListOrigin {
  std::string file;
  std::string command;  // for the shell; it prints the list
};

// Reads the list into the store. Whatever is wrong with it becomes its flaw.
std::optional<ChangeList> fetchChangeList(const ListOrigin& origin, Repository& repository,
                                          const BackupParameters& parameters);

}  // namespace sheaf
