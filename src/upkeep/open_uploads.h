#pragma once

#include "repository/repository.h"

namespace sheaf {

// Frees the parts of the uploads that nobody will finish: those of a run that has ended, and all that are a day old.
// A writer whose upload goes all the same does its work again. It only warns if it cannot.
// After an erasure `all` must go, since any may hold what it has erased.
void dropAbandonedUploads(Repository& repository, bool all = false);

}  // namespace sheaf
