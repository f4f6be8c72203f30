#pragma once

// Reading one simfs object so that its bytes are of one instant. The proof is a data version, over
// all stripes, that is equal before and after the read.

#include "source/simfs/connection.h"
#include "source/source.h"

namespace sheaf {

// As Source::capture(), both kinds of captureAll(), and Source::read().
Outcome captureSimfsObject(SimfsConnection& connection, simfs::Id id, FileType type, const CaptureRequest& request,
                           Capture& capture);
void captureSimfsEntries(SimfsConnection& connection, const CaptureRequest& request, std::span<EntryCapture> entries);
void captureSimfsObjects(SimfsConnection& connection, std::span<ObjectCapture> objects);
Outcome readSimfsRange(SimfsConnection& connection, simfs::Id id, std::optional<uint64_t> version, Span range,
                       Contents& contents, uint64_t& next_data);

}  // namespace sheaf
