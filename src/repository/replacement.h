#pragma once

#include "repository/repository.h"

namespace sheaf {

// Whether a first pull has made that repository anew since it was unlocked (openCopy()). It had never been used then.
// False if the store does not tell soon.
bool wasReplacedByCopy(const RepositoryAccess& access);

}  // namespace sheaf
