#pragma once

// The store's note of where its ledger is.

#include "repository/repository.h"

namespace sheaf {

// Empty if no note can be read.
std::string notedLedger(Store& store, const RepositoryAccess& access);
// It sorts after those keys.
std::string nextNoteKey(const std::vector<std::string>& older);
void putNote(Repository& repository, const std::string& key);

}  // namespace sheaf
