#pragma once

// What of a snapshot is restored, under which names and owners, and in which order.

#include <set>

#include "browse/snapshot_reader.h"
#include "exclude/exclude.h"
#include "restore/id_map.h"

namespace sheaf {

// As the user gave it, and so the same for every snapshot.
struct RestoreWishes {
  struct Renaming {
    Bytes from;
    Bytes to;
  };
  Bytes top;                          // the directory that becomes the target; other paths start from it
  std::optional<Renaming> only_file;  // one of its files is all that is restored, under that name
  std::vector<std::string> excludes;  // as for a backup
  Bytes suffix;                       // for a file whose name is taken by another
  IdMap users;
  IdMap groups;
  std::vector<Bytes> order;     // each of these is finished before the next is begun, and then the rest
  std::vector<Bytes> projects;  // the paths of those that were asked for
  bool with_lost = false;       // `~lost` is a part of the tree

  // Part of the restore's name. Receipts are filed under that, so it must stay the same in every release.
  Bytes fingerprint() const;
};

// Where those paths lead in one snapshot.
struct RestorePlaces {
  struct Ordered {
    Place place;
    std::vector<ObjectId> above;  // the directories between the top and it
  };
  ObjectId top;
  std::vector<Ordered> order;
  std::vector<Place> spared;
  bool is_proved = false;  // all that is restored lies in proved projects, so doubts about the tree do not concern it
  // It is of a release that saved no unlisted xattr, and on local disks no project of a special file.
  bool saved_less = false;
  std::map<Bytes, Time> begun;  // by nameKey(): where another restore was at work first; with a slash, below there
};

// Throws Error(kNotFound) for a path of `wishes` that it lacks. `spared` are the paths at which the target holds the
// repository or the cache: nothing is restored there.
RestorePlaces findPlaces(SnapshotReader& snapshot, const RestoreWishes& wishes, const std::vector<Bytes>& spared = {});

// RestorePlaces::is_proved. The paths start at `top`, and none means all of that.
bool liesInProvedProjects(SnapshotReader& snapshot, ByteView top,
                          const std::function<void(const std::function<void(ByteView)>&)>& for_each_path);

namespace restoring {

constexpr std::string_view kSparedCause = "use (it is this restore's repository or cache)";

// A restore in order has a wave for each listed path, and one for the rest. Any other has that one alone.
class Scope {
 public:
  // The arguments must outlive it.
  Scope(const RestoreWishes& wishes, const RestorePlaces& places, bool layouts, size_t wave = 0);

  // The saved attributes, as they are to be restored.
  Attributes wanted(Attributes saved) const;
  // Empty if it is the saved one.
  Bytes otherName(const Place& place) const;

  // A directory's state stands for its path, as far as the exclude patterns care.
  Bytes topState() const;
  Bytes stateBelow(ByteView state, ByteView name) const { return excludes_.descend(state, name); }
  // Whether it is excluded, or an earlier wave has handed it over. `key` is its nameKey().
  bool leavesOut(ByteView state, ByteView key, FileType type) const;
  bool spares(ByteView key) const { return spared_.contains(key); }
  // Whether an earlier wave has passed through the directory.
  bool wasPassed(ObjectId directory) const { return passed_.contains(directory); }
  // From the top, for that and for the directories above a listed path of any wave. Otherwise null.
  const Bytes* wayTo(ObjectId directory) const;
  // Whether a file may have names in the target that this wave does not restore.
  bool mayOmitNames() const { return !excludes_.empty() || !wishes_.order.empty() || !wishes_.top.empty(); }

 private:
  const RestoreWishes& wishes_;
  ObjectId top_;
  bool layouts_;
  bool saved_less_;
  ExcludeRules excludes_;
  std::set<Bytes, std::less<>> handed_over_;
  std::set<Bytes, std::less<>> spared_;
  std::set<ObjectId> passed_;
  std::map<ObjectId, Bytes> ways_{{top_, {}}};
};

}  // namespace restoring
}  // namespace sheaf
