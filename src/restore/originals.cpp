#include "restore/originals.h"

#include <sys/stat.h>
#include <xxhash.h>

#include "base/codec.h"
#include "base/retry.h"
#include "model/rights.h"
#include "restore/worker.h"
#include "target/xattrs.h"

namespace sheaf::restoring {
namespace {

Bytes noteOn(const TargetObject& object, const Attributes& is) {
  const Bytes rights =
      encode(is.mode) + encode(is.uid) + encode(is.gid) + encode(is.project) + encode(withTellingAcls(is).xattrs);
  // How a directory that is taken over will look must be known beforehand, and only its mode is.
  if (is.type == FileType::kDirectory) return encode(object.handle().id) + (hasUnfinishedMode(is) ? "" : rights);
  return encode(object.hasLastingId() ? object.handle().id : ObjectId{}) + rights + encode(is.size) + encode(is.mtime);
}

Bytes noteOnPlace(const TargetObject& parent, ByteView name, const TargetObject& directory) {
  return "place of " + encode(directory.handle().id) + encode(parent.handle().id) + Bytes(name);
}

// These go on from noteOn(). That the file's digest has been noted, and which it is.
Bytes noteOnContents(const Bytes& file, ByteView digest = {}) { return "contents of " + file + Bytes(digest); }

// That the restore has left the file with so many names, and with which ctime.
Bytes noteOnNamesLeft(const Bytes& file, const Attributes& status) {
  return "names of " + file + encode(status.links) + encode(std::optional(status.ctime));
}

// Up to this, a file is read for each of its names.
constexpr uint64_t kMostBytesReadAgain = 16 * kMiB;

// Nothing if it cannot be read.
std::optional<Bytes> digestOf(TargetObject& file, const Attributes& status) try {
  if (const std::optional<uint64_t> version = file.dataVersion()) return encode(*version);
  constexpr uint64_t kPiece = 256 * kKiB;
  XXH128_hash_t hash{};
  const uint64_t size = status.type == FileType::kRegular ? status.size : 0;
  for (uint64_t at = 0; at < size; at += kPiece) {
    at = file.nextData(at) / kPiece * kPiece;
    if (at >= size) break;
    Bytes bytes = file.read({at, std::min(kPiece, size - at)});
    // Whether zeros show as a hole may depend on what is cached.
    if (bytes.find_first_not_of('\0') == Bytes::npos) continue;
    bytes += encode(at) + encode(hash.high64) + encode(hash.low64);
    hash = XXH3_128bits(bytes.data(), bytes.size());
  }
  return encode(hash.high64) + encode(hash.low64);
} catch (const TargetError&) {
  return std::nullopt;
}

// That a file was an original when it was about to get a link in limbo. No cap covers the reading, and no checkpoint,
// so a large file has none, and a kill just then keeps it.
std::optional<Bytes> noteOnLinking(const TargetDirectory& in, ByteView name, TargetObject& file) {
  constexpr uint64_t kMostBytesRead = kMiB;
  const Attributes before = file.look().status;
  if (before.size > kMostBytesRead && !file.dataVersion()) return std::nullopt;
  const std::optional<Bytes> digest = digestOf(file, before);
  if (!digest || file.status().ctime != before.ctime) return std::nullopt;
  return Bytes(kPassingNote) + encode(in.handle.id) + encode(Bytes(name)) + noteOn(file, before) + *digest;
}

Bytes noteOnMode(const TargetObject& directory, uint32_t mode) {
  return "mode of " + encode(directory.handle().id) + encode(mode);
}

Bytes tokenName(const Staging& staging) { return staging.topName() + "-token"; }

// A token is an empty directory, whose mtime tells the place and the restore that it is good for. FAT keeps even
// seconds.
Time tokenTime(const TargetObject& directory, Time began) {
  constexpr int64_t kRange = int64_t{1} << 29;
  const Bytes what = encode(directory.handle().id) + encode(began);
  return {kRange + static_cast<int64_t>(XXH3_64bits(what.data(), what.size()) % kRange) / 2 * 2};
}

bool hasToken(TargetObject& directory, const Staging& staging, Time began) {
  const std::optional<Attributes> token = directory.statusOf(tokenName(staging));
  return token && token->mtime == tokenTime(directory, began);
}

// False if this user or this mount may not.
bool isAllowed(absl::FunctionRef<void()> call) try {
  call();
  return true;
} catch (const TargetError& failure) {
  constexpr int kRefusals[] = {EACCES, EPERM, EROFS, ENOSYS, ENOTSUP};
  if (std::ranges::count(kRefusals, failure.error) == 0) throw;
  return false;
}

void keepingTime(TargetObject& directory, absl::FunctionRef<void()> call) {
  const Time mtime = directory.status().mtime;
  call();
  isAllowed([&] { directory.adjust({.mtime = mtime}); });
}

std::unique_ptr<Target> openTargetOf(const SharedRestore& other, TargetOptions options) {
  std::unique_ptr<Target> target;
  options.location = other.target;
  if (isTargetDirectory(other.target)) tolerate(Fault::kNotFound, [&] { target = openTarget(options); });
  return target;
}

}  // namespace

Originals::Originals(const RestoreParameters& parameters, Staging& staging, std::set<Bytes>& unwritten)
    : parameters_(parameters), staging_(staging), unwritten_(unwritten) {
  for (const SharedRestore& other : parameters.shared) {
    if (std::unique_ptr<Target> target = openTargetOf(other, parameters.target))
      others_.push_back(std::make_unique<Other>(std::move(target), other));
  }
  for (const auto& other : others_) census_.share(other->staging);
}

std::optional<Time> Originals::beginningIn(const TargetDirectory& in) const {
  return in.shared_beginning && parameters_.began ? std::min(in.shared_beginning, parameters_.began)
                                                  : std::max(in.shared_beginning, parameters_.began);
}

bool Originals::isLater(const TargetDirectory& in, Time time) const {
  const std::optional<Time> began = beginningIn(in);
  time.seconds += in.clock_lag.value_or(0);
  return began && hasChangedSince(*began, parameters_.clocks.latest(time, *began),
                                  {wallClock().seconds + parameters_.clock_ahead});
}

bool Originals::isUnchanged(const TargetDirectory& in, TargetObject& object, const Attributes& status) const {
  return !isLater(in, parameters_.clocks.lastChange(object, status.ctime));
}

bool Originals::hasNote(const Bytes& note) {
  const auto is_with = [&](const auto& other) { return other->staging.hasNote(note); };
  return unwritten_.contains(note) || staging_.hasNote(note) || std::ranges::any_of(others_, is_with);
}

void Originals::addNote(Bytes note) {
  if (!parameters_.staging.attempt.empty()) return staging_.addNote(note);
  unwritten_.insert(std::move(note));
}

bool Originals::isAsAtFirst(const TargetDirectory& in, TargetObject& object, const Attributes& status) {
  return isUnchanged(in, object, status) && census_.find(CensusEntry::ofObject(object, status)) <= Census::kSame;
}

bool Originals::hasDirectory(const TargetDirectory& in, TargetObject& directory, const Attributes& status) {
  return isAsAtFirst(in, directory, status) || hasNote(noteOn(directory, directory.attributes()));
}

bool Originals::isAsNoted(TargetObject& file) {
  // Other walkers move its ctime twice for each name that they replace.
  constexpr int kMostReadingsInVain = 4;
  constexpr Duration kPatienceWithWalker = 5s;
  const Instant until = now() + kPatienceWithWalker;
  for (int in_vain = 0; in_vain < kMostReadingsInVain;) {
    const Attributes is = file.attributes();
    const Bytes looks = noteOn(file, is);
    if (hasNote(noteOnNamesLeft(looks, is))) return true;
    if (!hasNote(noteOnContents(looks))) {
      // It cannot be read, so only the walker that has changed it can vouch for it.
      if (now() >= until) awaited_in_vain_ = noteOnNamesLeft(looks, is);
      if (awaited_in_vain_ == noteOnNamesLeft(looks, is) || !hasNote(looks)) return false;
      sleepFor(50ms);
      continue;
    }
    const std::optional<Bytes> digest = digestOf(file, is);
    if (!digest || !hasNote(noteOnContents(looks, *digest))) return false;
    const Attributes after = file.status();
    if (after.ctime == is.ctime) return true;
    in_vain += after.links == is.links ? 1 : 0;
  }
  return false;
}

Originals::Proof Originals::proofOf(const TargetDirectory& in, ByteView name, TargetObject& file,
                                    const Attributes& status) {
  const Census::Finding finding = census_.find(CensusEntry::ofName(in.handle.id, name, file, status));
  if (finding == Census::kAbsent || finding == Census::kDoubted || finding == Census::kOther) return Proof::kNone;
  if (finding != Census::kSameButCtime && isUnchanged(in, file, status)) return Proof::kUntouched;
  if (isAsNoted(file)) return Proof::kNoted;
  const std::optional<Bytes> linking = status.type == FileType::kRegular ? noteOnLinking(in, name, file) : std::nullopt;
  return linking && hasNote(*linking) ? Proof::kNoted : Proof::kNone;
}

Overwrite Originals::ruleFor(const TargetDirectory& in, ByteView name, TargetObject& object, const Attributes& status) {
  const Overwrite rule = ruleIn(in, parameters_);
  if (rule == Overwrite::kNever || in.came_later) return Overwrite::kNever;
  const bool is_original = status.type == FileType::kDirectory ? hasDirectory(in, object, status)
                                                               : proofOf(in, name, object, status) != Proof::kNone;
  return is_original ? rule : Overwrite::kNever;
}

Bytes Originals::noteOnQuiet(const TargetDirectory& in, TargetObject& directory, const Attributes& status) const {
  const Time changed = parameters_.clocks.lastChange(directory, status.ctime);
  return "quiet " + encode(directory.handle().id) + encode(changed) + encode(status.mtime) + encode(beginningIn(in));
}

bool Originals::isQuiet(const TargetDirectory& in, TargetObject& directory) {
  const Attributes status = directory.status();
  return isUnchanged(in, directory, status) || hasNote(noteOnQuiet(in, directory, status));
}

bool Originals::hasAnyToken(TargetObject& directory) {
  const auto is_of = [&](const auto& other) { return hasToken(directory, other->staging, other->began); };
  return hasToken(directory, staging_, parameters_.began.value_or(Time{})) || std::ranges::any_of(others_, is_of);
}

bool Originals::isUnmoved(const TargetDirectory& judged, TargetObject& parent, TargetObject& directory,
                          const Attributes& status) {
  return isUnchanged(judged, directory, status) || isQuiet(judged, parent);
}

bool Originals::mayHaveCome(const TargetDirectory& judged, TargetObject& parent, ByteView name, TargetObject& directory,
                            const Attributes& status) {
  const Census::Finding finding = census_.find(CensusEntry::ofName(parent.handle().id, name, directory, status));
  if (finding == Census::kDoubted || finding == Census::kOther) return true;
  const Bytes place = noteOnPlace(parent, name, directory);
  // Some such mounts have no ctime that a move would change.
  if (!directory.hasLastingId() && hasNote(place)) return !hasAnyToken(directory);
  if (isUnmoved(judged, parent, directory, status) || hasNote(place) ||
      census_.find(CensusEntry::ofPlace(parent.handle().id, name, directory)) == Census::kSame)
    return false;
  const auto is_its_target = [&](const auto& other) {
    return other->began == judged.shared_beginning && directory.statusOf(other->staging.topName());
  };
  return std::ranges::none_of(others_, is_its_target);
}

bool Originals::isStill(const TargetDirectory& entered, TargetObject& opened) {
  return !entered.has_token || hasAnyToken(opened);
}

std::set<Bytes> Originals::lookAtWays(Target& target) const {
  std::set<Bytes> notes;
  for (const Bytes& path : parameters_.overwritten) {
    std::ignore = catchTrouble({}, [&] {
      std::unique_ptr<TargetObject> parent = openObject(target, target.root(), FileType::kDirectory);
      for (const ByteView name : splitPath(path)) {
        std::unique_ptr<TargetObject> next = parent->lookUp(name);
        if (!next || next->type() != FileType::kDirectory || !next->hasLastingId()) return;
        notes.insert(noteOnPlace(*parent, name, *next));
        parent = std::move(next);
      }
    });
  }
  return notes;
}

std::optional<int64_t> Originals::measureLag(TargetObject& directory) {
  Time there;
  if (!isAllowed([&] { there = staging_.readClockIn(directory, parameters_.clocks); })) return std::nullopt;
  const Time here = parameters_.staging.attempt.empty() ? wallClock() : staging_.readClock(parameters_.clocks);
  // Only the second reading shows that it is behind, and only the first by how much at most.
  const bool is_behind = staging_.readClockIn(directory, parameters_.clocks).seconds + 1 < here.seconds;
  return is_behind ? here.seconds - there.seconds + 1 : 0;
}

void Originals::notePlace(TargetDirectory& judged, const TargetObject& parent, ByteView name, TargetObject& directory) {
  if (!directory.hasLastingId()) {
    const Time began = parameters_.began.value_or(Time{});
    const auto make = [&] {
      directory.create(tokenName(staging_), {.type = FileType::kDirectory, .mode = 0755}, {});
      if (const auto token = directory.lookUp(tokenName(staging_)))
        token->adjust({.mtime = tokenTime(directory, began)});
    };
    isAllowed([&] {
      if (!hasToken(directory, staging_, began))
        change(judged, directory, std::nullopt, [&] { keepingTime(directory, make); });
      judged.has_token = hasToken(directory, staging_, began);
    });
    if (!judged.has_token) return removeToken(directory);
  }
  addNote(noteOnPlace(parent, name, directory));
}

void Originals::removeToken(TargetObject& directory) {
  const Bytes name = tokenName(staging_);
  isAllowed([&] {
    if (directory.statusOf(name)) keepingTime(directory, [&] { directory.remove(name, FileType::kDirectory); });
  });
}

void Originals::change(const TargetDirectory& in, TargetObject& directory, std::optional<uint32_t> mode,
                       absl::FunctionRef<void()> call) {
  if (parameters_.overwrite == Overwrite::kNever) {
    staging_.secureNotes();
    return call();
  }
  const Attributes before = directory.attributes();
  if (hasDirectory(in, directory, before)) note(directory, withMode(before, mode.value_or(before.mode)));
  staging_.secureNotes();
  const bool was_quiet = isQuiet(in, directory);
  call();
  if (was_quiet) noteQuiet(in, directory);
}

void Originals::setLag(TargetDirectory& judged, TargetObject& directory, const Attributes& before) {
  const Time changed = parameters_.clocks.lastChange(directory, before.ctime);
  judged.clock_lag = measureLag(directory);
  if (isLater(judged, changed) || census_.find(CensusEntry::ofObject(directory, before)) > Census::kSame) return;
  note(directory, before);
  noteQuiet(judged, directory);
}

void Originals::noteQuiet(const TargetDirectory& in, TargetObject& directory) {
  addNote(noteOnQuiet(in, directory, directory.status()));
}

void Originals::note(const TargetObject& object, const Attributes& attributes) { addNote(noteOn(object, attributes)); }

// False if it has changed while it was read.
bool Originals::noteFile(const TargetDirectory& in, TargetObject& file, const Attributes& attributes) {
  const Bytes looks = noteOn(file, attributes);
  const std::optional<Bytes> digest = digestOf(file, attributes);
  if (file.status().ctime != attributes.ctime || !isUnchanged(in, file, attributes)) return false;
  if (digest) addNote(noteOnContents(looks, *digest));
  addNote(digest ? noteOnContents(looks) : looks);
  staging_.secureNotes();
  return true;
}

// One of its other names may have yet to be replaced.
void Originals::noteBeforeLinking(const TargetDirectory& in, TargetObject& file) {
  if (parameters_.overwrite == Overwrite::kNever || parameters_.root.origin == Origin::kNew) return;
  const Attributes status = file.status();
  if (status.links < 2 || !isAsAtFirst(in, file, status)) return;
  Attributes attributes = file.attributes();
  attributes.ctime = status.ctime;
  noteFile(in, file, attributes);
}

int Originals::unlink(const TargetDirectory& in, ByteView name, TargetObject& file, const Attributes& status,
                      absl::FunctionRef<int()> call) {
  if (status.links < 2 || status.type == FileType::kDirectory) return call();
  const bool has_version = file.dataVersion().has_value();
  // It may have changed just now.
  const Attributes before = file.attributes();
  const Proof proof = proofOf(in, name, file, before);
  if (proof == Proof::kNone) return EEXIST;
  const Bytes looks = noteOn(file, before);
  const auto is_still_untouched = [&] { return noteFile(in, file, before) && file.status().ctime == before.ctime; };
  if (proof == Proof::kUntouched && !is_still_untouched() && !isAsNoted(file)) return EEXIST;
  const bool is_read_again = !file.hasLastingId() || before.size <= kMostBytesReadAgain / before.links || has_version;
  if (const int error = call()) return error;
  if (is_read_again && hasNote(noteOnContents(looks))) return 0;
  // Another walker may have taken its last name.
  unlessGone([&] { addNote(noteOnNamesLeft(looks, file.status())); });
  return 0;
}

// After a kill between the two, its ctime has moved. For one with several names, unlink() has seen to that.
int Originals::linkIntoLimbo(const TargetDirectory& in, ByteView name, TargetObject& file, const Attributes& status,
                             absl::FunctionRef<int()> call) {
  if (status.links > 1) return call();
  const bool is_original = parameters_.overwrite != Overwrite::kNever && isAsAtFirst(in, file, status);
  const std::optional<Bytes> note = is_original ? noteOnLinking(in, name, file) : std::nullopt;
  // Or the note would vouch for new work.
  if (file.status().ctime != status.ctime) return EEXIST;
  try {
    if (note) addNote(*note);
  } catch (const TargetError& failure) {
    // Replacing it may be what makes room.
    if (failure.error != ENOSPC && failure.error != EDQUOT) throw;
  }
  if (file.status().ctime != status.ctime) return EEXIST;
  if (const int error = call()) return error;
  if (note && unwritten_.erase(*note) == 0) staging_.removeNote(*note);
  return 0;
}

void Originals::noteClosedMode(const TargetObject& directory, uint32_t mode) { addNote(noteOnMode(directory, mode)); }

std::optional<uint32_t> Originals::closedModeOf(const TargetObject& directory, uint32_t mode) {
  if (parameters_.own_user == 0 || (mode & kUnfinishedMode) != kUnfinishedMode) return std::nullopt;
  for (uint32_t bits = 0; bits < kUnfinishedMode; bits += S_IXUSR) {
    const uint32_t closed = (mode & ~kUnfinishedMode) | bits;
    if (hasNote(noteOnMode(directory, closed))) return closed;
  }
  return std::nullopt;
}

bool hasComeIntoSharedTarget(const RestoreParameters& parameters) {
  return std::ranges::any_of(parameters.shared, [&](const SharedRestore& other) {
    const Bytes own = normalPath(other.own_target);
    const Bytes above = normalPath(other.target);
    const auto target = pathWithin(own, above) ? openTargetOf(other, parameters.target) : nullptr;
    if (!target) return false;
    Staging staging(*target, {other.name}, Staging::RootTime::kKept);
    std::set<Bytes> no_notes;
    Originals originals(parameters, staging, no_notes);
    std::unique_ptr<TargetObject> parent = openObject(*target, target->root(), FileType::kDirectory);
    // Where no id of that restore's root has been compared, only its record tells that from another directory.
    if ((own != above || !parent->hasLastingId()) && !parent->statusOf(staging.topName())) return true;
    // A hold is written once, so it may not know.
    if (staging.earlierRecord().value_or(RestoreRecord()).came_later) return true;
    return std::ranges::any_of(splitPath(ByteView(own).substr(above.size())), [&](ByteView name) {
      std::unique_ptr<TargetObject> next = parent->lookUp(name);
      const bool has_come =
          !next || originals.mayHaveCome({.shared_beginning = other.began}, *parent, name, *next, next->status());
      parent = std::move(next);
      return has_come;
    });
  });
}

}  // namespace sheaf::restoring
