#pragma once

// What a check or a drill leaves in the repository, for the next and for the metrics. A note that is lost or damaged
// costs only its memory.

#include <set>

#include "format/upkeep.h"
#include "repository/repository.h"

namespace sheaf {

// Only warns if it fails for good, since findings stand even if the repository is full or read-only.
bool tryWriting(const char* what, const std::function<void()>& write);

// Where the next instalment starts.
uint64_t loadCheckPlace(Repository& repository);
void saveCheckPlace(Repository& repository, uint64_t place);

// Nothing before the first check, or else only the packs of addSuspects(), with no time.
std::optional<CheckRecord> loadCheckRecord(Repository& repository);
void saveCheckRecord(Repository& repository, const CheckRecord& record);
// For the next check to read, and to mend if it can.
void addSuspects(Repository& repository, const SnapshotInfo& met_in, std::vector<PackId> packs);

// The packs that another check has found damaged, and that a run which began with the suspects `read` has not read.
std::set<PackId> unreadSuspects(Repository& repository, const std::set<PackId>& read);

std::optional<DrillRecord> loadDrillRecord(Repository& repository, const std::string& source);
void saveDrillRecord(Repository& repository, const std::string& source, const DrillRecord& record);

}  // namespace sheaf
