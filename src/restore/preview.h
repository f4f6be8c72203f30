#pragma once

// What a restore would do, by the same rules, without changing anything. It runs in this process.

#include "restore/restore.h"

namespace sheaf {

struct PlannedAction {
  enum Kind : uint8_t {
    kCreate,
    kReplace,
    kBeside,      // create it under its name with the suffix
    kAttributes,  // of a directory that is there
    kKeep,
    kFail,
    kNothing,  // it is there already
    kKinds,
  };
  Kind kind = kNothing;
  Bytes path;  // from the top
  FileType type = FileType::kUnknown;
  uint64_t size = 0;
  std::string cause;
  std::vector<Store::Entry> offline;  // the bundles that it needs recalled
};

// `target` is null if it does not exist yet. With no `paths`, everything is selected.
void previewRestore(Repository& repository, SnapshotReader& snapshot, const RestoreParameters& parameters,
                    Target* target, std::vector<Bytes> paths, const std::function<void(const PlannedAction&)>& visit);
// The first thing that a whole restore would change or remark on, if any.
std::optional<PlannedAction> firstDifference(Repository& repository, const RestoreParameters& parameters,
                                             Target& target);

}  // namespace sheaf
