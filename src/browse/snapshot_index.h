#pragma once

// The directories above the snapshots in a mount:
//
//   ids/ID/                  a snapshot's root
//   sources/NAME/TIME        a link to it
//   sources/NAME/latest      a link to the source's newest
//   latest                   a link to the newest of all

#include <map>
#include <set>

#include "base/budget.h"
#include "base/fiber.h"
#include "repository/repository.h"

namespace sheaf {

class SnapshotIndex {
 public:
  struct Entry {
    FileType type = FileType::kDirectory;
    Bytes link_target;
    std::optional<SnapshotInfo> snapshot;  // if it is a snapshot's root
    Time time;
  };
  using Listing = std::map<Bytes, Entry, std::less<>>;
  using TimeFormat = std::function<std::string(Time)>;

  // How long it takes at most for a new or forgotten snapshot to show.
  static constexpr Duration kFreshFor = 5s;

  SnapshotIndex(Repository& repository, TimeFormat format_time, std::string only_source)
      : repository_(repository), format_time_(std::move(format_time)), only_source_(std::move(only_source)) {}

  // Valid until this fiber waits. Empty if there is no such directory.
  const Listing& list(const Bytes& path);
  std::optional<SnapshotInfo> laterEditionOf(const SnapshotInfo& snapshot);
  // The later snapshots of the same source, the oldest first. An extract has those of the source that it is from.
  std::vector<SnapshotInfo> after(const SnapshotInfo& snapshot);
  // The same for each other source that has some, and whose root is that of the snapshot, above it or below it.
  // Of one at another path, `is_same_tree` is asked with its newest. A source that may have gone on with
  // another tree counts as two, so that what its last snapshot of the first has closed stays closed.
  std::vector<std::vector<SnapshotInfo>> afterInOtherSources(
      const SnapshotInfo& snapshot, const std::function<bool(const SnapshotInfo&)>& is_same_tree);
  // Whether its entry could not be read, at the last look.
  bool lacksNewestOf(const std::string& source);

 private:
  void refresh();
  void findImported(const std::map<uint64_t, SnapshotInfo>& of_source);

  Repository& repository_;
  TimeFormat format_time_;
  std::string only_source_;
  std::map<std::string, std::map<uint64_t, SnapshotInfo>> by_source_;  // and by sequence
  std::map<std::string, uint64_t> highest_;                            // the sequence of each source that is listed
  // Of each source, the first and last sequences between its changes of location and its full backups.
  std::map<std::string, std::map<uint64_t, uint64_t>> series_;
  std::set<std::string> imported_;  // ids of those that --time or a view has dated before an earlier one
  std::map<Bytes, Listing> directories_;
  std::map<std::string, SnapshotInfo>
      editions_;  // by id, of those that an erasure has written, also if forgotten since
  Budget refreshing_{1};
  std::optional<Instant> refreshed_;
};

}  // namespace sheaf
