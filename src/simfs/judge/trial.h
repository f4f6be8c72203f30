#pragma once

// What the promises demand of one run, and what its own list of skipped files excuses.

#include <absl/container/flat_hash_set.h>

#include <atomic>

#include "simfs/judge/examine.h"
#include "simfs/judge/testimony.h"
#include "simfs/survey/findings.h"

namespace sheaf::simfs {

// A set of objects by their numbers, at one bit each. Threads may share it.
class Census {
 public:
  explicit Census(const History& history) : words_(history.numbers() / 64 + 1) {}

  // False if it was there already.
  bool add(uint64_t number) { return !has(number) && (words_[number / 64].fetch_or(bit(number)) & bit(number)) == 0; }
  bool has(uint64_t number) const { return (words_[number / 64].load(std::memory_order_relaxed) & bit(number)) != 0; }

 private:
  static uint64_t bit(uint64_t number) { return uint64_t{1} << (number % 64); }

  std::vector<std::atomic<uint64_t>> words_;
};

struct Circumstances {
  uint64_t filesystem = 0;
  Id root = 0;  // of the backup
  Window window;
  Stamp predecessor_began = 0;
  bool proved = true;  // by a log, or by its verdict
  unsigned threads = 1;
};

// Safe to use from many threads.
class Trial : public Circumstances {
 public:
  Trial(const History& history, const Circumstances& circumstances, const std::vector<Skip>& skips, Findings& findings);

  // Whether the object was below the root for the whole run, so that the snapshot must have it.
  // Without a proof, that is promised only where nothing above it moved.
  bool outstanding(Id id) const;
  // Whether the claim is true of the object, or for an heir of a file that had its name.
  std::optional<Objection> examine(const Listed& listed, Window when, Claim claim) const;
  // Whether the claim is true of any file that has had one of this one's names.
  std::optional<Objection> examineAsHeir(Id id, Window when, Claim claim) const;
  // Whether all these names were held for the whole run.
  bool unmoved(const Tenures& tenures) const;
  // Whether the run lists the object as not read, for a reason that may be true.
  bool skipped(Id id) const { return skipped_.contains(id); }
  // The same for a stand-in, of which there is no truth.
  bool skippedStandIn(ObjectId id) const { return skipped_stand_ins_.contains(id.low); }
  // Whether a listed stand-in may have one of its names.
  bool mayHaveStandIn(Id id) const;
  // Whether the run lists it, or a name in it, as unreadable or pending.
  bool failed(Id id) const { return failed_.contains(id); }
  // Whether the run lists the file as saved only in part, since it kept growing.
  bool prefix(Id id) const { return prefixes_.contains(id); }
  // Whether it is a directory that was removed or left pending before it could be read, and is listed so. A snapshot
  // may keep it, as root's and 0700, as the place of children that outlived it.
  bool standIn(Id id, const Attributes& claimed) const;
  // Those that the run lists as stored under another name, since their own was taken.
  const absl::flat_hash_set<Id>& renamed() const { return renamed_; }

  // Whether it is or was at or below something that the run lists as unreadable, so that the snapshot may hold it as it
  // once was, or lack it.
  bool unseen(Id id) const;
  // Whether it is a removed directory that once held what is hidden behind an error now, and so may be kept.
  bool guards(Id id) const { return guards_.contains(id); }
  // Whether it is a directory that was opened, has something unread below it, and is listed as keeping older rights.
  bool hasOlderRights(Id id) const { return older_rights_.contains(id); }
  bool sawAll() const { return failed_.empty(); }
  bool readAll() const { return sawAll() && skipped_.empty(); }

  // Below a directory that the run lists as unreadable, nothing is lost or stale.
  bool excuses(Id id, const Objection& objection) const;
  // Records a finding, unless it is excused.
  void object(Id id, const Objection& objection, ByteView where = "") const;
  // Calls `visit` with every object that has an id in [from, to] and is not in the census, on several threads.
  void forAbsent(const Census& census, Id from, Id to, const std::function<void(Id, uint64_t number)>& visit) const;

  const History& history;
  Findings& findings;

 private:
  void weigh(const Skip& skip);
  void noteAboveUnread(Id id);
  bool wasTrue(const Skip& skip) const;
  bool isNewFile(Id id) const;
  bool hasNewWay(Id file) const;
  bool stirred(Id directory) const;

  absl::flat_hash_set<Id> skipped_;
  absl::flat_hash_set<Id> skipped_stand_ins_;
  absl::flat_hash_set<Id> stand_in_parents_;
  absl::flat_hash_set<Id> renamed_;
  absl::flat_hash_set<Id> prefixes_;
  absl::flat_hash_set<Id> failed_;
  absl::flat_hash_set<Id> guards_;
  const bool lists_older_rights_;
  absl::flat_hash_set<Id> above_unread_;  // only then
  absl::flat_hash_set<Id> older_rights_;
};

struct Counts {
  uint64_t files = 0;  // names of anything but directories
  uint64_t directories = 0;
  bool operator==(const Counts&) const = default;
};

struct SampledFile {
  Bytes path;
  std::optional<Listed> listed;
};
// The files whose bytes are to be checked, and what the listing says of them.
using Sample = absl::flat_hash_map<Id, SampledFile>;

// What the snapshot before had a copy of, and cannot be seen to have left the place of that copy.
// No error and no pending work excuses its loss.
class LastCopies {
 public:
  // Lists that snapshot only if the run lists something that it could not read.
  LastCopies(const Trial& trial, const Testimony& testimony, const SnapshotFacts& facts);
  // For an object of which the snapshot has no copy.
  void checkMissing(Id id, uint64_t number) const;

 private:
  // Whether it, or a directory above it, is not where that snapshot has it, and the run could tell.
  bool mayHaveLeft(Id id, absl::flat_hash_set<Id>& asked) const;

  const Trial& trial_;
  Window since_;
  Census saved_;
  Census saved_files_;
  Census lost_;  // what the snapshot has in `~lost`
  // The names of what that snapshot had only kept at places that it had left.
  absl::flat_hash_map<Id, std::vector<Place>> kept_at_;
};

// Checks parts [first, end) of the `parts` of a snapshot's listing. Whether every entry leads to the root is
// checked only if those are all.
Counts judgeListing(const Trial& trial, const Testimony& testimony, const SnapshotFacts& facts, uint64_t first,
                    uint64_t end, uint64_t parts, Sample& sample);

// Has Sheaf restore the listed files of the sample to a temporary directory, and checks their bytes. Returns how many.
uint64_t judgeSample(const Trial& trial, const Testimony& testimony, const std::string& snapshot, const Sample& sample);

struct RestoredTree {
  Url url;
  bool sample = false;  // only some paths were restored
  bool any_servers = false;
  unsigned part = 0;  // of so many, which check one restore together
  unsigned parts = 1;
};

// Checks a restore of the snapshot, byte by byte.
Counts judgeRestored(const Trial& trial, const Testimony& testimony, const std::string& snapshot,
                     const RestoredTree& tree);

}  // namespace sheaf::simfs
