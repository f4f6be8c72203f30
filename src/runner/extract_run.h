#pragma once

#include "runner/runner.h"
#include "upkeep/extract/extract.h"

namespace sheaf {

// Makes the extracts that are due. Throws unless it has, or the report says that the run has not finished.
RunReport runExtracts(Caller& caller, const std::string& source, const RetentionClass& of,
                      const RunnerOptions& options);

}  // namespace sheaf
