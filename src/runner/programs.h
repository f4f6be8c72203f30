#pragma once

#include "engine/program.h"
#include "repository/repository.h"

namespace sheaf {

// Makes every kind of program that Sheaf has. `repository` must outlive it.
ProgramFactory programFactory(Repository& repository);

}  // namespace sheaf
