#pragma once

// What lies below each directory, kept at the cost of a night's changes (journal/a-row-for-each-project.md).
//
// The audit *posts* the difference that each changed object makes to the directories that hold it. The postings then
// climb the new tree. A directory that has moved takes its old sums from its old parent to its new one, so nothing
// below it is read. Tonight's notes climb along as marks, and so find their project.
//
// Where all is counted anew, a directory stays among the postings until its subdirectories have reported. So each row
// is written once, and no stage looks one up.

#include <boost/unordered/unordered_flat_map.hpp>
#include <unordered_map>

#include "backup/run/planner.h"
#include "catalog/audit.h"

namespace sheaf {

// These wrap around, so they can be differences too.
struct Sums {
  uint64_t files = 0;
  uint64_t directories = 0;
  ByteSum bytes;

  Sums operator+(const Sums& more) const;
  Sums operator-(const Sums& less) const;
  bool operator==(const Sums&) const = default;
};

// They count for one night.
struct Marks {
  // As in ProjectRow.
  uint64_t pending = 0;
  uint64_t errors = 0;
  uint64_t kept = 0;
  // Against a proof by an instant, and against one by the stillness of a look.
  uint64_t still_changing = 0;
  uint64_t disturbed = 0;
  uint64_t earlier = 0;  // against the second, unless the project's turn has begun tonight
  uint64_t moved = 0;    // against any proof
  uint64_t skipped = 0;  // as in ProjectRow

  Marks operator+(const Marks& more) const;
  Marks operator-(const Marks& less) const;
  bool operator==(const Marks&) const = default;
};

// A row of kSumsTable. Snapshots store it, so fields may only be appended.
struct DirectorySums {
  ObjectId parent;  // the root's is the root
  Sums sums;
  Marks marks;  // of the night that wrote the row

  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// A row of kPostingsTable. Its key is the directory's id, and then a number that tells the tasks apart.
struct Posting {
  Sums sums;
  Marks marks;
  std::optional<ObjectId> parent;  // if it has another than before; zero if it is gone
  uint64_t awaited = 0;            // subdirectories that it has got, less those that have reported

  void add(const Posting& more);
  bool operator==(const Posting&) const = default;
};

struct IdHash {
  size_t operator()(ObjectId id) const { return id.high * 0x9e3779b97f4a7c15 + id.low; }
};

// Those of one task.
class Postings {
 public:
  explicit Postings(ObjectId root) : root_(root) {}

  void add(ObjectId directory, const Posting& posting) { postings_[directory].add(posting); }
  void addChange(const AuditedObject& before, const AuditedObject& after);
  // `task` must differ from that of every other call in the stage.
  void write(ByteView task, Step& step) const;
  // Writes what it has so far, if that is much: one segment can hold half a million directories.
  void spill(ByteView task, Step& step);

 private:
  void addSide(const AuditedObject& object, bool is_new);

  ObjectId root_;
  boost::unordered_flat_map<ObjectId, Posting, IdHash> postings_;
  uint64_t spills_ = 0;
};

struct WantedSums {
  ObjectId directory;
  std::optional<Sums> last;  // if those of the last snapshot are known, which saves a lookup
};

// One task's share of the climb. It has the directories whose ids lie in its range to itself, and leaves what comes to
// others to the next stage. It reads kPostingsTable and kNewSumsTable as inputs.
class Climb {
 public:
  Climb(SegmentCache& cache, const Tables& tables, ObjectId root, KeyRange range);

  void run(Step& step);
  // Afterwards, with tonight's marks alone.
  std::vector<DirectorySums> sumsOf(const std::vector<WantedSums>& wanted);

 private:
  struct Directory {
    std::optional<DirectorySums> row;
    Posting posting;
    bool placed = false;   // its row is new, or has a new parent
    size_t waits_for = 0;  // subdirectories
  };

  bool owns(ObjectId id) const { return range_.contains(idKey(id)); }
  void post(ObjectId id, const Posting& posting);
  void loadLastRows(std::vector<ObjectId> ids);
  // Returns those that no earlier stage has changed.
  std::vector<ObjectId> loadTonightsRows(std::vector<ObjectId> ids);
  void place(ObjectId id, Directory& directory, Step& step);
  std::optional<ObjectId> parentOf(ObjectId id, const Directory& directory) const;
  void finish(ObjectId id, Directory& directory, Step& step);
  void passUp(Step& step);

  TableReader postings_;
  TableReader tops_;
  TableReader tonights_;
  TableReader last_;
  const KeyRange range_;
  const bool counts_anew_;
  std::unordered_map<ObjectId, Directory, IdHash> directories_;
  std::vector<ObjectId> unloaded_;
  Postings onward_;
};

inline bool countsAnew(const Tables& tables) { return !hasRows(tables, kSumsTable); }
// The last snapshot's rows, and tonight's over them.
Table allSums(const Tables& tables);

}  // namespace sheaf
