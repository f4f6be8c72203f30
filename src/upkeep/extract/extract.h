#pragma once

// The *extracts* of a class (classes.h) are snapshots of a source of their own, with small catalogs that refer to the
// same contents (upkeep/filter/filter.h), and with an ordinary policy.

#include "engine/program.h"
#include "repository/repository.h"
#include "upkeep/extract/classes.h"
#include "upkeep/filter/state.h"
#include "upkeep/forget/by_damage.h"

namespace sheaf {

constexpr const char* kExtractKind = "extract";
inline std::string extractRunName(const std::string& source) { return "extract-" + source; }

struct ExtractParameters {
  std::string source;
  std::string into;
  std::vector<Bytes> projects;
  std::vector<std::string> snapshots;  // their ids, oldest first
  RunOptions noted;                    // their class
  filter::LostParts lost_parts;
};

// How far a source's snapshots have got their extracts.
struct ExtractSeries {
  ExtractSeries(const std::vector<SnapshotInfo>& heads, const std::vector<Listed>& listing, const std::string& source,
                const std::string& into);
  // Those of the source's snapshots that came after the last one with an extract.
  std::vector<SnapshotInfo> laterOf(std::vector<SnapshotInfo> snapshots) const;

  SnapshotInfo head;       // of the extracts
  uint64_t extracted = 0;  // the sequence of that one's snapshot; zero in a copy that never had it
};

// Those of the `later` snapshots that a class's policy keeps. Extracts are made in order, and the source's newest is
// never forgotten, so that one waits until another shows whether it was the last of its period.
std::vector<SnapshotInfo> dueForExtract(const RetentionPolicy& policy, const std::vector<SnapshotInfo>& extracts,
                                        const std::vector<SnapshotInfo>& later, const KnownDamage& damage = {});

// The run's result.
struct ExtractResult {
  std::string refusal;
  uint64_t without_files = 0;  // of the extracts
};

// `parameters` is an encoded ExtractParameters. The run's workspace must be the repository.
std::unique_ptr<Program> makeExtract(Repository& repository, ByteView parameters, Services& services);

}  // namespace sheaf
