#include "restore/rules.h"

#include <sys/stat.h>

namespace sheaf::restoring {
namespace {

// On a disk that ignores a sync, a name and a time can outlast the contents. Replacing such a file loses nothing.
bool mayBeTorn(const Attributes& saved, const Attributes& found, Origin directory) {
  return isOwn(directory) && saved.type == FileType::kRegular && found.type == FileType::kRegular &&
         found.size <= saved.size && found.mtime.seconds == saved.mtime.seconds;
}

bool shutsOwnerOut(uint32_t mode) { return (mode & S_IRWXU) != S_IRWXU; }

}  // namespace

bool hasUnfinishedMode(const Attributes& directory) { return (directory.mode & ~(S_ISGID | S_IRWXU)) == S_ISVTX; }

bool mayReplace(Overwrite rule, const Attributes& saved, const Attributes& found) {
  if (found.type == FileType::kDirectory || rule == Overwrite::kNever) return false;
  return rule != Overwrite::kIfNewer || saved.mtime > found.mtime;
}

Decision decideOnFile(Overwrite rule, const Attributes& saved, const Attributes& found, const Evidence& evidence) {
  const bool torn = mayBeTorn(saved, found, evidence.directory);
  if (evidence.looks_restored && saved.size == 0 && evidence.contents != Match::kDifferent) return Decision::kAccept;
  if (!evidence.contents) {
    if (evidence.dear_to_read && rule == Overwrite::kAlways && mayReplace(rule, saved, found))
      return Decision::kReplace;
    if (evidence.looks_restored || torn) return Decision::kCompare;
  } else {
    const Match contents = *evidence.contents;
    if (evidence.looks_restored && contents == Match::kSame) return Decision::kAccept;
    // Unless it is root, a restore cannot read back a file that it has closed to its owner.
    if (torn && (contents == Match::kUnreadable ? evidence.looks_restored : contents == Match::kTorn)) {
      return Decision::kReplace;
    }
  }
  return mayReplace(rule, saved, found) ? Decision::kReplace : Decision::kKeep;
}

Entering decideOnDirectory(Overwrite rule, const Attributes& saved, const Attributes& found, DirectoryFacts facts) {
  const bool rightful = found.uid == saved.uid || found.uid == facts.own_user;
  if (!rightful && found.uid != 0) {
    return facts.whole && rule != Overwrite::kNever ? Entering::kTakeOver : Entering::kStayOut;
  }
  if (facts.anothers) return Entering::kAsForeign;
  if (rightful && facts.on_record) return Entering::kAsUnfinished;
  const bool closed = facts.own_user != 0 && found.uid == facts.own_user && shutsOwnerOut(saved.mode);
  const bool reopened = facts.recent && found.mode == (saved.mode | kUnfinishedMode);
  return closed && (found.mode == saved.mode || reopened) ? Entering::kReopen : Entering::kAsForeign;
}

}  // namespace sheaf::restoring
