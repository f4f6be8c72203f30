#pragma once

// A file of any size as output that is read on many threads.

#include "browse/sequencer.h"

namespace sheaf {

using WriteSpan = std::function<void(uint64_t offset, ByteView bytes, const Write& write)>;

// `visit` gets all of the file's data in order, each span when its turn in the output has come.
Part fileWork(ObjectId id, const ObjectRecord& record, WriteSpan visit);

}  // namespace sheaf
