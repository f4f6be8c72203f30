#pragma once

// Where a backup's lists of changes and of open files come from.

#include "backup/run/parameters.h"
#include "repository/repository.h"
#include "source/source.h"

namespace sheaf {

struct ListOrigin {
  // At most one of these is set.
  std::string file;
  std::string command;  // for the shell; it prints the list
  std::string open_files_command;
  mutable bool is_used_up = false;  // the file is a pipe, and has been read
};

// Nothing unless it is a regular file.
std::optional<Time> whenListWasMade(const std::string& file);

// Reads the list into the store. Whatever is wrong with it becomes its flaw.
std::optional<ChangeList> fetchChangeList(const ListOrigin& origin, Repository& repository,
                                          const BackupParameters& parameters);
// Likewise. Nothing without the command, or if the source's log has no use for it.
std::optional<OpenFiles> fetchOpenFiles(const ListOrigin& origin, Source& source, const BackupParameters& parameters);

}  // namespace sheaf
