#include "backup/walk/by_place.h"

namespace sheaf {
namespace {

// Of a file's names. If all of these are gone, the log has said so.
constexpr size_t kMostPlacesTried = 4;

template <typename Call>
Outcome withPlaces(Walk& walk, const Handle& handle, const Call& call) {
  Outcome outcome = call(handle);
  // A source that lists ids tells an error from a dead id by itself.
  if (outcome.code != Outcome::kAbsent || !handle.hint.empty() || walk.source.info().lists_ids) return outcome;
  for (const Place& place : walk.catalog.places(handle.id, kMostPlacesTried)) {
    outcome = call(walk.source.handleAt(handle.id, place, walk.catalog.path(place.parent)));
    if (!outcome.gone()) break;
  }
  return outcome;
}

}  // namespace

Outcome captureById(Walk& walk, const Handle& handle, FileType type, const CaptureRequest& request, Capture& capture) {
  return withPlaces(walk, handle, [&](const Handle& best) {
    const Outcome outcome = walk.source.capture(best, type, request, capture);
    if (!outcome.gone() && !capture.handle.id) capture.handle = best;
    return outcome;
  });
}

Outcome openDirectoryById(Walk& walk, const Handle& handle, std::unique_ptr<Directory>& directory) {
  return withPlaces(walk, handle, [&](const Handle& best) { return walk.source.openDirectory(best, directory); });
}

}  // namespace sheaf
