#pragma once

#include "simfs/client/types.h"
#include "simfs/survey/findings.h"

namespace sheaf::simfs {

struct DiffOptions {
  Url first;
  Url second;
  bool any_servers = false;
  unsigned threads = 1;
};

// Compares two quiet trees: names, attributes, bytes, holes, layouts and which names are linked.
// Returns the number of entries compared.
uint64_t diffTrees(const DiffOptions& options, Findings& findings);

}  // namespace sheaf::simfs
