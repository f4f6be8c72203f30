#pragma once

// A listing that takes several nights. Once a night has closed during one, later nights keep its pages in
// kKeptPagesTable. A page stands for the source's answer while its directory has the settled stamp under which it was
// read. So each night lists from the start, and asks the source only for the rest.

#include "backup/walk/walk.h"

namespace sheaf {

struct KeptPage {
  uint64_t cookie = 0;
  DirectoryPage page;
  Cookies cookies;
};

// The run has not reached by its wind-down the task's page at `cookie`.
void keepPagesFromNowOn(const ListTask& task, uint64_t cookie, Step& step);
// Gives ListTask::kept_under for a listing that begins. Drops the pages that no longer hold.
Bytes checkKeptPages(Walk& walk, const ListTask& task, Directory& directory, Step& step);
std::optional<KeptPage> findKeptPage(Walk& walk, const ListTask& task, uint64_t cookie);
void keepPage(const ListTask& task, uint64_t cookie, const DirectoryPage& page, const Cookies& cookies, Step& step);

}  // namespace sheaf
