#pragma once

// A list of changes, which a program outside Sheaf has made. docs/change-lists.md describes the format.

#include <optional>

#include "base/site_command.h"
#include "base/time.h"
#include "store/store.h"
#include "table/writer.h"

namespace sheaf {

// What follows a path and a NUL in a key of the hints. The root's path is empty.
enum class Hint : char { kEntry = 'a', kBelow = 'b' };
Bytes hintKey(ByteView path, Hint hint);
// The path of its directory, and its last name.
std::pair<ByteView, ByteView> splitOffName(ByteView path);

struct ChangeList {
  std::string from;  // the token that it starts from
  std::string next;  // empty if it cannot be trusted to lead anywhere
  Table hints;
  std::string flaw;          // why it cannot be followed, if so
  Time made;                 // the tree may have changed since, and only the next list will say so
  bool is_exact = false;     // it leads just to the view that the run reads, for which `next` stands
  bool omits_links = false;  // it may leave out a file that has a link outside the source
};

// A list is read before its run is open, when nothing pins an object under the run's id. So its hints lie in this
// folder, which prune leaves alone, and the run makes its own copy of them.
std::string listFolder(const std::string& source);

// Reads it to its end or its first flaw. Throws only for the store, and what `read` throws.
ChangeList readChangeList(const ReadSome& read, Store& store, Sealer& sealer, const std::string& source);

}  // namespace sheaf
