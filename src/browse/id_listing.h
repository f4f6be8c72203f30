#pragma once

// The lossless listing of `sheaf ls --by-id` (docs/browse.md).

#include "browse/snapshot_reader.h"

namespace sheaf {

// Part `index` (from 0) of `count` ranges of whole ids that cover the objects table. Nothing if it is empty.
std::optional<KeyRange> idPart(SnapshotReader& snapshot, size_t index, size_t count);

// Hands `write` the part's lines, many at a time.
void listById(SnapshotReader& snapshot, const std::optional<KeyRange>& part,
              const std::function<void(ByteView)>& write);

// As find(1) has them: f, d, l, p, s, c or b.
char typeLetter(FileType type);
// "ok", "old" or "missing".
std::string_view stateName(const ObjectRecord& record);
// Empty for a default layout.
std::string describeLayout(const Layout& layout);

}  // namespace sheaf
