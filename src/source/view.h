#pragma once

// A view is a filesystem's own snapshot of the source, which a run reads in the source's place.

#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace sheaf {

// One that a command has made.
struct View {
  std::string path;  // empty for none
  Time made;         // when its command began
  // What tells it from any other snapshot at that path. Empty unless it is proved that it cannot change.
  Bytes instance;
  std::string machine;  // set if `instance` means nothing to another one
  // Of the live source: its real path, the mounts below it, and whether it has any entries.
  std::string live;
  std::vector<Bytes> mounts;
  bool has_entries = false;
  // Those of `mounts` that are subvolumes of its btrfs, which a snapshot lacks, and whether each has entries.
  std::map<Bytes, bool> subvolumes;
  std::vector<Bytes> snapshots;  // this view and earlier ones that lie in the source, in order
  std::string name;              // that its commands were given
  bool is_new = false;           // it is known to be no older than its command
  // Mounts and subvolumes of the live source that have no place in it, as after a rename above them. True for a
  // subvolume with entries, which counts even if no mounts are crossed.
  std::map<Bytes, bool> unplaced;
  std::map<Bytes, Bytes> anchors;  // for `mounts`, where inode numbers last: see posix::anchorOf()
  bool operator==(const View&) const = default;
};

// Both get the source's path as $SHEAF_SOURCE_PATH, and a name that no other view has had as $SHEAF_VIEW_NAME.
struct ViewCommands {
  std::string make;     // the last line that it prints is the view's absolute path
  std::string release;  // gets that as $SHEAF_VIEW; may be empty
};

// These throw if the command fails.
View makeView(const ViewCommands& commands, const std::string& source, const std::string& name);
void releaseView(const ViewCommands& commands, const std::string& source, const View& view);

// In the SourceInfo::identity of a snapshot, what follows this tells it from the other snapshots of its tree.
constexpr ByteView kInstanceMark("\0instance\0", 10);
bool areSnapshotsOfOneTree(ByteView identity, ByteView other);

}  // namespace sheaf
