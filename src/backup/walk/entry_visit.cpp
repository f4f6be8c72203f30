#include "backup/walk/entry_visit.h"

#include <xxhash.h>

#include "backup/catchup/marks.h"

namespace sheaf {
namespace {

constexpr int kLookupTries = 2;
constexpr size_t kLongestName = 255;

// One filesystem can be mounted in many places, each of which is an empty directory of its own.
ObjectId mountPointId(const Place& place) {
  const Bytes key = nameKey(place.parent, place.name);
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return {hash.high64, hash.low64};
}

}  // namespace

EntryVisit::EntryVisit(Walk& walk, Directory& directory, const Node& parent, const Entry& entry,
                       const std::optional<Bytes>& stored, Step& step)
    : walk_(walk),
      directory_(directory),
      parent_(parent),
      entry_(entry),
      stored_(stored),
      step_(step),
      place_{parent.handle.id, entry.listed.name},
      id_(entry.listed.id),
      type_(entry.listed.type) {}

size_t EntryVisit::run(EntryCapture* ahead) {
  ahead_ = ahead;
  if (type_ != FileType::kUnknown && leaveOut(type_, id_)) return 0;
  // What may be left out, or passed over, is not read before that is known.
  const bool unsure_of_rules = type_ == FileType::kUnknown && (parent_.cache || !walk_.filter.rules().empty());
  if ((unsure_of_rules || ((parent_.way == Way::kUnknown || parent_.filled) && !id_)) && identify()) return 0;
  return parent_.way == Way::kRelist ? takeForPass() : takeForWalk();
}

void EntryVisit::recall(ObjectId id) {
  if (!stored_ || id != entry_.guess()) {
    previous_ = walk_.previous(id);
  } else {
    previous_ = stored_->empty() ? walk_.spareOf(id) : walk_.asPrevious(id, decodeRecord(*stored_));
  }
}

bool EntryVisit::identify() {
  Handle handle;
  FileType type = FileType::kUnknown;
  // If this fails, the capture decides what that means.
  if (!directory_.lookUp(place_.name, handle, type).ok() || (id_ && id_ != handle.id)) return false;
  id_ = handle.id;
  type_ = type;
  return leaveOut(type_, id_);
}

bool EntryVisit::leaveOut(FileType type, ObjectId id) {
  if (!walk_.filter.match(parent_, place_.name, type, id)) return false;
  // If the directory is known after all, its path may not be the one that the snapshot will give it.
  if (parent_.way == Way::kNew && (parent_.cache || walk_.filter.rules().dependsOnPath()) && walk_.catalog.name(place_))
    return true;
  const bool stays =
      entry_.held && (parent_.way == Way::kRelist ||
                      (entry_.held->excluded && entry_.held->type == type && entry_.held->id == entry_.listed.id));
  if (!stays) name({entry_.listed.id, type, true});
  return true;
}

// Where listings give no ids, a source can confirm the catalog's file far faster than it can capture it.
bool EntryVisit::isUnchanged() {
  if (entry_.listed.id || !previous_ || !previous_->vouches || previous_->spare || previous_->record.old) return false;
  if (parent_.way != Way::kCompare || entry_.held != NameRow{entry_.guess(), type_}) return false;
  const DirectoryEntry entry{place_.name, type_, entry_.guess()};
  const CaptureRequest request{.known_version = previous_->record.version, .known_attributes = true};
  if (!directory_.capture(entry, request, capture_).ok() || !capture_.unchanged) return false;
  step_.count("files");
  return true;
}

bool EntryVisit::capture() {
  for (int tries = 0; tries < kLookupTries; ++tries) {
    if (EntryCapture* ahead = std::exchange(ahead_, nullptr)) {
      capture_ = std::move(ahead->capture);
      outcome_ = ahead->outcome;
    } else {
      capture_ = {};
      outcome_ = directory_.capture(entry_.listed, requestFor(previous_, kInlineFileBytes), capture_);
    }
    if (outcome_.code != Outcome::kFailed || capture_.handle.id) break;
  }
  const ObjectId guess = id_ ? id_ : entry_.guess();
  if (capture_.handle.id) id_ = capture_.handle.id;
  if (capture_.attributes.type != FileType::kUnknown) type_ = capture_.attributes.type;
  if (dealWithFailure()) return true;
  if (outcome_.code == Outcome::kMountPoint) id_ = mountPointId(place_);
  capture_.handle.id = id_;
  if (type_ != FileType::kRegular || entry_.listed.type != type_) {
    if (leaveOut(type_, id_)) return true;
  }
  if (parent_.way == Way::kNew ? !outcome_.ok() || walk_.mayBeKnown(id_, capture_.attributes)
                               : parent_.way != Way::kFresh && id_ != guess)
    previous_ = walk_.previous(id_);
  return false;
}

bool EntryVisit::dealWithFailure() {
  if (outcome_.gone()) {
    if (parent_.way == Way::kRelist) return true;
    if (entry_.held) removeName(place_, *entry_.held, step_);
    putNote(step_, {.reason = Note::kVanished, .place = place_});
    return true;
  }
  if (id_ && type_ != FileType::kUnknown) return false;
  failEntry(walk_, parent_, entry_, outcome_, step_);
  return true;
}

void EntryVisit::name(const NameRow& row) {
  if (entry_.held == row) return;
  if (entry_.held) removeName(place_, *entry_.held, step_);
  putName(step_, place_, row);
}

void EntryVisit::nameKnown(FileType type) {
  // If neither the listing nor a lookup gave its type, the rules have not judged it yet.
  if (type_ == FileType::kUnknown && leaveOut(type, id_)) return;
  name({id_, type});
  if (type == FileType::kDirectory && walk_.filter.rules().dependsOnPath() && entry_.held != NameRow{id_, type}) {
    step_.put(kMovedDirectories, idKey(id_), {});
  }
}

Node EntryVisit::node() const {
  Node node{capture_.handle, parent_.way};
  if (type_ == FileType::kDirectory && walk_.filter.rules().dependsOnPath()) {
    node.rules = walk_.filter.rules().descend(parent_.rules, entry_.listed.name);
  }
  return node;
}

size_t EntryVisit::takeCaptured() {
  if (type_ != FileType::kDirectory) step_.count("files");
  return takeObject(walk_, {node(), type_, place_.parent}, outcome_, capture_, previous_, step_);
}

size_t EntryVisit::takeForWalk() {
  if (parent_.way == Way::kNew && parent_.filled && id_) {
    if (const std::optional<FileType> type = walk_.surelyKnown(id_)) {
      nameKnown(*type);
      return 0;
    }
  }
  const ObjectId guess = id_ ? id_ : entry_.guess();
  if (!startsEmpty(parent_.way) && guess) recall(guess);
  const auto known = [&] {
    return (isCatchUp(parent_.way) || parent_.way == Way::kSweep) && id_ && previous_ && !previous_->spare;
  };
  if (!known() && (isUnchanged() || capture())) return 0;
  if (known()) {
    nameKnown(previous_->record.attributes.type);
    return 0;
  }
  name({id_, type_});
  return takeCaptured();
}

// A pass only adds. What it knows stays where the walk found it: taking a name away could lose a
// subtree that is renamed again before its new name is seen.
size_t EntryVisit::takeForPass() {
  const std::optional<NameRow>& held = entry_.held;
  const ObjectId guess = id_ ? id_ : entry_.guess();
  const bool by_id = walk_.source.info().trust.opensById();
  if (by_id && id_ && held && held->id == id_) return 0;
  if (guess) recall(guess);
  const auto catalogued = [&] { return previous_ && !previous_->spare; };
  const auto slipped = [&] {
    return (previous_->record.old || previous_->record.data == ObjectRecord::kMissing) &&
           walk_.relist.get(idKey(place_.parent));
  };
  const bool is_file = type_ != FileType::kUnknown && type_ != FileType::kDirectory;
  if (is_file && held && (held->excluded || (catalogued() && !slipped()))) return 0;
  if (capture()) return 0;

  const bool directory = type_ == FileType::kDirectory;
  if (catalogued()) {
    if (directory && outcome_.ok() && !by_id) relistDirectory(walk_, node(), capture_, previous_->record, step_);
    if (!directory && !held && capture_.attributes.links > 1) name({id_, type_});
    return directory || !slipped() ? 0 : takeCaptured();
  }
  // A new file under an old name is that name's next version, and the one that the walk saw will do.
  if (held && !directory && capture_.attributes.mtime >= walk_.state.walk_began) return 0;
  if (held) {
    const Bytes suffix = '~' + formatId(id_);
    putName(step_, {place_.parent, place_.name.substr(0, kLongestName - suffix.size()) + suffix}, {id_, type_});
    putNote(step_, {.reason = Note::kRenamed, .id = id_});
  } else {
    name({id_, type_});
  }
  // A rename sets a directory's ctime, but not that of the untouched files below it.
  const int64_t age = walk_.state.walk_began.seconds - capture_.attributes.ctime.seconds;
  if (age >= 0) step_.count(kMissedCounter);
  if (age >= kClockSkewSeconds) step_.count(kSurelyMissedCounter);
  return takeCaptured();
}

}  // namespace sheaf
