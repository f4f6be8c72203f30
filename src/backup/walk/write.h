#pragma once

// Carrying out the decisions of decide.h: rows, notes, and further tasks.

#include "backup/run/orphans.h"
#include "backup/walk/decide.h"
#include "backup/walk/walk.h"

namespace sheaf {

// The directories that were read with wider rights than the catalog had.
constexpr std::string_view kWidenedCounter = "widened";

constexpr size_t kFileDigestBytes = 16;

// Returns the bytes of rows and contents that it cost.
size_t write(Walk& walk, const Node& parent, Facts& facts, const Decision& decision, Step& step);

// The source no longer has `held` at that place.
void removeName(const Policy& policy, const Place& place, const NameRow& held, Step& step);
// A row of kDifferencesTable, under the name's key. An object that had changed has an empty row under its id.
struct NameDifference {
  ObjectId held;  // either may be zero
  ObjectId found;
};
// For a directory that is left out since it has the name of a restore's. It is listed night after night.
void listRestoreStaging(const Walk& walk, const Place& place, Step& step);
// An error of this night: nothing shows that what a new crossed mount covers there was saved as it is.
void listNewlyCovered(const Place& place, Step& step);
// What the night drops may have moved beneath that mount before it came. The seal keeps the note only if there is any.
void listNewMount(const Walk& walk, const Place& place, Step& step);
// Has a directory that a list of changes names listed in a later stage.
void listAgainLater(Node directory, Step& step);
// The rule that leaves out what the catalog has saved under that name. It takes no call of the source.
std::optional<size_t> ruleAgainstHeld(const Walk& walk, const Node& parent, const Entry& entry);
// Nothing applies the rules to what is handed on by its id, so this comes first. True if the name has become a stub.
bool leaveOutIfExcluded(const Walk& walk, const Node& parent, const Entry& entry, Step& step);
// An entry of which not even the id or the type could be learnt.
void failEntry(Walk& walk, const Node& parent, const Entry& entry, Outcome outcome, Step& step);
// The same for a fault that only a listing of its directory will show again.
void failListedEntry(Walk& walk, const Node& parent, const Entry& entry, Outcome outcome, Step& step);
// The name has led to an object, whose own record and notes speak for it from now on.
void forgetFailedLookup(Walk& walk, const Place& place, Step& step);

// Does what follows from a capture of `file`, whose outcome is not gone(): writes its record, or leaves
// that to later tasks. Returns the bytes that it cost.
size_t takeObject(Walk& walk, FileTask file, Outcome outcome, Capture& capture, const std::optional<Previous>& previous,
                  Step& step);
// Gives up on the object for this run. It keeps its last good version, if it has one.
void skipObject(Walk& walk, const FileTask& file, Outcome outcome, const Attributes& attributes, Step& step,
                std::optional<Unfinished> unfinished = {});
// A plain user is not shown these, which does not mean that they are gone.
void keepHiddenXattrs(const ObjectRecord& previous, Attributes& attributes);
void listIfLacking(ObjectId id, FileType type, const Capture& capture, Step& step);
// In the step that writes its record, or finds that it stands.
void countSaved(const FileTask& file, Step& step);
size_t putRecord(ObjectId id, const ObjectRecord& record, const std::optional<Previous>& previous, Step& step);
// The spans as a record or a chunk holds them.
std::vector<Span> storedSpans(std::vector<Span> spans, Span whole);

}  // namespace sheaf
