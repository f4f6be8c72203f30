#pragma once

// The store's note of where its ledger is.

#include "repository/repository.h"

namespace sheaf {

std::vector<std::string> listLedgerNotes(Store& store);
// Empty if none of the notes can be read.
std::string notedLedger(Store& store, const RepositoryAccess& access, const std::vector<std::string>& notes);
// It sorts after those keys.
std::string nextNoteKey(const std::vector<std::string>& older);
void putNote(Repository& repository, const std::string& key);

}  // namespace sheaf
