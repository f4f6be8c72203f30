#pragma once

// A snapshot's row for each project (docs/projects.md). The table is small, and each night writes it anew.
//
//   projects  '/', path -> ProjectRow
//
// A path has no slash at either end. The empty one has the row for all that lies in no project.

#include "base/codec.h"
#include "model/attributes.h"

namespace sheaf {

constexpr uint8_t kProjectsTable = 10;

// Projects that a night has found neither at their paths nor anywhere else. Only the snapshot before it has their
// names, so an erasure need not look here.
struct Vanishing {
  Time noticed;
  std::string last_in;  // that snapshot's id
  uint64_t projects = 0;

  bool operator==(const Vanishing&) const = default;
};

struct ProjectRow {
  ObjectId id;  // of its top directory, by which the next night knows it
  // Below that, as in SnapshotInfo. A file with several links has its bytes under one of them.
  uint64_t files = 0;
  uint64_t directories = 0;
  uint64_t bytes = 0;
  // Each name whose path and contents have not changed since then is at that path, but for what is listed.
  std::optional<Time> saved;
  // In this snapshot it has also every file that it had at one instant, whatever directories were renamed.
  bool proved = false;
  std::optional<Time> last_proved;  // as `saved`, of the last snapshot that had such a proof
  std::string last_proved_in;       // that one's id
  // Its notes, by names.
  uint64_t pending = 0;
  uint64_t errors = 0;  // with what is out of reach
  uint64_t kept = 0;    // that no listing showed, and that stay since they may only have moved
  // Since a night that had no catalog to build on, it has not been read whole. So it may lack last versions.
  bool lacks_history = false;
  bool gone = false;  // it is itself kept so
  // Some directory of it has changed between the beginning of the open look and its listing
  // (backup/night/long_rescan.h).
  bool disturbed = false;
  // When the night began that last took it from its top, in a look that is still open.
  std::optional<Time> turn_began;
  // Only the row for the rest has these: the latest ones, in their order.
  std::vector<Vanishing> vanishings;
  uint64_t skipped = 0;  // files that three nights in a row have skipped, though nothing was broken
  uint64_t mounts = 0;   // that are not crossed: its top, or for the rest those below which projects may lie

  // Readers derive these from the rest of the snapshot (browse/projects.h).
  bool is_only_in_lost = false;   // it has no file, but `~lost` has some that may only have moved within it
  bool has_empty_source = false;  // of the rest

  bool operator==(const ProjectRow&) const = default;
  void encodeTo(Encoder& out) const;
  void decodeFrom(Decoder& in);
};

// Only one applies, the worst first.
enum class ProjectState : uint8_t { kUnsaved, kLate, kInPart, kSaved, kProved, kGone };
constexpr size_t kProjectStates = 6;

// It is late if it was last saved before `due`.
ProjectState stateOf(const ProjectRow& row, Time due = {});
// Some clock is wrong then, and the true time is unknown. That is late, whatever is due.
bool isInTheFuture(Time time);
// For scripts.
const char* projectStateName(ProjectState state);

struct ProjectCounts {
  std::vector<uint64_t> by_state = std::vector<uint64_t>(kProjectStates);
  uint64_t vanished = 0;  // lately; they have no rows

  // The row for the rest counts only while it is not safe.
  void add(ByteView path, ProjectState state);
  uint64_t of(ProjectState state) const { return by_state.at(static_cast<size_t>(state)); }
  uint64_t safe() const { return of(ProjectState::kSaved) + of(ProjectState::kProved); }
  uint64_t needAttention() const { return unsafe() + vanished; }
  uint64_t unsafe() const { return of(ProjectState::kUnsaved) + of(ProjectState::kLate) + of(ProjectState::kInPart); }
};

}  // namespace sheaf
