#pragma once

// A copy remembers what it has erased, since its origin may carry that on from night to night. A later snapshot has it
// still if it has the same stored contents, or the very same rows. What a backup has stored anew from the source is not
// what was erased, here as in the origin (journal/sifted-pulls.md).

#include "upkeep/filter/state.h"

namespace sheaf::filter {

// A part of what one erasure remembers. Fields may only be appended.
struct ErasedPart {
  std::vector<std::pair<Bytes, Time>> rows;  // of kErasedRows
  std::vector<Bytes> names;                  // keys of kErasedNames
  std::vector<Bytes> contents;               // keys of kContents
};

// What follows State::own_erased in the key of a part, and in that of the Selection.
constexpr std::string_view kErasedPartName = "part-";
constexpr std::string_view kErasedSelectionName = "selection-";

}  // namespace sheaf::filter
