#pragma once

// Changes to a whole filesystem. None keeps state for each file, so any size of namespace will do.

#include <atomic>

#include "simfs/churn/user.h"

namespace sheaf::simfs {

// Which share of some work this thread does.
struct Share {
  uint64_t index = 0;
  uint64_t count = 1;
};

// Where changes fall.
enum class Spread : uint8_t { kBusyPlaces, kZipf };

// A working day: changes of every kind at `rate` a second (0 for no limit), most in a few busy places.
// Once `stop` is set it finishes the changes that it has begun, and returns.
Tally churnFor(User& user, const Generator& generator, uint64_t seed, Spread spread, Duration duration, double rate,
               const std::atomic<bool>& stop = false);

// What a night's backup finds: `files` different files changed, unevenly, among ten times as many log records.
Tally changeFiles(User& user, const Generator& generator, uint64_t seed, Spread spread, uint64_t files, Share share);

// Gives `files` files in a row another group.
Tally changeGroups(User& user, const Generator& generator, uint64_t seed, uint64_t files, Share share);

// Deletes `files` of the first names, scattered evenly: one at random of each stretch of the filesystem.
Tally deleteFiles(User& user, const Generator& generator, uint64_t seed, uint64_t files, Share share);

// Gives the big directory another name in the root.
Tally renameBigDirectory(User& user, const Generator& generator);

// Zero if the filesystem started without one.
Id bigDirectory(const Generator& generator);

}  // namespace sheaf::simfs
