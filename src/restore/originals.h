#pragma once

// --overwrite covers only the originals: what was there when the restore began, and has not changed since.
//
// An original is as the census has seen it (census.h). For the time before that look, its ctime must be no later than
// the beginning.
//
// The restore itself moves the ctime of a directory which it works in, and of a file of which it
// replaces one name. So it first leaves a note with the object's id and attributes, and a file's digest or data
// version, and while these stay as noted the object is still an original. Notes lie in the target, where they outlast a
// task that runs twice and a lost scratch.
//
// Moving a directory leaves the ctimes below it alone. It moves its own, and its new parent's. So a directory was in
// its place at the beginning if it is unchanged, if its parent is *quiet*, which is to say changed by nobody but the
// restore, or if a note says so. Where ids do not last, no note can name it: there it holds a *token* until it is
// finished.

#include <absl/functional/function_ref.h>

#include <set>

#include "restore/census.h"
#include "restore/restore.h"

namespace sheaf::restoring {

// Calls throw TargetError.
class Originals {
 public:
  // The arguments must outlive it. `unwritten` takes the notes of a restore that cannot write to its root, and so runs
  // in one process.
  Originals(const RestoreParameters& parameters, Staging& staging, std::set<Bytes>& unwritten);

  Census& census() { return census_; }

  // The rule of `in` for an original, and for anything else kNever. The object has `name` in that directory, or is it.
  Overwrite ruleFor(const TargetDirectory& in, ByteView name, TargetObject& object, const Attributes& status);
  // Whether the directory that `parent` has shown under `name` may have been moved there since the beginning.
  bool mayHaveCome(const TargetDirectory& judged, TargetObject& parent, ByteView name, TargetObject& directory,
                   const Attributes& status);
  // Whether the stamps alone show that it has not.
  bool isUnmoved(const TargetDirectory& judged, TargetObject& parent, TargetObject& directory,
                 const Attributes& status);
  // Whether what the handle has opened is the directory that was entered.
  bool isStill(const TargetDirectory& entered, TargetObject& opened);
  bool isQuiet(const TargetDirectory& in, TargetObject& directory);
  // Before the beginning: notes that the directories on the way to a few chosen paths are in their places, which no
  // stamp shows while users are busy in them.
  std::set<Bytes> lookAtWays(Target& target) const;

  // The rest write to the target.
  // For the top of a mount, or below a root that has no clock to read. It stays unknown if nothing can be made there.
  void setLag(TargetDirectory& judged, TargetObject& directory, const Attributes& before);
  // For a directory that was in its place, before it is changed. A token also needs the right to write to it.
  void notePlace(TargetDirectory& judged, const TargetObject& parent, ByteView name, TargetObject& directory);
  void removeToken(TargetObject& directory);
  // Around a change that the restore makes to a directory, after which that has `mode`.
  void change(const TargetDirectory& in, TargetObject& directory, std::optional<uint32_t> mode,
              absl::FunctionRef<void()> call);
  void noteQuiet(const TargetDirectory& in, TargetObject& directory);
  // For an original.
  void note(const TargetObject& object, const Attributes& attributes);
  // Before a file gets another name.
  void noteBeforeLinking(const TargetDirectory& in, TargetObject& file);
  // Around the removal of one of its names. Returns what `call` does.
  int unlink(const TargetDirectory& in, ByteView name, TargetObject& file, const Attributes& status,
             absl::FunctionRef<int()> call);
  // Around a call that gives a file another name before it takes the first away. Likewise.
  int linkIntoLimbo(const TargetDirectory& in, ByteView name, TargetObject& file, const Attributes& status,
                    absl::FunctionRef<int()> call);

  // The mode of a directory that is about to be opened to its owner; and that again, from the mode that it has got.
  void noteClosedMode(const TargetObject& directory, uint32_t mode);
  std::optional<uint32_t> closedModeOf(const TargetObject& directory, uint32_t mode);

 private:
  // The notes of a restore whose beginning is shared count too.
  struct Other {
    Other(std::unique_ptr<Target> opened, const SharedRestore& restore)
        : target(std::move(opened)), began(restore.began), staging(*target, {restore.name}, Staging::RootTime::kKept) {}

    std::unique_ptr<Target> target;
    Time began;
    Staging staging;
  };

  std::optional<Time> beginningIn(const TargetDirectory& in) const;
  std::optional<int64_t> measureLag(TargetObject& directory);
  bool isLater(const TargetDirectory& in, Time time) const;
  bool isUnchanged(const TargetDirectory& in, TargetObject& object, const Attributes& status) const;
  bool isAsAtFirst(const TargetDirectory& in, TargetObject& object, const Attributes& status);
  bool hasDirectory(const TargetDirectory& in, TargetObject& directory, const Attributes& status);
  // How a file is known to be an original.
  enum class Proof : uint8_t { kNone, kUntouched, kNoted };
  Proof proofOf(const TargetDirectory& in, ByteView name, TargetObject& file, const Attributes& status);
  bool noteFile(const TargetDirectory& in, TargetObject& file, const Attributes& attributes);
  bool isAsNoted(TargetObject& file);
  Bytes noteOnQuiet(const TargetDirectory& in, TargetObject& directory, const Attributes& status) const;
  bool hasAnyToken(TargetObject& directory);
  bool hasNote(const Bytes& note);
  void addNote(Bytes note);

  const RestoreParameters& parameters_;
  Staging& staging_;
  std::set<Bytes>& unwritten_;
  std::vector<std::unique_ptr<Other>> others_;
  Bytes awaited_in_vain_;  // a note
  Census census_{staging_, parameters_.snapshot.id, parameters_.staging.attempt.empty() ? &unwritten_ : nullptr};
};

// Whether the target may have come to its place since a restore began above it, whose beginning is shared.
bool hasComeIntoSharedTarget(const RestoreParameters& parameters);

}  // namespace sheaf::restoring
