#pragma once

// What Sheaf's commands say about a snapshot. This is all that the judge knows of Sheaf, and it is
// parsed here with no code of Sheaf's. Whatever does not parse throws.

#include <functional>

#include "simfs/judge/history.h"

namespace sheaf::simfs {

// A line of `sheaf snapshots`.
struct SnapshotFacts {
  std::string id;
  std::string verdict;
  uint64_t files = 0;
  uint64_t directories = 0;
  Window window;
  bool proved_by_log = true;
  std::string predecessor;  // the id of the source's last snapshot before it, if there is one
  Stamp predecessor_began = 0;
};

// A line of `sheaf skipped`.
struct Skip {
  std::string reason;
  bool error = false;
  int error_number = 0;
  Id id = 0;
  Id parent = 0;
  bool of_stand_in = false;
  Bytes name;
};

// An id that Sheaf has made up for the copy of something, which it keeps at its path.
inline bool isStandIn(ObjectId id) { return id.high >= UINT64_MAX << 24; }

// An object of `sheaf ls --by-id`, with its names.
struct Listed {
  enum State : uint8_t { kOk, kOld, kMissing, kNoRecord };
  static constexpr uint64_t kNoVersion = UINT64_MAX;
  ObjectId id;
  State state = kOk;
  Attributes attributes;
  uint64_t version = 0;
  std::vector<Place> names;

  // A file that was never read may have, under no version, the copy of one that had its name.
  bool isHeir() const { return state == kOld && version == kNoVersion; }
  bool hasContents() const { return state == kOk || state == kOld; }
};

// The first line of one part of that listing.
struct ListedRange {
  ObjectId root;
  ObjectId from;
  std::optional<ObjectId> to;
};

// Its calls block, and may be made from many threads.
class Testimony {
 public:
  // `repository` may be empty, for Sheaf's own default.
  Testimony(std::string program, std::string repository)
      : program_(std::move(program)), repository_(std::move(repository)) {}

  // `snapshot` is an id, a prefix of one, or "latest".
  SnapshotFacts facts(const std::string& snapshot) const;
  std::vector<Skip> skipped(const std::string& snapshot) const;
  // `part` counts from 0.
  ListedRange list(const std::string& snapshot, uint64_t part, uint64_t parts,
                   const std::function<void(const Listed&)>& visit) const;
  // The same in `threads` parts side by side. `visit` gets one object at a time.
  void listAll(const std::string& snapshot, unsigned threads, const std::function<void(const Listed&)>& visit) const;
  // The files in its `~lost`.
  void listLost(const std::string& snapshot, const std::function<void(const Listed&)>& visit) const;
  // Restores the paths in that file, each ended by a NUL, as far as Sheaf can. What it left tells how far that is.
  void restore(const std::string& snapshot, const std::string& paths_file, const std::string& target) const;

 private:
  // Returns whether the command succeeded.
  bool run(std::vector<std::string> arguments, const std::function<void(ByteView line)>& visit) const;
  void ask(const std::vector<std::string>& arguments, const std::function<void(ByteView line)>& visit) const;

  std::string program_;
  std::string repository_;
};

}  // namespace sheaf::simfs
