#pragma once

// The files that a source's servers held open just before a run, by the word of the site's own command. Where the log
// has each close after writing, the two together name every file that has been written (journal/open-files-command.md).

#include <vector>

#include "model/attributes.h"

namespace sheaf {

struct OpenFiles {
  Time asked;
  std::vector<Bytes> parts;  // one for each task, at about three bytes a file, since every walker loads them
  std::string flaw;          // why there is no list, if so
};

OpenFiles packOpenFiles(std::vector<ObjectId> ids, Time asked);
std::vector<ObjectId> unpackOpenFiles(ByteView part);

}  // namespace sheaf
