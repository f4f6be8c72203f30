#pragma once

// The options of `restore`, and what they come to.

#include "cli/output/browsing.h"
#include "runner/restore_run.h"

namespace sheaf {

struct RestoreOptions {
  SnapshotChoice snapshot;
  std::string target;
  std::vector<std::string> paths;
  std::vector<std::string> path_files;
  std::string order_file;
  std::vector<std::string> projects;
  bool with_lost = false;
  std::vector<std::string> excludes;
  std::vector<std::string> exclude_files;
  std::vector<std::string> users;
  std::vector<std::string> groups;
  std::string overwrite;
  std::string suffix;
  bool dry_run = false;
  bool list_objects = false;
  bool recalls = false;
  RecallOptions recall;
  bool any_servers = false;
  bool no_layouts = false;
  RunnerOptions runner;
  LimitOptions limits;
};

inline const std::map<std::string, Overwrite> kOverwriteNames{{"never", Overwrite::kNever},
                                                              {"if-newer", Overwrite::kIfNewer},
                                                              {"if-changed", Overwrite::kIfChanged},
                                                              {"always", Overwrite::kAlways}};

// The request refers to `options`.
RestoreRequest makeRestoreRequest(Session& session, const RestoreOptions& options);

}  // namespace sheaf
