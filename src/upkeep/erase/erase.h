#pragma once

// Erase takes a path, or all that one user owns, out of every snapshot of a source and of its extracts. Each gets a
// later edition, which names none of the segments that held names before (upkeep/filter/filter.h). The next prune then
// removes those, and every byte of the source that no snapshot uses.
//
// A run that builds on the source's snapshots must not overlap with it. Each of the two is opened before it looks for
// the other, and the erasure gives way (backup/erasures.h).

#include "backup/erasures.h"
#include "upkeep/erase/records.h"
#include "upkeep/filter/state.h"

namespace sheaf {

// No other run need heed one of this kind.
constexpr const char* kEraseDryRunKind = "dry-erase";

struct EraseParameters {
  std::string source;
  filter::Selection selection;
  std::string reason;
  std::string by;
  bool dry_run = false;
  bool even_if_absent = false;  // since forgotten snapshots may have left some of it
};

// The path must have a part.
filter::Selection selectionOfPath(Sealer& sealer, ByteView path);

// The run's result.
struct EraseResult {
  enum Outcome : uint8_t {
    kErased,     // or it would be
    kAbsent,     // nothing has changed in these cases
    kElsewhere,  // and the selection does not say what becomes of those
    kRefused,
  };
  Outcome outcome = kErased;
  std::string refusal;
  Erasure erasure;  // the stored one also knows of the holds that came at the last moment
  std::vector<std::pair<SnapshotInfo, filter::Example>> examples;
};

// `parameters` is an encoded EraseParameters. But for a dry run, the run's workspace must be the repository, and its
// name eraseRunName().
std::unique_ptr<Program> makeErase(Repository& repository, ByteView parameters, Services& services);

}  // namespace sheaf
