#pragma once

// Tells a record that is needed from one that has been replaced. A removal may leave any part of the second behind,
// also a twin alone (journal/bugs/stores/twins-that-outlive-a-removal.md), and what that lacks is no loss.

#include "upkeep/check/check.h"

namespace sheaf::check {

// For a note of the ledger, an entry or graveyard of the list, the root of a pack table, or the pointer to a restore's
// hold; any other key is no leftover. It may read a whole table, so ask only about what is not sound.
bool isLeftover(Repository& repository, CheckFindings& findings, const std::string& key);
// For the root of a pack table: whether some pack that is in use can be found through no other. A layer that a killed
// command has left is not, and gets its twin before it is.
bool isReliedOn(Repository& repository, CheckFindings& findings, const std::string& root);

}  // namespace sheaf::check
