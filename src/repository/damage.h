#pragma once

#include "repository/repository.h"

namespace sheaf {

// Adds ids to Repository::damagedFiles(). `next` gives them in ascending order, and then nothing.
void reportDamage(Repository& repository, const std::string& source,
                  const std::function<std::optional<ObjectId>()>& next);

// One object under "damage/". Throws Error(kDamaged) if it, or any of its rows, is unsound.
Table loadDamageReport(Repository& repository, const std::string& key);

}  // namespace sheaf
