#pragma once

// --overwrite covers only the originals: what was there when the restore began, and has not changed since.
//
// The ctime tells, but the restore itself moves that of a directory which it works in, and of a file of which it
// replaces one name. So it first leaves a note with the object's id and attributes, and while these stay as noted the
// object is still an original. Notes lie in the target, where they outlast a task that runs twice and a lost scratch.
//
// Moving a directory leaves the ctimes below it alone. It moves its own, and its new parent's mtime. So does the
// restore's work in both, and there the note says in which place it has found the directory.

#include <set>

#include "restore/restore.h"

namespace sheaf::restoring {

// Calls throw TargetError.
class Originals {
 public:
  // The arguments must outlive it. `unwritten` takes the notes of a restore that cannot write to its root, and so runs
  // in one process.
  Originals(const RestoreParameters& parameters, Staging& staging, std::set<Bytes>& unwritten)
      : parameters_(parameters), staging_(staging), unwritten_(unwritten) {}

  bool has(TargetObject& object, const Attributes& status);
  // `rule` for an original, and for anything else kNever.
  Overwrite ruleFor(Overwrite rule, TargetObject& object, const Attributes& status) {
    return rule != Overwrite::kNever && has(object, status) ? rule : Overwrite::kNever;
  }

  // Whether the directory that `parent` has shown under `name` may have been moved there since the beginning.
  bool mayHaveCome(TargetObject& parent, ByteView name, const TargetObject& directory, const Attributes& status);

  // These are for originals.
  void notePlace(const TargetObject& parent, ByteView name, const TargetObject& directory);
  void note(const TargetObject& object, const Attributes& attributes);
  void noteBeforeUnlinking(TargetObject& file, const Attributes& status);

 private:
  bool isUnchanged(const Attributes& status) const { return !isLater(status.ctime); }
  bool isLater(Time time) const;
  bool hasNote(const Bytes& note) { return unwritten_.contains(note) || staging_.hasNote(note); }
  void addNote(Bytes note);

  const RestoreParameters& parameters_;
  Staging& staging_;
  std::set<Bytes>& unwritten_;
};

}  // namespace sheaf::restoring
