#include "backup/walk/decide.h"

#include "backup/run/tables.h"

namespace sheaf {
namespace {

using Name = Decision::Name;
using Object = Decision::Object;
using Next = std::variant<Need, Decision>;

constexpr uint32_t kBusyTries = 4;
constexpr uint32_t kFailedTries = 2;

bool isCatalogued(const Facts& facts) {
  return facts.id && facts.recalled == facts.id && facts.previous && !facts.previous->detached;
}

// What the catalog has of it is tonight's, or the log covers it.
bool isCurrent(const Facts& facts) { return isCatalogued(facts) && !facts.previous->unseen; }

bool mayBeDirectory(FileType type) { return type == FileType::kDirectory || type == FileType::kUnknown; }

Decision leaveOut(const Policy& policy, const Facts& facts) {
  const std::optional<NameRow>& held = facts.entry->held;
  // If a new directory is known after all, its path may not be the one that the snapshot will give it.
  if (policy == kAddNew) return {Name::kStubIfFree};
  if ((held && !policy.replace_names) || policy.only_compare) return {Name::kKeep};
  // Users make cache tags, so the administrator is told when one takes saved files out of the backup.
  if (facts.excluded == Facts::kByCacheTag && held && !held->excluded) return {Name::kStub, {}, Note::kHidden};
  return {Name::kStub};
}

// What may be left out, or only needs its name, is not read before that is known.
bool needsLookUp(const Policy& policy, const Facts& facts) {
  if (facts.looked_up) return false;
  if (facts.type == FileType::kUnknown && facts.rules_need_type) return true;
  return !facts.id && (policy == kAddUnknown || policy == kFillIn || facts.parent_filled);
}

// Where listings give no ids, a source can confirm the catalog's file far faster than it can capture it.
bool isWorthAStatus(const Policy& policy, const Facts& facts) {
  const std::optional<Previous>& previous = facts.previous;
  if (!policy.visit_known || facts.entry->listed.id) return false;
  if (!previous || !previous->contents_valid || !previous->attributes_valid || !previous->record.settled) return false;
  return !previous->detached && !previous->record.old && !previous->reread &&
         facts.entry->held == NameRow{previous->id, facts.type};
}

Next beforeCapture(const Policy& policy, const Trust& trust, const Facts& facts) {
  // A pass reads no file twice. It comes to a directory by its id, or else through its parent.
  if (policy.skip_held && facts.same_as_held) {
    if (policy.replace_names || !mayBeDirectory(facts.entry->held->type) || trust.opensById()) return Decision{};
  }
  if (policy.only_compare && facts.entry->held && facts.entry->held->excluded) return Decision{};
  if (needsLookUp(policy, facts)) return Need::kLookUp;
  if (policy.catalog_empty) {
    if (!facts.parent_filled || !facts.id) return Need::kCapture;
    if (!facts.arrived_known) return Need::kArrival;
    return *facts.arrived_known ? Next(Decision{Name::kPutKnown}) : Need::kCapture;
  }
  if (facts.recalled != facts.guess()) return Need::kRecord;
  if (!policy.visit_known && policy.replace_names && isCurrent(facts)) return Decision{Name::kPutKnown};
  if (!isWorthAStatus(policy, facts)) return Need::kCapture;
  if (!facts.unchanged) return Need::kStatus;
  return *facts.unchanged ? Next(Decision{Name::kKeep, Object::kUnchanged}) : Need::kCapture;
}

bool needsOwnRecord(const Policy& policy, const Facts& facts) {
  if (facts.recalled == facts.id || policy == kFirstWalk) return false;
  return !policy.catalog_empty || !facts.captured->ok() || facts.may_have_moved;
}

bool isOtherThanHeld(const Facts& facts) {
  const std::optional<NameRow>& held = facts.entry->held;
  if (facts.captured->gone()) return held.has_value();
  return facts.id && (!held || held->id != facts.id);
}

Next afterCapture(const Policy& policy, const Facts& facts) {
  const Outcome outcome = *facts.captured;
  const Entry& entry = *facts.entry;
  if (isCutReview(policy, outcome)) return Decision{};
  if (policy.only_compare) {
    // A mount comes with no record, and is no gap.
    if (outcome.code == Outcome::kMountPoint || outcome.code == Outcome::kHidden) return Decision{};
    if (isOtherThanHeld(facts)) return Decision{policy.remove_missing ? Name::kDiffers : Name::kKeep};
    if (!entry.held) return Decision{};
  }
  if (outcome.gone()) return Decision{Name::kErase};
  if (!facts.id || facts.type == FileType::kUnknown) return Decision{Name::kLookupFailed};
  // A mount point has entries only if it has inherited them (backup/keep/last_entries.h).
  const bool is_mount_point = outcome.code == Outcome::kMountPoint && facts.type == FileType::kDirectory;
  if (facts.covers_saved && (entry.held->id != facts.id || is_mount_point)) {
    return Decision{Name::kKeep, policy.replace_names ? Object::kHideHeld : Object::kNone};
  }
  if (needsOwnRecord(policy, facts)) return Need::kRecord;
  if (policy.rescan_moved && facts.type == FileType::kDirectory && entry.held != NameRow{facts.id, facts.type}) {
    return Decision{.name = Name::kPut, .object = Object::kTake, .below = kRescan};
  }
  const bool in_pass = !policy.replace_names;
  if (in_pass && !policy.visit_known && isCatalogued(facts) && facts.type == FileType::kDirectory) {
    const Name name = isCurrent(facts) ? Name::kPutKnown : Name::kPut;
    if (outcome.ok() && policy.renews_below) return Decision{name, Object::kTake, {}, false, kPassVisitingAll};
    return Decision{name, outcome.ok() ? Object::kRevisit : Object::kNone};
  }
  if (policy.visit_known || !isCurrent(facts)) {
    return Decision{isCurrent(facts) && in_pass ? Name::kPutKnown : Name::kPut, Object::kTake};
  }
  return Decision{Name::kPutKnown};
}

// What a listing showed and a lookup did not find is listed. A subdirectory is also looked for at once.
Decision withLoss(Decision decision, const Policy& policy, const Facts& facts) {
  const DirectoryEntry& listed = facts.entry->listed;
  if (policy.only_compare || !facts.captured || !facts.entry->shown || !(facts.captured->gone() || facts.other_number))
    return decision;
  decision.note = facts.captured->gone() ? reasonFor(*facts.captured) : Note::kSlipped;
  decision.chase = mayBeDirectory(listed.type) && listed.number != 0 && !listed.id;
  return decision;
}

ObjectAction decideRegular(const FileTask& file, Outcome outcome, const Capture& capture,
                           const std::optional<Previous>& previous) {
  const Attributes& attributes = capture.attributes;
  // A file on tape keeps its copy.
  if (hasSameContents(capture, previous) && !(previous->reread && outcome.ok())) {
    const bool stands = !previous->detached && !previous->record.old && previous->record.attributes == attributes;
    return stands ? ObjectAction::kKeep : ObjectAction::kReuse;
  }
  if (capture.contents || attributes.size == 0) return ObjectAction::kStore;
  if (attributes.links > 1 && !file.alone) return ObjectAction::kReadLater;
  return attributes.size <= kChunkBytes ? ObjectAction::kRead : ObjectAction::kReadInChunks;
}

}  // namespace

std::variant<Need, Decision> decide(const Policy& policy, const Trust& trust, const Facts& facts) {
  if (facts.excluded != Facts::kIncluded) return withLoss(leaveOut(policy, facts), policy, facts);
  if (!facts.captured) return beforeCapture(policy, trust, facts);
  const Next next = afterCapture(policy, facts);
  const Decision* decision = std::get_if<Decision>(&next);
  return decision != nullptr ? withLoss(*decision, policy, facts) : next;
}

ObjectAction decideObject(const FileTask& file, Outcome outcome, const Capture& capture,
                          const std::optional<Previous>& previous) {
  const bool directory = file.type == FileType::kDirectory;
  if (directory && outcome.code == Outcome::kMountPoint) return ObjectAction::kStoreEmpty;
  const bool usable = outcome.ok() || (outcome.code == Outcome::kOffline && hasSameContents(capture, previous));
  if (file.grew && mayRetry(file, outcome)) return ObjectAction::kReadInChunks;
  if (!usable) return mayRetry(file, outcome) ? ObjectAction::kRetry : ObjectAction::kSkip;
  if (file.type == FileType::kRegular) return decideRegular(file, outcome, capture, previous);
  return directory ? ObjectAction::kStoreAndList : ObjectAction::kStore;
}

bool hasSameContents(const Capture& capture, const std::optional<Previous>& previous) {
  return previous && previous->contents_valid && previous->record.version == capture.version &&
         previous->record.attributes.size == capture.attributes.size;
}

bool mayRetry(const FileTask& file, Outcome outcome) {
  return (outcome.code == Outcome::kBusy && file.tries < kBusyTries) ||
         (outcome.code == Outcome::kFailed && !isPostponed(outcome) && file.tries < kFailedTries);
}

bool isCutReview(const Policy& policy, Outcome outcome) { return policy.only_compare && isPostponed(outcome); }

std::optional<Policy> policyBelow(const Policy& policy, const std::optional<Previous>& previous) {
  if (policy.enter_known || !previous || previous->detached) return policy;
  // The log covers its entries, unless its last listing failed.
  if (previous->listed && !previous->record.old) return std::nullopt;
  return policy == kFillIn ? kFillIn : kRescan;
}

Note::Reason reasonFor(Outcome outcome) {
  switch (outcome.code) {
    case Outcome::kBusy:
      return Note::kBusy;
    case Outcome::kAbsent:
    case Outcome::kDeleted:
      return Note::kVanished;
    case Outcome::kOffline:
      return Note::kOffline;
    case Outcome::kMountPoint:
      return Note::kMountPoint;
    case Outcome::kHidden:
      return Note::kHidden;
    default:
      return Note::kUnreadable;
  }
}

}  // namespace sheaf
