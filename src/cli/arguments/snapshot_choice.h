#pragma once

// Snapshots and paths as users name them.

#include "cli/arguments/source_roots.h"
#include "cli/command.h"

namespace sheaf {

// Whether a path names its source too.
bool isAbsolute(ByteView typed);
// For commands that name no snapshot. Makes a path that begins with "." or ".." absolute, if the working directory
// puts it in `source`, or in any source if that is empty. Any other stays as it is.
Bytes fromWorkingDirectory(Session& session, const Bytes& typed, const std::string& source);

struct ChosenPath {
  SnapshotInfo snapshot;
  Bytes path;  // normal, and from its root
};

struct SnapshotChoice {
  std::string name;  // an id, a prefix of one, "latest" or a date; perhaps with ":PATH"
  std::string source;
  bool warns_if_incomplete = true;

  // For commands that take no path.
  SnapshotInfo find(Session& session) const { return findWhole(session, {}); }
  // `hint` is a path that may pick the source.
  SnapshotInfo findWhole(Session& session, ByteView hint) const;
  // `typed` is a PATH argument. If it is absolute it also picks the source.
  ChosenPath find(Session& session, ByteView typed) const;
  // The snapshot and the path in `name`. `hint` is a path that may pick the source.
  ChosenPath findTop(Session& session, ByteView hint) const;
  // Whether it leaves open which of several sources is meant.
  bool isAmbiguous(Session& session, ByteView hint) const;
};

// The SNAPSHOT argument, and --source.
CLI::Option* addSnapshotChoice(CLI::App& app, SnapshotChoice& choice);
bool looksLikeSnapshot(const std::string& text);

// The part of an absolute path, or of a URL, that lies below the snapshot's source.
std::optional<Bytes> belowSource(const SnapshotInfo& snapshot, ByteView typed);
// That, or else `typed` as a path from `top`.
Bytes pathIn(const SnapshotInfo& snapshot, ByteView typed, ByteView top = {});

// As pathIn(), also by the places that the source has had at other times. It reads those once, for any number of paths.
class PathsInSource {
 public:
  PathsInSource(Session& session, SnapshotInfo snapshot) : session_(session), snapshot_(std::move(snapshot)) {}
  Bytes find(ByteView typed, ByteView top = {});

 private:
  Session& session_;
  SnapshotInfo snapshot_;
  std::optional<std::vector<SnapshotInfo>> all_;
  std::vector<SnapshotInfo> places_;  // the last snapshot at each other place, the newest first
  std::optional<SourceRoots> roots_;
};

// The snapshots of the source of that name or location. Without one, of the sources that hold `typed`, or else all.
// They are in the order of their sources, and then the oldest first.
std::vector<SnapshotInfo> snapshotsOf(Session& session, const std::string& source, ByteView typed,
                                      const std::function<void(const Error&)>& damaged);

}  // namespace sheaf
