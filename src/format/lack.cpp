#include "format/lack.h"

#include <system_error>

namespace sheaf {
namespace {

Lack usualLack(Note::Reason reason) {
  switch (reason) {
    case Note::kBusy:
      return {.word = "busy",
              .meaning = "kept changing while it was read, or was written in a directory that had just become private",
              .explains_skip = true,
              .leaves_name_open = true};
    case Note::kVanished:
      return {.word = "vanished",
              .meaning = "was deleted or renamed before it was read",
              .explains_skip = true,
              .left_its_name = true};
    case Note::kOffline:
      return {.word = "offline", .meaning = "is on tape", .why = Lack::kOutOfReach, .explains_skip = true};
    case Note::kMountPoint:
      return {.word = "mount_point", .meaning = "is another filesystem", .explains_skip = true};
    case Note::kRenamed:
      return {.word = "renamed",
              .meaning = "is stored under this name, since its own was taken",
              .copy = Lack::kInexact,
              .flaw = "name"};
    case Note::kStillChanging:
      return {.word = "still_changing", .meaning = "was still changing at the end"};
    case Note::kUnreadable:
      return {.word = "unreadable",
              .meaning = "could not be read",
              .why = Lack::kError,
              .explains_skip = true,
              .leaves_directory_open = true,
              .leaves_name_open = true};
    case Note::kUnlisted:
      return {.word = "unlisted",
              .meaning = "could not be listed in full",
              .why = Lack::kError,
              .extent = Lack::kBelow,
              .leaves_directory_open = true,
              .leaves_name_open = true};
    case Note::kLookupFailed:
      return {.word = "lookup_failed",
              .meaning = "could not be looked up",
              .why = Lack::kError,
              .extent = Lack::kBelow,
              .leaves_name_open = true};
    case Note::kSlipped:
      return {.word = "slipped",
              .meaning = "was the name of a file that moved, went or was replaced during the run",
              .explains_skip = true,
              .left_its_name = true};
    case Note::kHidden:
      return {.word = "hidden",
              .meaning = "was saved before, and is hidden now",
              .extent = Lack::kBelow,
              .explains_skip = true};
    case Note::kPrefix:
      return {.word = "prefix",
              .meaning = "kept growing, so only its start is saved",
              .copy = Lack::kStartOnly,
              .flaw = "it kept growing, so only its start is saved"};
    case Note::kLacksAttributes:
      return {.word = "lacks_attributes",
              .meaning = "is saved without some of its attributes",
              .copy = Lack::kInexact,
              .flaw = "attributes that the snapshot's run could not save"};
    case Note::kPending:
      return {.word = "pending",
              .meaning = "was not read before the run stopped",
              .why = Lack::kPending,
              .extent = Lack::kAnywhere,
              .leaves_directory_open = true,
              .leaves_name_open = true};
    case Note::kWrittenInView:
      return {.word = "written_in_view",
              .meaning = "was written while the view was made, so its copy may be of no one instant",
              .copy = Lack::kDoubtful,
              .flaw = "contents, perhaps: it was written while the view was made"};
    case Note::kUnproved:
      return {.word = "unproved",
              .meaning = "changed during the run, so what moved may be missing, except from a project that is proved",
              .why = Lack::kUnproved,
              .extent = Lack::kAnywhere};
    case Note::kClosed:
      return {.word = "closed",
              .meaning = "is saved readable by its owner alone, since it may have been read in a private directory",
              .copy = Lack::kInexact,
              .flaw = "rights: it is closed to others, since it may have been read in a private directory"};
  }
  return {.word = "unknown", .meaning = "was skipped"};
}

// Some errnos make another kind of note of a reason.
void applyTag(const Note& note, Lack& lack) {
  const auto is = [&](Note::Reason reason, int error) { return note.reason == reason && note.error == error; };
  const auto outOfReach = [&](std::string_view meaning) {
    lack.why = Lack::kOutOfReach;
    lack.meaning = meaning;
  };
  if (is(Note::kHidden, ENOKEY)) {
    outOfReach("is locked");
  } else if (is(Note::kBusy, EWOULDBLOCK)) {
    outOfReach("is held by another program's lease");
  } else if (is(Note::kMountPoint, EXDEV)) {
    outOfReach("is a subvolume that the view lacks; --cross-mounts reads it live");
    lack.not_in_view = true;
  } else if (is(Note::kHidden, EXDEV)) {
    outOfReach("is hidden behind a mount now; exclude it, or give --cross-mounts");
  } else if (is(Note::kHidden, Note::kNewMountErrno)) {
    outOfReach("is a mount that may cover files which have gone since the last backup");
  } else if (is(Note::kUnreadable, Note::kDamagedCopyErrno)) {
    lack.word = "damaged";
    lack.meaning = "was found damaged in the repository; the next backup stores it again";
  } else if (is(Note::kUnlisted, ENOTNAM)) {
    lack.meaning = "lacks saved names that nothing has removed, and keeps them; is a server down?";
  } else if (is(Note::kUnlisted, ENAVAIL)) {
    lack.meaning =
        "may lack names, and keeps its saved ones; is a server or disk down? If for good, give --accept-missing once";
  } else if (is(Note::kHidden, ENODEV)) {
    outOfReach("could not be mounted by its automounter; exclude it if it is gone for good");
  } else if (is(Note::kLacksAttributes, ENOMEDIUM)) {
    outOfReach(
        "is an automounter's, and may have names that it does not list; set its browse_mode, and name all in its map");
    lack.word = "unlisted_mounts";
    lack.flaw = "entries, perhaps: its automounter did not list all that it can mount";
  } else if (is(Note::kLacksAttributes, ENOPROTOOPT)) {
    lack.meaning = "is on a mount that hides ACLs, so none is saved of it or of anything below it";
    lack.flaw = "ACLs, here and below: the backup's mount hid them";
  } else if (is(Note::kLacksAttributes, EFBIG)) {
    outOfReach("is saved, but has more blocks than data, and its holes are too large to read");
    lack.word = "unproved_holes";
    lack.flaw = "contents, perhaps: its holes were too large to read";
  } else if (is(Note::kLacksAttributes, EINPROGRESS)) {
    lack.word = "being_restored";
    lack.meaning = "is saved as an unfinished restore has it, without its own rights, and may lack entries";
    lack.flaw = kFlawOfUnfinished;
    lack.is_lasting = true;
  } else if (is(Note::kClosed, Note::kOlderRightsErrno)) {
    lack.word = "older_rights";
    lack.meaning = "keeps its older, narrower rights while older entries below it are pending";
    lack.flaw = "rights: it has its older, narrower ones, since older entries below it are pending";
  } else if (is(Note::kClosed, EREMCHG)) {
    lack.word = "older_rights";
    lack.meaning = "keeps its older rights while older entries below it are pending, so newer files there are too";
    lack.flaw = "rights: it has its older ones, since older entries below it are pending";
  } else if (is(Note::kRenamed, ENOTUNIQ)) {
    lack = {.word = "shared_id", .meaning = "is saved, but another object has the same inode number"};
  } else if (note.error == ENOTUNIQ) {
    lack.word = "shared_id";
    lack.meaning = "could not be saved, since another object has the same inode number";
  } else if (is(Note::kPending, EHOSTDOWN)) {
    lack.meaning = "may lack changes that only a metadata server which is down has logged";
  } else if (is(Note::kUnproved, ENOENT)) {
    lack.meaning = "was not found, and is kept as it was, since it may only have moved";
    lack.extent = Lack::kBelow;
    lack.kept_unproved = lack.is_lost = true;
  } else if (is(Note::kUnproved, EBADMSG)) {
    lack.meaning = "builds on a catalog that was found damaged during the backup; the next one reads everything";
  } else if (is(Note::kUnproved, EXDEV)) {
    lack.meaning = "has a mount or subvolume that has moved or come since the view was made, and may be missing";
  } else if (is(Note::kHidden, ENOMSG)) {
    lack.meaning = "had saved files, which a cache tag or a marker now leaves out";
    lack.extent = Lack::kItself;
  } else if (is(Note::kStillChanging, ENOMSG)) {
    lack.word = "not_excluded";
    lack.meaning = "holds entries that the exclude rules leave out, which the run could not tell in time";
  } else if (is(Note::kHidden, ENOENT)) {
    lack.is_lost = true;
  } else if (is(Note::kUnproved, Note::kLateRescanErrno)) {
    lack.meaning = "is late for the rolling rescan, so changes that left no record may be missing";
  } else if (lack.why != Lack::kOutOfReach && lack.why != Lack::kUnproved) {
    lack.error = note.error;
  }
}

}  // namespace

Lack lackOf(const Note& note) {
  Lack lack = usualLack(note.reason);
  applyTag(note, lack);
  if (note.reason == Note::kHidden && !note.id && note.is_error.value_or(false)) {
    if (note.error != Note::kNewMountErrno) lack.meaning = "was covered by a mount during the run";
    lack.was_covered = true;
  }
  if (note.error == Note::kPostponedErrno) lack.why = Lack::kPending;
  lack.is_error = !lack.isPending() && note.is_error.value_or(lack.why != Lack::kSkipped);
  if (lack.why == Lack::kSkipped || lack.why == Lack::kError) lack.why = lack.is_error ? Lack::kError : Lack::kSkipped;
  lack.is_lasting |= lack.why == Lack::kSkipped && note.earlier_nights >= 2;
  lack.leaves_tree_stale =
      lack.not_in_view || lack.extent == Lack::kBelow || lack.leaves_directory_open || lack.isPending();
  return lack;
}

std::string causeOf(const Note& note) {
  const int error = lackOf(note).error;
  if (error == 0) return {};
  if (note.reason == Note::kLacksAttributes && error == EOVERFLOW)
    return "its owner may not be mapped on the machine, or in the user namespace, that read it";
  if (note.reason == Note::kLacksAttributes && error == EROFS) return "its immutable or append-only flag";
  if (note.reason == Note::kClosed) return "that shut its owner out too, so it is saved as root's";
  return std::generic_category().message(error);
}

Verdict Tally::verdict() const {
  if (of(Lack::kPending) > 0) return Verdict::kIncomplete;
  return of(Lack::kError) + of(Lack::kOutOfReach) + of(Lack::kUnproved) > 0 ? Verdict::kPartial : Verdict::kComplete;
}

void Tally::describe(SnapshotInfo& info) const {
  info.verdict = verdict();
  info.skipped = of(Lack::kSkipped);
  info.errors = of(Lack::kError);
  info.out_of_reach = of(Lack::kOutOfReach);
  info.unproved = of(Lack::kUnproved);
  info.pending = of(Lack::kPending);
}

}  // namespace sheaf
