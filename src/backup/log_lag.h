#pragma once

#include "backup/run/parameters.h"
#include "repository/repository.h"

namespace sheaf {

struct LogLag {
  Bytes log;
  std::optional<uint64_t> records;  // nothing means a gap: the next run is a rescan
};

// The name under which a repository's runs of a source register with a persistent log.
std::string logReader(const std::string& repository_id, const std::string& source);

// Ends the source's registration, so that its logs keep no more records for this repository. The next
// run is then a rescan. False if there is no persistent log.
bool releaseLog(const std::string& location, const std::string& reader);

// Removes the records that backups which were given up have copied for the next, which is then a rescan.
void removeLeftLogs(Repository& repository, const std::string& source);

// What each change log has gathered since the source's newest snapshot. It opens the source, and is
// empty if that snapshot was not made with a persistent log.
std::vector<LogLag> logLag(Repository& repository, const std::string& repository_id, const SnapshotInfo& head);
// The same since an open run began.
std::vector<LogLag> logLag(const BackupParameters& parameters, ByteView stage_state);

}  // namespace sheaf
