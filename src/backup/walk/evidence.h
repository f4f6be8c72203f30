#pragma once

// What a run writes down as it reads, for the stages that keep private bytes private: backup/catchup/witnesses.h with a
// log, and backup/relist/exposure.h without.

#include "backup/walk/walk.h"

namespace sheaf {

// Directories whose saved rights or place may not be tonight's. With any, the catch-up judges all of kFreshTable.
constexpr std::string_view kUnsureWaysCounter = "unsure_ways";

// For each capture, with the record that it replaces.
void noteEvidence(const Walk& walk, ObjectId id, const std::optional<Previous>& previous, const Capture& capture,
                  Step& step);
// For an object that keeps its record, since it could not be read.
void noteUnread(const BackupState& state, ObjectId id, FileType type, bool is_gone, Step& step);
bool hasRescannedById(const BackupState& state, const SourceInfo& source, const Filter& filter);
// Whether the catalog may have records of this run from before the catch-up's cuts.
bool hasReadBeforeCuts(const BackupState& state);

}  // namespace sheaf
