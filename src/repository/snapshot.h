#pragma once

#include <array>
#include <map>

#include "model/attributes.h"
#include "table/table.h"

namespace sheaf {

enum class Verdict : uint8_t { kComplete, kPartial };
enum class BackupMode : uint8_t { kFull, kLog, kRescan };

inline const char* verdictName(Verdict verdict) { return verdict == Verdict::kComplete ? "complete" : "partial"; }
inline const char* modeName(BackupMode mode) {
  return std::array{"full", "log", "rescan"}.at(static_cast<size_t>(mode));
}

// What a list of snapshots shows. Small.
struct SnapshotInfo {
  std::string id;         // its run's
  std::string source;     // the source's name in this repository: [a-z0-9._-]
  uint64_t sequence = 0;  // counts the source's snapshots from 1
  std::string location;
  Time started;
  Time finished;
  Verdict verdict = Verdict::kComplete;
  BackupMode mode = BackupMode::kFull;
  bool proved_by_log = false;  // or by listing again
  uint64_t files = 0;          // names that are not directories
  uint64_t directories = 0;    // without the root
  uint64_t bytes = 0;
  uint64_t skipped = 0;
  uint64_t skipped_bytes = 0;
  uint64_t errors = 0;
  std::string manifest;  // the key of the Snapshot
};

// A manifest.
struct Snapshot {
  SnapshotInfo info;
  ObjectId root;
  // The three of repository/catalog.h, and any that the backup carries over to its next run.
  std::map<uint8_t, Table> tables;
  uint64_t stamp = 0;  // no row has a higher one
  Bytes resume;        // what else the next backup needs
};

}  // namespace sheaf
