#include "backup/walk/unfound.h"

#include "backup/walk/by_place.h"

namespace sheaf {
namespace {

constexpr size_t kPage = 1024;
// A name must be listed and not found so often in a row. The pauses keep the rounds out of step with a program that
// makes and removes it, or that moves a directory above it to and fro under a client that goes by paths.
constexpr int kRounds = 32;
constexpr uint64_t kLongestPauseMicroseconds = 2000;
// A directory with more entries has many batches. A walker lists it for the first, and that answer goes for the rest.
constexpr size_t kLargeDirectory = 16384;

bool isStill(const Capture& before, const Capture& after) {
  return before.settled && before.attributes.ctime == after.attributes.ctime &&
         before.attributes.mtime == after.attributes.mtime;
}

Outcome askInRounds(Walk& walk, const Handle& handle, Directory& directory, Names& names,
                    const std::function<void(Names&)>& retry, size_t& listed) {
  const auto status = [&](Capture& capture) {
    return captureById(walk, handle, FileType::kDirectory, {.status_only = true}, capture = {});
  };
  Capture before;
  Outcome outcome = status(before);
  if (before.stale_for > 0s) {
    sleepFor(before.stale_for);
    outcome = status(before);
  }
  // A change since the walk began is explanation enough to spare a large directory the whole listing.
  const size_t most = before.attributes.ctime < walk.state.walk_began ? SIZE_MAX : kLargeDirectory;
  bool still = false;
  for (int round = 0; round < kRounds && outcome.ok(); ++round) {
    if (!still) outcome = keepListed(directory, names, most, listed);
    if (outcome.ok()) retry(names);
    if (!outcome.ok() || names.empty()) break;
    Capture after;
    outcome = status(after);
    still = isStill(before, after);
    before = std::move(after);
    sleepFor(randomNumber() % kLongestPauseMicroseconds * 1us);
  }
  // The directory itself has moved or gone, which explains the names.
  return outcome.error == ENOENT || outcome.error == ESTALE ? Outcome{Outcome::kAbsent} : outcome;
}

}  // namespace

Outcome keepListed(Directory& directory, Names& names, size_t most, size_t& listed) {
  Names shown;
  listed = 0;
  for (std::optional<uint64_t> cookie = 0; cookie && listed < most && shown.size() < names.size();) {
    DirectoryPage page;
    if (const Outcome outcome = directory.list(*cookie, kPage, page); !outcome.ok()) return outcome;
    cookie = page.resume;
    listed += page.entries.size();
    for (DirectoryEntry& entry : page.entries) {
      if (names.contains(entry.name)) shown.insert(std::move(entry.name));
    }
  }
  names = std::move(shown);
  return {};
}

Unfound confirmUnfound(Walk& walk, const Handle& handle, Directory& directory, Names names,
                       const std::function<void(Names&)>& retry) {
  if (const auto known = walk.lists_unfound.find(handle.id); known != walk.lists_unfound.end())
    return known->second ? Unfound{std::move(names)} : Unfound{};
  size_t listed = 0;
  const Outcome outcome = askInRounds(walk, handle, directory, names, retry, listed);
  if (outcome.code == Outcome::kFailed) return {std::move(names), outcome};
  if (!outcome.ok()) return {};
  if (listed >= kLargeDirectory) walk.lists_unfound[handle.id] |= !names.empty();
  return {std::move(names)};
}

}  // namespace sheaf
