#pragma once

// What a full backup would take in, leave out and store. It reads only a sample of the contents, and writes nothing.

#include "backup/run/filter.h"

namespace sheaf {

struct DryRun {
  struct Rule {
    Bytes name;
    uint64_t files = 0;
    uint64_t directories = 0;
    uint64_t bytes = 0;
  };
  Rule kept;
  // Each with all that lies below the directories that it left out.
  std::vector<Rule> rules;
  uint64_t errors = 0;
  uint64_t predicted_bytes = 0;
  uint64_t sampled_bytes = 0;
};

// `left_out` is told the path and the rule of each entry that a rule matches.
DryRun dryRun(Source& source, const BackupParameters& parameters,
              const std::function<void(ByteView path, ByteView rule)>& left_out);

}  // namespace sheaf
