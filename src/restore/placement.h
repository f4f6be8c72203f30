#pragma once

// Bringing one file to one name: looking at what holds the name, making the file in a staging directory, reading it
// back and moving it in. The decisions are in rules.h. Calls throw TargetError, and Error for damage.

#include <sys/stat.h>

#include "restore/worker.h"

namespace sheaf::restoring {

constexpr std::string_view kMayLackLinks = "link, perhaps: not all of its other names could be looked at";

// Its row for the inspection.
void notePlaced(Step& step, const RestoredFile& file);
// Counts a restored name, remarks on what it lacks, and keeps it for the file's other names.
void countRestored(Context& context, const RestoredFile& file, const ObjectRecord& record, Step& step);

// Whether this user cannot read a file that has these attributes.
inline bool isClosed(const Context& context, const Attributes& saved) {
  return context.parameters.own_user != 0 && saved.type == FileType::kRegular && (saved.mode & S_IRUSR) == 0;
}

// What a file gets at the end of that way, unless it is what was saved.
inline std::optional<Attributes> closedFor(const Way& way, const Attributes& saved) {
  return way.isExposed() && way.fit(saved) != saved ? std::optional(way.fit(saved)) : std::nullopt;
}

// A small file that is whole, and waits in a staging directory for a sync of the target.
struct StagedFile {
  Handle file;
  Handle staging;
  Bytes temporary;
  TargetObject::IfTaken if_taken = TargetObject::IfTaken::kFail;
  ReadBack read_back;
};

class Placement {
 public:
  // The arguments must outlive it, and `directory` must be that of `work`.
  Placement(Context& context, OpenDirectory& directory, const FileWork& work, const ObjectRecord& record, Step& step)
      : context_(context), directory_(directory), work_(work), record_(record), step_(step) {}

  // For the files stage. It leaves a large file to further tasks and to publish(), and one that was there with several
  // names to the stage that separates. What it returns is for giveName(), after a sync: no name may lead to contents
  // that a loss of power could take.
  std::optional<StagedFile> begin();
  void giveName(const StagedFile& staged);
  // For a large file whose turn it is to be filled beside the one that it replaces.
  void stage();
  void publish(const LargeFile& large, std::optional<Match> compared);
  // All at once, for a file of any size. Returns whether the name was restored.
  bool restoreNow(std::vector<std::string> known_differences = {});
  // Makes the name a link to `file`, or failing that a copy.
  void link(TargetObject& file, const Sighting& seen);

 private:
  struct Occupant {
    std::unique_ptr<TargetObject> object;
    Attributes found;
    std::vector<std::string> differences;
    Evidence evidence;
    Decision decision = Decision::kKeep;
    bool changed_since = false;  // the rule would replace it, if it were an original
    bool goes_by_rule = false;   // and so must still be an original when it goes

    Sighting judged(const Sighting& seen) const { return goes_by_rule ? Sighting() : seen; }
    Sighting judged() const { return judged(Sighting::of(found)); }
  };

  const Bytes& name() const { return work_.name(); }
  Overwrite ruleFor(TargetObject& holder, const Attributes& found) const {
    return context_.ruleFor(directory_.directory(), name(), holder, found);
  }
  Overwrite rule() const {
    return context_.isVeiled(work_.directory) ? Overwrite::kIfChanged : ruleIn(work_.directory, context_.parameters);
  }
  bool isLarge() const { return record_.data == ObjectRecord::kChunked; }

  std::optional<Occupant> examine(std::unique_ptr<TargetObject> object, std::optional<Match> compared = {});
  bool isAsGoodAsNew(const Attributes& found);
  std::optional<PlacedName> fromEarlierPass();
  bool settle(const Occupant& occupant);
  void keep(const Occupant& occupant, std::string cause);
  void goBesideLater();
  std::optional<StagedFile> beginWithName();
  void awaitTurn(uint64_t freed);
  void publishToName(const LargeFile& large, std::optional<Match> compared);
  // Whether it has written the name.
  bool linkName(TargetObject& file, const Sighting& seen = {});
  void freeOtherNames(TargetObject& file);

  std::unique_ptr<TargetObject> create(const Staging::Slot& slot);
  void spawnParts(TaskKind kind, const Handle& file);
  // A large file is copied from `filled`, if there is one.
  std::optional<StagedFile> make(TargetObject::IfTaken if_taken, TargetObject* filled = nullptr);
  bool publishCopy(TargetObject& filled, TargetObject::IfTaken if_taken);
  bool mayMakeInVeil() const;
  bool makeInVeil(const Contents& whole);
  ReadBack seal(TargetObject& file);
  void complete(TargetObject& file, TargetObject& staging, const StagedFile& staged);
  void countMovedIn(TargetObject& file, const ReadBack& read_back);
  bool isFile(const TargetObject* holder, const Handle& file) const;
  int moveIn(TargetObject& file, TargetObject& staging, const Bytes& temporary);
  int addName(TargetObject& file, absl::FunctionRef<int()> move);
  int moveOver(TargetObject& file, TargetObject& staging, const Bytes& temporary, const Sighting& judged);
  int acrossProjects(TargetObject& file, TargetObject& directory, absl::FunctionRef<int()> call);
  Bytes noteOnProject(const TargetObject& file, uint32_t project) const;
  // True if a run that was killed in acrossProjects() had left it with the project `found`.
  bool putProjectBack(TargetObject& file, uint32_t found);
  RestoredFile describe(ObjectId file, const ReadBack& read_back) const;
  void count(const RestoredFile& file);

  Context& context_;
  OpenDirectory& directory_;
  const FileWork& work_;
  const ObjectRecord& record_;
  const Attributes& saved_ = record_.attributes;
  const std::optional<Attributes> closed_ = closedFor(work_.directory.way, saved_);
  const Attributes& given_ = closed_ ? *closed_ : saved_;
  Step& step_;
  bool at_once_ = false;
  bool restored_ = false;
  std::optional<FileWork> beside_;  // what is left to do, since the name stays taken
  std::vector<std::string> known_differences_;
};

// For a name whose holder stays. Remarks on it, or returns the same work under the name with the suffix.
std::optional<FileWork> keepOrGoBeside(Context& context, const FileWork& work, std::string cause, Step& step);
// From a row of kWanted or kLinks.
FileWork workOf(const Context& context, const Batch::Entry& row, Bytes record = {});
// The key of kWork. Files of one block are neighbours, so that it is read once, and within it those of one directory.
// Then come those of one data server, since a staging directory needs a new default for each other layout.
Bytes workKey(const FileWork& work, const ObjectRecord& record);
// For a large file that a quota has refused while others were staged too.
void awaitOwnRound(FileWork work, const ObjectRecord& record, Step& step);
// Has the next files stage replace what holds the name, unless that changes meanwhile.
void replaceLater(FileWork work, const ObjectRecord& record, const Sighting& judged, Step& step);

}  // namespace sheaf::restoring
