#pragma once

// A list of changes, which a program outside Sheaf has made. docs/change-lists.md describes the format.

#include <cstdio>
#include <optional>

#include "store/store.h"
#include "table/writer.h"
#include "base/time.h"

namespace sheaf {

// What follows a path and a NUL in a key of the hints. The root's path is empty.
enum class Hint : char { kLook = 'a', kBelow = 'b' };
Bytes hintKey(ByteView path, Hint hint);

struct ChangeList {
  std::string from;  // the token that it starts from
  std::string next;  // empty if it cannot be trusted to lead anywhere
  Table hints;
  std::string flaw;  // why it cannot be followed, if so
  Time made;         // the tree may have changed since, and only the next list will say so
};

// Reads it to its end, and stores the hints as segments of the run. Throws only for the store.
ChangeList readChangeList(std::FILE* input, Store& store, Sealer& sealer, const std::string& run);

}  // namespace sheaf
