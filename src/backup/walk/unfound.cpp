#include "backup/walk/unfound.h"

#include "backup/walk/by_place.h"

namespace sheaf {
namespace {

constexpr size_t kPage = 1024;
// A name must be listed and not found so often in a row. The pauses keep the rounds out of step with a program that
// makes and removes it, or that moves a directory above it to and fro under a client that goes by paths.
constexpr int kRounds = 32;
constexpr uint64_t kLongestPauseMicroseconds = 2000;
constexpr int kRestarts = 3;

bool isStill(const Capture& before, const Capture& after) {
  return before.settled && before.attributes.ctime == after.attributes.ctime &&
         before.attributes.mtime == after.attributes.mtime;
}

std::optional<Outcome> askInRounds(Walk& walk, const Handle& handle, Directory& directory, Names& names, size_t most,
                                   const std::function<void(Names&)>& retry) {
  const auto status = [&](Capture& capture) {
    return captureById(walk, handle, FileType::kDirectory, {.status_only = true}, capture = {});
  };
  Capture before;
  std::optional<Outcome> outcome = status(before);
  if (before.stale_for > 0s) {
    sleepFor(before.stale_for);
    outcome = status(before);
  }
  bool still = false;
  for (int round = 0; round < kRounds && outcome->ok(); ++round) {
    if (!still) outcome = keepListed(directory, names, most);
    if (!outcome) return {};
    if (outcome->ok()) retry(names);
    if (!outcome->ok() || names.empty()) break;
    Capture after;
    outcome = status(after);
    still = isStill(before, after);
    before = std::move(after);
    sleepFor(randomNumber() % kLongestPauseMicroseconds * 1us);
  }
  // The directory itself has moved or gone, which explains the names.
  return outcome->error == ENOENT || outcome->error == ESTALE ? Outcome{Outcome::kAbsent} : outcome;
}

}  // namespace

std::optional<Outcome> keepListed(Directory& directory, Names& names, size_t most) {
  Names shown;
  size_t listed = 0;
  int restarts = 0;
  for (std::optional<uint64_t> cookie = 0; cookie && shown.size() < names.size();) {
    if (listed >= most) return {};
    DirectoryPage page;
    const Outcome outcome = directory.list(*cookie, kPage, page);
    if (outcome.code == Outcome::kStaleCookie) {
      if (++restarts > kRestarts) return Outcome{Outcome::kFailed, EAGAIN};
      cookie = 0;
      continue;
    }
    if (!outcome.ok()) return outcome;
    cookie = page.resume;
    listed += page.entries.size();
    for (DirectoryEntry& entry : page.entries) {
      if (names.contains(entry.name)) shown.insert(std::move(entry.name));
    }
  }
  names = std::move(shown);
  return Outcome{};
}

std::optional<Unfound> confirmUnfound(Walk& walk, const Handle& handle, Directory& directory, Names names, size_t most,
                                      const std::function<void(Names&)>& retry) {
  const std::optional<Outcome> outcome = askInRounds(walk, handle, directory, names, most, retry);
  if (!outcome) return {};
  if (outcome->gone()) return Unfound{};
  return outcome->ok() ? Unfound{std::move(names)} : Unfound{std::move(names), *outcome};
}

}  // namespace sheaf
