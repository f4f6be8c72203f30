#pragma once

// What `restore --delete` removes: the *extras*, which a selected directory of the target has and the snapshot lacks
// (journal/removing-extras.md). Calls throw TargetError.

#include "exclude/exclude.h"
#include "restore/originals.h"

namespace sheaf::restoring {

// A directory of the target that may hold extras: a saved one, or an extra.
struct ExtrasDirectory {
  TargetDirectory target;
  ObjectId saved;  // itself, or else the nearest above it that the snapshot has
  Bytes below;     // the path from that

  // For a remark.
  Place placeOf(ByteView name) const { return {saved, joinPath(below, name)}; }
};

struct Extra {
  std::unique_ptr<TargetObject> object;
  LastLook seen;
  std::string doubt;                      // why the snapshot cannot tell that it should go, if it cannot
  std::optional<ExtrasDirectory> inside;  // if it is a directory
};

class Extras {
 public:
  // Of one directory, in one restore.
  static constexpr size_t kMost = 1'000'000;

  // The arguments must outlive it.
  Extras(SnapshotReader& snapshot, const RestoreParameters& parameters);

  // The names that the snapshot does not know of, in order, and at most one more than kMost.
  std::vector<Bytes> unknownNames(const ExtrasDirectory& directory, TargetObject& opened);
  // For such a name, or for one that holds a directory where the snapshot has a file. Nothing if it has gone, or if a
  // rule spares it.
  std::optional<Extra> examine(const ExtrasDirectory& directory, TargetObject& opened, ByteView name);
  // From the restore's top.
  Bytes pathOf(const ExtrasDirectory& directory, ByteView name);

 private:
  bool isSpared(const ExtrasDirectory& directory, ByteView name, bool is_directory);
  bool holdsTag(TargetObject& directory) const;
  std::string doubtAbout(const ExtrasDirectory& directory, ByteView name);

  SnapshotReader& snapshot_;
  const RestoreParameters& parameters_;
  std::vector<ExcludeRules> excludes_;
  ExcludeRules projects_;  // of an extract
};

constexpr std::string_view kChangedExtra = "it has come or changed since the restore began";

// Whether the extra is as it was when the restore began; and whether a directory was in its place then.
bool isOriginal(Originals& originals, const ExtrasDirectory& in, ByteView name, const Extra& extra);
bool wasInPlace(Originals& originals, const ExtrasDirectory& in, TargetObject& opened, ByteView name,
                const Extra& extra);

// The state of a task.
struct ExtrasTask {
  ExtrasDirectory directory;
  std::vector<Bytes> names;  // with none, it is yet to be listed
};

}  // namespace sheaf::restoring
