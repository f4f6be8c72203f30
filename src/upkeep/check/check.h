#pragma once

// Check reads and authenticates every catalog, audits its rows, and makes sure that the packs hold
// what the rows refer to, with the digests that those give. It takes no lock, and writes to the repository only to
// repair, and at its end to note what it has found.

#include <set>

#include "engine/program.h"
#include "format/catalog.h"
#include "format/upkeep.h"
#include "repository/repository.h"

namespace sheaf {

constexpr const char* kCheckKind = "check";

// The packs are spread over a ring by a hash of their names, which a rewrite does not change.
constexpr uint64_t kRingSize = uint64_t{1} << 32;

// The next check's parameters hold the damaged packs.
constexpr size_t kMostSuspects = 10'000;

// What a check has found by reading a pack, and a quick one after it would not find again.
struct CarriedFinding {
  std::string message;
  uint32_t place = 0;
  bool unserved = false;

  auto operator<=>(const CarriedFinding&) const = default;
};

struct CheckParameters {
  // The stretch of the ring whose packs are read whole. Of the others only the headers are.
  uint64_t read_from = 0;
  uint64_t read_size = 0;
  std::string location;  // sets apart the runs of two copies of one repository
  // These are read whole too: the packs that were found damaged before, and those of some runs.
  std::set<PackId> suspects;
  std::set<std::string> runs;
  bool repair = false;  // writes a segment or its twin anew from the other
  std::string copy;     // the location of a repository with the same master key, from which packs are mended
  Time started;         // dates the verdict, since a resumed run does not read again
  std::set<CarriedFinding> carried;  // from the check that this one follows up
  bool skip_offline = false;         // it is whole without the packs that look as if they lay on tape

  bool isInstalment() const { return read_size > 0 && read_size < kRingSize; }
};

// Its run counts these, and "bytes_read".
constexpr std::string_view kSegmentsChecked = "segments";
constexpr std::string_view kPacksChecked = "packs";
constexpr std::string_view kPacksRead = "packs_read";
constexpr std::string_view kPacksOffline = "packs_offline";     // that were to be read, and lie on tape
constexpr std::string_view kUnaudited = "snapshots_unaudited";  // so that it may not know all of their packs
constexpr std::string_view kWithoutTwin = "without_twin";

// `parameters` is an encoded CheckParameters. The run's workspace should be outside the repository.
std::unique_ptr<Program> makeCheck(Repository& repository, ByteView parameters, Services& services);

struct Problem {
  std::string message;
  std::vector<std::string> snapshots;
  bool harmless = false;  // no snapshot and no later backup needs what is damaged
  bool mended = false;    // then it is harmless too
  bool unserved = false;  // nothing is known to be damaged: see store/unserved.h
};

struct DamagedFile {
  std::string source;
  Bytes path;  // in the newest of the snapshots
  std::vector<std::string> snapshots;
  bool in_newest = false;  // of its source, so that the next backup can store it again
  bool unserved = false;   // as for all of its problems
};

// What a finished run found, less what has been forgotten or erased meanwhile. `cache` is the workspace's.
class CheckFindings {
 public:
  CheckFindings(Repository& repository, SegmentCache& cache, ByteView result);
  ~CheckFindings();

  size_t snapshots() const;
  // Those of `listing` that were published after the check began, forgotten or not.
  std::set<std::string> missed(const std::vector<Listed>& listing) const;
  // Whether there is a snapshot that it could not read and audit. `counters` are those of its run.
  bool isBlind(const Counters& counters) const;
  // By an erasure, whose editions it has not seen.
  bool isOvertaken() const;
  // Whether it has set a finding aside with a forgotten snapshot, and has not seen a later one that may share the
  // damage.
  bool isInDoubt();
  // Whether it could not even audit such a snapshot.
  bool lacksNewest() const;
  // Up to a limit for each kind.
  std::set<CarriedFinding> toCarry();
  // By a snapshot that it has checked, forgotten since or not.
  bool isInUse(const PackId& pack);
  // At most kMostSuspects.
  std::set<PackId> damagedPacks();
  void forEachProblem(const std::function<void(const Problem&)>& visit);
  // That it is in doubt, for whoever gives the verdict.
  void visitDoubt(const std::function<void(const Problem&)>& visit);
  void forEachFile(const std::function<void(const DamagedFile&)>& visit);
  // Adds which snapshots it has seen, and which of them are damaged.
  void describeSnapshots(CheckRecord& record);
  // Has each source's next backup store its damaged files again, or everything if the catalog is damaged.
  void tellBackups();
  // After that, if it has read all packs that are noted as damaged: see endReports().
  void endEarlierReports(const std::vector<std::string>& keys, const std::set<PackId>& suspects);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sheaf
