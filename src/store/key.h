#pragma once

// The names of objects in a store and of keys in a ledger. They become paths and URLs as they are,
// and some are read from the store, so each is checked before use.

#include <string_view>

namespace sheaf {

// [a-z0-9._-]+, but not "." or "..".
bool isKeyPart(std::string_view part);
bool isKey(std::string_view key);

// These throw Error(kDamaged). A folder is empty, or a key and a '/'.
void checkKey(std::string_view key);
void checkFolder(std::string_view folder);

// A plan or a checkpoint. Its key is random, is never written again, and is read only by whoever is told of it.
bool isPassingState(std::string_view key);

// A segment of a table that goes with its run, so that no snapshot names it. Its writer can turn to another key.
constexpr std::string_view kWorkingSuffix = ".work";
bool isWorkingSegment(std::string_view key);

}  // namespace sheaf
