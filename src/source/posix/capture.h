#pragma once

// The blocking steps of a capture, between which its fiber may have to sleep. They throw Refusal.

#include "source/posix/reading.h"

namespace sheaf::posix {

// Whether the object is immutable or append-only, which no snapshot records.
bool hasUnsavedFlags(const Status& status, const Traits& traits);

// Fills `capture`. With Version::wait, nothing was read: begin again after that time, with `may_wait` false.
// With Version::pause, finishCapture() is due after that time.
Version beginCapture(const Tree& tree, Found& found, Moment moment, const CaptureRequest& request, bool may_wait,
                     Capture& capture);
void finishCapture(const Found& file, const Version& version, Capture& capture);

// As Source::read().
Contents readVersion(Found& file, std::optional<uint64_t> version, Span range, uint64_t& next_data, Holes holes);

// Whether another program has mapped what was just read, of a file of which a capture searches only a sample.
bool showsUnsampledMapping(const Found& file, const Contents& read);

}  // namespace sheaf::posix
