#pragma once

// A listing that takes several nights. Once a night has closed during one, later nights keep its pages in
// kKeptPagesTable. A page stands for the source's answer while its directory has the settled stamp under which it was
// read. So each night lists from the start, and asks the source only for the rest.

#include "backup/walk/walk.h"

namespace sheaf {

// The run has closed before the task's page at `cookie`.
void keepPagesFromNowOn(const ListTask& task, uint64_t cookie, Step& step);

// The pages of one task.
class KeptPages {
 public:
  KeptPages(Walk& walk, const ListTask& task, Directory& directory, Step& step);

  // As Directory::list().
  Outcome list(uint64_t cookie, size_t most, DirectoryPage& page);
  // Due after the last page. kStaleCookie if the entries have other places than when their pages were kept, as after a
  // repair of the filesystem.
  Outcome confirm();

 private:
  void dropOutdated(ObjectId id);

  Walk& walk_;
  Directory& directory_;
  Step& step_;
  Bytes prefix_;  // of the pages that hold; empty if none can
  bool keeps_more_ = false;
  std::vector<Bytes> unconfirmed_;      // keys
  std::optional<DirectoryEntry> last_;  // of those pages
  uint64_t last_cookie_ = 0;
};

}  // namespace sheaf
