#include "backup/walk/observe.h"

#include <xxhash.h>

#include "backup/walk/predecessors.h"

namespace sheaf {
namespace {

constexpr int kCaptureTries = 2;

// The rules are applied again whenever more is known.
void identify(const Filter& filter, const Node& parent, ObjectId id, FileType type, Facts& facts) {
  const bool judged = facts.type == type && (facts.id == id || type != FileType::kDirectory);
  facts.id = id;
  facts.type = type;
  if (judged || type == FileType::kUnknown) return;
  const std::optional<size_t> rule = filter.match(parent, facts.entry->listed.name, type, id);
  facts.excluded = !rule ? Facts::kIncluded : filter.isCacheRule(*rule) ? Facts::kByCacheTag : Facts::kByRule;
}

bool showsHeldObject(const Source& source, const Policy& policy, const Entry& entry) {
  const DirectoryEntry& listed = entry.listed;
  if (entry.isUnheld() || entry.held->excluded) return false;
  if (listed.id) return listed.id == entry.held->id;
  if ((policy.replace_names && !policy.by_numbers) || listed.type != entry.held->type) return false;
  // An equal number means that object, or one that was born since, which only a pass need not look at.
  return source.info().trust.ids == Trust::Ids::kByPath ||
         (listed.number != 0 && listed.number == source.numberOf(entry.held->id));
}

void lookUp(Walk& walk, Directory& directory, const Node& parent, Facts& facts) {
  facts.looked_up = true;
  Handle handle;
  FileType type = FileType::kUnknown;
  // If this fails, the capture decides what that means.
  if (!directory.lookUp(facts.entry->listed.name, handle, type).ok() || (facts.id && facts.id != handle.id)) return;
  identify(walk.filter, parent, handle.id, type, facts);
}

void recall(Walk& walk, const Node& parent, const Prefetched& prefetched, Facts& facts) {
  const ObjectId id = facts.recalled = facts.guess();
  if (!prefetched.record || id != facts.entry->guess()) {
    facts.previous = walk.previous(id);
  } else if (prefetched.record->empty()) {
    facts.previous = walk.detachedRecord(id);
  } else {
    facts.previous = walk.asPrevious(id, decodeRecord(*prefetched.record));
  }
  // What will not be captured has its type from the record.
  if (facts.previous && facts.id && facts.type == FileType::kUnknown && !parent.policy.visit_known) {
    identify(walk.filter, parent, id, facts.previous->record.attributes.type, facts);
  }
}

bool isUnchanged(Directory& directory, const Facts& facts) {
  KnownFile file = knownFile(facts);
  if (directory.runs().statuses > 0) directory.confirm({&file, 1});
  return file.unchanged.value_or(false);
}

Outcome captureEntry(Directory& directory, const CaptureRequest& request, const Prefetched& prefetched, Facts& facts) {
  const Entry& entry = *facts.entry;
  for (int tries = 1;; ++tries) {
    const bool ahead = tries == 1 && prefetched.capture != nullptr;
    facts.capture = ahead ? std::move(prefetched.capture->capture) : Capture{};
    const Outcome outcome =
        ahead ? prefetched.capture->outcome : directory.capture(entry.listed, request, facts.capture);
    // A list may give a name that no file can have.
    if (!entry.shown && !entry.held && outcome.error == ENAMETOOLONG) return {Outcome::kAbsent};
    if (outcome.error == kSilent.error) return outcome;
    if (outcome.code != Outcome::kFailed || facts.capture.handle.id || tries == kCaptureTries) return outcome;
  }
}

bool hasEntries(CatalogView& catalog, ObjectId directory) {
  return catalog.names.scan(prefixRange(idKey(directory))).row() != nullptr;
}

bool coversSaved(Walk& walk, const Facts& facts) {
  const std::optional<NameRow>& held = facts.entry->held;
  const bool covers = facts.captured->code == Outcome::kMountPoint || facts.captured->code == Outcome::kHidden;
  if (!covers || !held || held->excluded) return false;
  // A file can be covered by anything but a directory, as containers do with /dev/null.
  if ((held->type == FileType::kDirectory) != (facts.type == FileType::kDirectory)) return false;
  return held->type != FileType::kDirectory || hasEntries(walk.catalog, held->id);
}

// Whether the directory has taken the path of one that the run may yet meet elsewhere, with all its entries.
bool replacesLivingId(const Walk& walk, const Node& directory) {
  return directory.former && !walk.state.former && !isStandIn(directory.former);
}

// By this the source notices a mount that has come or gone. Where all ids are new, only a mount's top still tells.
ObjectId savedAt(Walk& walk, const Node& parent, const Entry& entry) {
  if (!entry.isUnheld()) return entry.held->excluded ? ObjectId{} : entry.held->id;
  if (!walk.crosses_mounts || !parent.former) return {};
  const std::optional<NameRow> row = walk.last().name({parent.former, entry.listed.name});
  if (!row || row->excluded || row->id == mountPointId(parent.former, entry.listed.name)) return {};
  if (replacesLivingId(walk, parent) && row->type != FileType::kDirectory) return {};
  return !isStandIn(row->id) && isTopOfMount(row->id, parent.former) ? row->id : ObjectId{};
}

// What a change of mounts means depends on what was saved.
Outcome weighLostMount(Walk& walk, Directory& directory, const Node& parent, ObjectId saved, Outcome outcome,
                       Facts& facts) {
  const Entry& entry = *facts.entry;
  Capture& capture = facts.capture;
  const bool held = entry.held && entry.held->id == saved && hasEntriesOrBytes(walk.catalog, saved);
  // A pass meets the id that is made up below.
  const bool is_heir = walk.state.base && isTopOfMount(saved, parent.handle.id) && !walk.last().record(saved);
  const ObjectId last = is_heir ? Predecessors(walk).directoryFor(saved) : saved;
  const bool by_path = entry.isUnheld() && replacesLivingId(walk, parent);
  const bool is_no_heir = by_path && capture.attributes.type != FileType::kDirectory;
  if (is_no_heir || (!held && !hasEntriesOrBytes(walk.last(), last)))
    return directory.capture(entry.listed, {.run_began = walk.run_began}, capture = {});
  // What an automounter mounts comes during every run.
  if (outcome.code == Outcome::kHidden && walk.last().record(saved).value_or(ObjectRecord{}).old)
    outcome = directory.capture(entry.listed, {.known_id = saved, .run_began = walk.run_began}, capture = {});
  if (held) return outcome;
  // It gets its last version before the seal (backup/keep/last_entries.h). A mount that is there may only have new ids.
  if (outcome.code == Outcome::kHidden) {
    capture.handle = {saved};
    if (by_path) capture.handle.id.low = mountPointId(parent.handle.id, entry.listed.name).low;
  }
  capture.lost_mount &= !isTopOfMount(capture.handle.id, parent.handle.id);
  return outcome;
}

Outcome captureAmongMounts(Walk& walk, Directory& directory, const Node& parent, const Prefetched& prefetched,
                           Facts& facts) {
  const Entry& entry = *facts.entry;
  Capture& capture = facts.capture;
  CaptureRequest request = requestFor(walk, facts.previous, kInlineFileBytes);
  if (!request.known_id) request.known_id = savedAt(walk, parent, entry);
  request.known_mounts = &walk.state.wind_down.source.mounts;
  const Outcome outcome = captureEntry(directory, request, prefetched, facts);
  facts.newly_covers = capture.newly_covers;
  if (capture.lost_mount) return weighLostMount(walk, directory, parent, request.known_id, outcome, facts);
  if (!capture.covered || (entry.held && hasEntries(walk.catalog, entry.held->id))) return outcome;
  // Nothing was saved under this name, so nothing is hidden there, unless it has been renamed to it.
  const size_t known = kIdBytes - (walk.source.info().trust.opensById() ? 0 : sizeof(uint32_t));
  const Cursor entries = walk.catalog.names.scan(prefixRange(idKey(capture.covered).substr(0, known)));
  if (entries.row() == nullptr) return outcome;
  // A mount that is crossed needs the name itself.
  facts.newly_covers |= outcome.ok();
  if (outcome.ok()) return outcome;
  capture.handle = {keyId(entries.row()->key)};
  return kCovered;
}

bool mayHideMoves(Walk& walk, Directory& directory, const Node& parent, const Facts& facts) {
  const Entry& entry = *facts.entry;
  const auto is_mount = [&](ObjectId id) {
    return isTopOfMount(id, parent.handle.id) || id == mountPointId(parent.handle.id, entry.listed.name);
  };
  if ((!walk.state.base && !walk.state.lacks_history) || facts.type != FileType::kDirectory || facts.covers_saved ||
      facts.capture.lost_mount || facts.newly_covers || !is_mount(facts.id) ||
      (entry.held && !entry.held->excluded && is_mount(entry.held->id)))
    return false;
  Capture beneath;
  std::ignore = directory.capture(entry.listed, {.status_only = true, .looks_beneath = true}, beneath);
  return beneath.may_cover_files || !beneath.handle.id;
}

void capture(Walk& walk, Directory& directory, const Node& parent, const Prefetched& prefetched, Facts& facts) {
  const Outcome outcome = captureAmongMounts(walk, directory, parent, prefetched, facts);
  learnFromCapture(walk.filter, parent, outcome, facts);
  if (facts.captured->gone() || !facts.id || facts.excluded != Facts::kIncluded) return;
  facts.covers_saved = coversSaved(walk, facts);
  facts.may_hide_moves = mayHideMoves(walk, directory, parent, facts);
  if (parent.policy == kAddNew && facts.captured->ok()) {
    facts.may_have_moved = walk.mayBeKnown(facts.id, facts.capture.attributes);
  }
  // The listing shows the number of what a mount covers, so only a rename can explain another.
  const uint64_t listed = facts.entry->listed.number;
  if (listed != 0 && walk.relists && facts.captured->code != Outcome::kMountPoint) {
    const uint64_t found = walk.source.numberOf(facts.id);
    facts.other_number = found != 0 && found != listed;
  }
}

// How long ago the first backup ended that saw this version, if the base has it.
Duration ageInBase(Walk& walk, ObjectId id, uint64_t version) {
  const Cursor rows = walk.base().objects.scan(partRange(id, ObjectPart::kRecord));
  if (rows.row() == nullptr || decodeRecord(rows.row()->value).version != version) return {};
  const Time seen = walk.handover().earlier_nights.writtenBy(rows.row()->stamp, *walk.state.base);
  return std::chrono::seconds(wallClock().seconds - seen.seconds);
}

}  // namespace

ObjectId mountPointId(ObjectId parent, ByteView name) {
  const Bytes key = nameKey(parent, name);
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return {hash.high64, hash.low64};
}

bool hasEntriesOrBytes(CatalogView& catalog, ObjectId id) {
  const std::optional<ObjectRecord> record = catalog.record(id);
  if (!record || record->attributes.type == FileType::kDirectory) return hasEntries(catalog, id);
  return record->data != ObjectRecord::kMissing && record->attributes.size > 0;
}

Facts listedFacts(const Source& source, const Filter& filter, const Node& parent, const Entry& entry) {
  Facts facts{.entry = &entry,
              .rules_need_type = parent.cache || !filter.rules().empty(),
              .parent_filled = parent.filled,
              .same_as_held = parent.policy.skip_held && showsHeldObject(source, parent.policy, entry)};
  identify(filter, parent, entry.listed.id, entry.listed.type, facts);
  return facts;
}

void learnFromCapture(const Filter& filter, const Node& parent, Outcome outcome, Facts& facts) {
  facts.captured = outcome;
  if (outcome.gone()) return;
  Capture& capture = facts.capture;
  if (outcome.code == Outcome::kMountPoint)
    capture.handle.id = mountPointId(parent.handle.id, facts.entry->listed.name);
  if (!capture.handle.id) capture.handle.id = facts.id;
  // What has the root's id is a directory, which a pattern may leave out.
  const FileType type = outcome.error == ENOTUNIQ ? FileType::kDirectory : capture.attributes.type;
  identify(filter, parent, capture.handle.id, type != FileType::kUnknown ? type : facts.type, facts);
}

void observe(Need need, Walk& walk, Directory& directory, const Node& parent, const Prefetched& prefetched,
             Facts& facts) {
  switch (need) {
    case Need::kLookUp:
      return lookUp(walk, directory, parent, facts);
    case Need::kArrival: {
      const std::optional<FileType> type = walk.mayBeUnseen(facts.id) ? std::nullopt : walk.surelyKnown(facts.id);
      facts.arrived_known = type.has_value();
      if (type) identify(walk.filter, parent, facts.id, *type, facts);
      return;
    }
    case Need::kRecord:
      return recall(walk, parent, prefetched, facts);
    case Need::kStatus:
      facts.unchanged = prefetched.unchanged ? *prefetched.unchanged : isUnchanged(directory, facts);
      return;
    case Need::kCapture:
      return capture(walk, directory, parent, prefetched, facts);
  }
}

KnownFile knownFile(const Facts& facts) {
  return {facts.entry->listed.name.c_str(), facts.previous->id, facts.previous->record.version};
}

std::optional<CaptureRequest> requestForNew(Walk& walk, const Node& parent) {
  if (walk.crosses_mounts && parent.former) return {};
  CaptureRequest request = requestFor(walk, std::nullopt, kInlineFileBytes);
  request.known_mounts = &walk.state.wind_down.source.mounts;
  return request;
}

CaptureRequest requestFor(Walk& walk, const std::optional<Previous>& previous, uint64_t read_limit) {
  CaptureRequest request{.read_limit = read_limit, .skip_linked = true, .may_defer = true, .run_began = walk.run_began};
  // What earlier nights have left pending is not new.
  if (const std::optional<SnapshotInfo>& base = walk.state.base; base && base->pending == 0) {
    request.last_version = 0;
    if (!previous || !previous->record.old) request.changed_after = base->contents_time.value_or(base->started);
  }
  if (!previous) return request;
  const ObjectRecord& record = previous->record;
  if (record.data != ObjectRecord::kMissing) request.last_version = record.version;
  request.changed_after = std::max(request.changed_after, record.attributes.ctime);
  if (walk.state.base && record.attributes.type == FileType::kRegular && !previous->contents_valid)
    request.last_version_age = ageInBase(walk, previous->id, record.version);
  if (previous->contents_valid && !previous->reread) request.known_version = record.version;
  if (record.attributes.type != FileType::kDirectory) return request;
  request.known_id = previous->id;
  if (previous->attributes_valid && record.settled && !record.old) request.known_directory = &record.attributes;
  return request;
}

}  // namespace sheaf
