#pragma once

#include "repository/repository.h"

namespace sheaf {

// Frees the parts of the uploads that nobody will finish: those of a probe or of a run that has ended, and those that
// are a day old and of no open run. It only warns if it cannot. After an erasure, those of runs that the ledger no
// longer knows go at any age, unless a copy is open.
void dropAbandonedUploads(Repository& repository, bool after_erasure = false);

// For the prune that would end an erasure: does the same, and returns the keys of the uploads that must stay, and may
// hold what was erased. Throws if the store does not list or abort them.
std::vector<std::string> uploadsLeftAfterErasure(Repository& repository);

}  // namespace sheaf
