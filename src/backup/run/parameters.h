#pragma once

// What a backup is asked to do. Its run keeps that in the ledger.

#include "backup/run/change_list.h"
#include "backup/run/open_files.h"
#include "format/snapshot.h"
#include "source/view.h"

namespace sheaf {

constexpr const char* kBackupKind = "backup";
constexpr int64_t kLeastSecondsInLost = 30 * (24h / 1s);

// Fixed when the run is opened.
struct BackupParameters {
  std::string name;  // of the source, in this repository
  std::string location;
  Bytes identity;  // SourceInfo::identity
  bool cross_mounts = false;
  std::vector<Bytes> excludes;        // gitignore patterns, in order
  std::vector<Bytes> typed_excludes;  // those of them that stood on the command line, and not in a file
  bool exclude_caches = false;
  std::vector<Bytes> own_directories;  // patterns for the repository's, which are never backed up
  bool full = false;
  bool rescan = false;
  uint64_t rescan_seconds = 0;                                     // the period of the rolling rescan; 0 for none
  std::optional<int64_t> keep_lost_seconds = kLeastSecondsInLost;  // none if no wait makes a file count as deleted
  std::optional<ChangeList> changes;
  std::string reader;  // the name of the change log registration
  Time started;
  std::optional<Time> date;    // the snapshot's time, if the user gave one
  bool accept_change = false;  // of identity
  bool accept_missing = false;
  bool recall = false;
  View view;
  // For RunFacts.
  std::vector<Attributes> parents;
  std::map<std::string, std::vector<Bytes>> configuration;
  std::vector<Bytes> first;  // paths from the root that go ahead of the rest
  bool has_deadline = false;
  // With a deadline: for so long a server may be silent before the run goes on without it. 0 is for ever.
  uint64_t patience_ms = 0;
  bool without_source = false;   // only in the jobs of `abort --keep`
  Bytes vantage;                 // what the opening command saw (runner/vantage.h)
  Bytes landmarks;               // Source::landmarks()
  bool in_joiner = false;        // only in the processes of `join`
  std::vector<Bytes> projects;   // patterns for their top directories; none for each directory in the root
  std::vector<Bytes> markers;    // of --exclude-if-present
  std::optional<Time> stops_at;  // as the opening command saw it. It only orders the work.
  Bytes bearings;                // for SourceOptions, if the source could not be opened without
  Bytes birth;                   // SourceInfo::birth
  std::optional<OpenFiles> open_files;
  bool only_reviews = false;  // what the last run's sweep has found, and takes no new share of the rolling rescan
};

}  // namespace sheaf
