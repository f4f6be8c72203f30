#include "support/oracle.h"

#include <algorithm>

#include "backup/run/stand_ins.h"
#include "base/codec.h"
#include "base/fiber.h"
#include "browse/snapshot_reader.h"
#include "format/lack.h"
#include "format/lost.h"
#include "model/rights.h"
#include "repository/contents.h"
#include "support/project_oracle.h"
#include "table/reader.h"

namespace sheaf {
namespace {

template <typename... Args>
std::string about(ObjectId id, fmt::format_string<Args...> format, Args&&... args) {
  return fmt::format("object {} {}", id.low, fmt::format(format, std::forward<Args>(args)...));
}

void append(Contents& contents, ContentReader& reader, const ContentRef& ref, std::vector<Span> spans,
            uint64_t offset) {
  if (ref.size == 0) return;
  if (spans.empty()) spans = {{offset, ref.size}};
  contents.spans.insert(contents.spans.end(), spans.begin(), spans.end());
  contents.bytes += reader.read(ref);
}

bool hasNote(const SnapshotRows& rows, ObjectId id) {
  return std::ranges::any_of(rows.notes, [&](const Note& note) { return note.id == id; });
}

bool hasNote(const SnapshotRows& rows, ObjectId id, Note::Reason why) {
  return std::ranges::any_of(rows.notes, [&](const Note& note) { return note.id == id && note.reason == why; });
}

Place withoutSuffix(const Place& place) { return {place.parent, place.name.substr(0, place.name.find('~'))}; }

// Gives each object the id that it had before any migration. Returns one that is there under two, or zero.
ObjectId undoMigrations(SnapshotRows& rows) {
  const auto first = MemoryFilesystem::firstId;
  ObjectId doubled;
  for (auto& [id, record] : std::exchange(rows.records, {})) {
    if (!rows.records.emplace(first(id), std::move(record)).second) doubled = id;
  }
  for (auto& [id, contents] : std::exchange(rows.contents, {})) rows.contents[first(id)] = std::move(contents);
  rows.backlinks.clear();
  for (const auto& [old, row] : std::exchange(rows.names, {})) {
    const Place place{first(old.parent), old.name};
    rows.names[place] = {first(row.id), row.type};
    rows.backlinks[first(row.id)].insert(place);
  }
  for (Note& note : rows.notes) {
    note.id = first(note.id);
    note.place.parent = first(note.place.parent);
  }
  return doubled;
}

bool isInherited(ObjectId id, const ObjectRecord& record) {
  return (record.old || isStandIn(id)) && record.version == UINT64_MAX;
}

uint64_t versionOf(const Contents& contents) {
  return std::stoull(Bytes(contents.bytes).substr(contents.bytes.size() - 8));
}

ObjectId fileOf(const Contents& contents) {
  return {MemoryFilesystem::kRoot.high, std::stoull(Bytes(contents.bytes).substr(contents.bytes.size() - 16, 8))};
}

Readers readersIn(const SnapshotRows& rows, ObjectId id) {
  Readers above;
  if (id == rows.root) return admittedBy(rows.records.at(id).attributes);
  for (const Place& place : rows.backlinks.at(id)) above |= readersIn(rows, place.parent);
  return above & admittedBy(rows.records.at(id).attributes);
}

bool isPublic(const SnapshotRows& rows, ObjectId id) {
  if ((rows.records.at(id).attributes.mode & 07) == 0) return false;
  const auto leads_there = [&](const Place& place) { return isPublic(rows, place.parent); };
  return id == rows.root || std::ranges::any_of(rows.backlinks.at(id), leads_there);
}

std::vector<Bytes> pathTo(const SnapshotRows& rows, Place place) {
  std::vector<Bytes> path{place.name};
  while (place.parent != rows.root) {
    place = *rows.backlinks.at(place.parent).begin();
    path.insert(path.begin(), place.name);
  }
  return path;
}

// Such a copy is the one that the last snapshot had for the file, or under one of its names or paths.
std::string checkInheritedCopies(Repository& repository, const SnapshotInfo& info, const SnapshotRows& rows) {
  std::optional<SnapshotRows> last;
  for (const auto& [id, record] : rows.records) {
    if (!isInherited(id, record)) continue;
    if (!last) {
      const std::vector<SnapshotInfo> all = repository.snapshots();
      const auto before = std::ranges::find_if(all, [&](const SnapshotInfo& other) {
        return other.source == info.source && other.sequence + 1 == info.sequence;
      });
      if (before == all.end()) return about(id, "has a copy from no snapshot");
      last.emplace(repository, *before);
      last->contents = last->copies();
    }
    std::set<ObjectId> owners{id};
    for (const Place& place : rows.backlinks.at(id)) {
      owners.insert(last->at(pathTo(rows, place)));
      if (last->names.contains(place)) owners.insert(last->names.at(place).id);
    }
    const auto had = [&](ObjectId owner) { return last->contents[owner] == rows.contents.at(id); };
    if (std::ranges::none_of(owners, had)) return about(id, "has the copy of a file that had none of its names");
  }
  return {};
}

// Whether the rows are one tree, whatever the filesystem held.
std::string checkShape(const SnapshotRows& rows, const SnapshotInfo& info) {
  std::map<ObjectId, std::set<Place>> mirror;
  std::set<ObjectId> reached{rows.root};
  uint64_t files = 0;
  uint64_t directories = 0;
  for (std::vector<ObjectId> open{rows.root}; !open.empty();) {
    const ObjectId parent = open.back();
    open.pop_back();
    for (auto row = rows.names.lower_bound({parent}); row != rows.names.end() && row->first.parent == parent; ++row) {
      const auto& [place, name] = *row;
      const auto record = rows.records.find(name.id);
      if (record == rows.records.end()) return about(name.id, "has a name and no record");
      mirror[name.id].insert(place);
      const bool again = !reached.insert(name.id).second;
      if (name.type == FileType::kDirectory && again) return about(name.id, "is a directory with two names");
      if (name.type == FileType::kDirectory) open.push_back(name.id);
      directories += name.type == FileType::kDirectory;
      files += name.type != FileType::kDirectory && record->second.data != ObjectRecord::kMissing;
    }
  }
  for (const ObjectId id : rows.with_rows) {
    if (!reached.contains(id)) return about(id, "has rows that the root does not reach");
  }
  if (!rows.with_unused_chunks.empty()) return about(*rows.with_unused_chunks.begin(), "has unused chunks");
  if (mirror != rows.backlinks) return "the backlinks do not mirror the names";
  if (files == info.files && directories == info.directories) return {};
  return fmt::format("{} files and {} directories are counted as {} and {}", files, directories, info.files,
                     info.directories);
}

// Without a log, only a count of links can vouch for a second name.
std::string checkCounts(const SnapshotRows& rows) {
  for (const auto& [id, places] : rows.backlinks) {
    const auto owns_up = [&, id = id](const Note& note) {
      const Lack lack = lackOf(note);
      return note.id == id && lack.explains_skip && (lack.why != Lack::kSkipped || note.reason == Note::kHidden);
    };
    if (places.size() > std::max(rows.records.at(id).attributes.links, 1U) && std::ranges::none_of(rows.notes, owns_up))
      return about(id, "has more names than links, and is not pending");
  }
  return {};
}

}  // namespace

SnapshotRows::SnapshotRows(Repository& repository, const SnapshotInfo& info)
    : SnapshotRows(repository, repository.load(info)) {}

SnapshotRows::SnapshotRows(Repository& repository, Snapshot snapshot)
    : root(snapshot.root), started(snapshot.info.started) {
  SegmentCache cache(repository.store(), repository.sealer());
  ContentReader reader(repository.store(), repository.sealer());
  const auto scan = [&](uint8_t table, const auto& visit) {
    TableReader rows(cache, snapshot.tables[table]);
    for (Cursor cursor = rows.scan({}); cursor.row() != nullptr; cursor.next()) visit(*cursor.row());
  };
  scan(kNamesTable, [&](const Row& row) {
    with_rows.insert(keyId(row.key));
    const NameRow name = decodeName(row.value);
    if (name.excluded) return void(stubs.insert(parseNameKey(row.key)));
    names[parseNameKey(row.key)] = name;
  });
  scan(kObjectsTable, [&](const Row& row) {
    const ObjectKey key = parseObjectKey(row.key);
    with_rows.insert(key.id);
    if (key.part == ObjectPart::kBacklink) backlinks[key.id].insert({key.parent, Bytes(key.name)});
    if (key.part == ObjectPart::kRecord) {
      const ObjectRecord& record = records[key.id] = decodeRecord(row.value);
      if (record.data == ObjectRecord::kWhole) append(contents[key.id], reader, record.content, record.spans, 0);
      if (record.content.size > 0) pieces[key.id].push_back(record.content);
    }
    const auto record = records.find(key.id);
    if (key.part == ObjectPart::kChunk && record != records.end() && record->second.data == ObjectRecord::kChunked &&
        key.first == record->second.attempt) {
      const auto chunk = decode<Chunk>(row.value);
      append(contents[key.id], reader, chunk.content, chunk.spans, key.second);
      if (chunk.content.size > 0) pieces[key.id].push_back(chunk.content);
    } else if (key.part == ObjectPart::kChunk) {
      const bool unfinished =
          record != records.end() && record->second.unfinished && record->second.unfinished->attempt == key.first;
      if (!unfinished) with_unused_chunks.insert(key.id);
    }
  });
  scan(kNotesTable, [&](const Row& row) { notes.push_back(decode<Note>(row.value)); });
  scan(kLostOriginalsTable, [&](const Row& row) { originals[keyId(row.key)] = keyId(row.value); });
  if (!snapshot.tables.contains(kLostObjectsTable)) return;
  SnapshotRows aside(repository, Snapshot{.root = root,
                                          .tables = {{kNamesTable, snapshot.tables[kLostNamesTable]},
                                                     {kObjectsTable, snapshot.tables[kLostObjectsTable]}}});
  SnapshotInfo counts;
  for (const auto& [place, row] : aside.names) {
    ++(isInLost(row.id) ? counts.directories : counts.files);
    if (with_rows.contains(row.id) || names.contains(place)) fail(Fault::kFailed, "~lost overlaps the tree");
  }
  if (const std::string flaw = checkShape(aside, counts); !flaw.empty()) fail(Fault::kFailed, "in ~lost, {}", flaw);
  for (const auto& [id, record] : aside.records) {
    if (aside.backlinks.at(id).size() > std::max(record.attributes.links, 1U))
      fail(Fault::kFailed, "in ~lost, {}", about(id, "has more names than links"));
    for (const Bytes& path : isInLost(id) ? std::set<Bytes>{} : aside.pathsOf(id)) {
      const size_t night = path.find('/') + 1;
      const size_t below = path.find('/', night);
      lost[id].night = path.substr(night, below - night);
      lost[id].paths.insert(path.substr(below + 1));
      lost[id].contents = aside.contents[id];
    }
  }
  for (auto& [id, file] : lost) {
    for (const ObjectId directory : aside.above(id)) {
      if (originals.contains(directory)) file.was_in.insert(originals.at(directory));
    }
  }
}

std::set<ObjectId> SnapshotRows::above(ObjectId id) const {
  std::set<ObjectId> all;
  for (const Place& place : backlinks.at(id)) {
    for (ObjectId at = place.parent; at != root; at = backlinks.at(at).begin()->parent) all.insert(at);
  }
  return all;
}

std::set<Bytes> SnapshotRows::pathsOf(ObjectId id) const {
  std::set<Bytes> paths;
  for (const Place& place : backlinks.at(id)) {
    Bytes path;
    for (const Bytes& name : pathTo(*this, place)) path = joinPath(path, name);
    paths.insert(std::move(path));
  }
  return paths;
}

std::map<ObjectId, Contents> SnapshotRows::copies() const {
  std::map<ObjectId, Contents> all = contents;
  for (const auto& [id, file] : lost) all[id] = file.contents;
  return all;
}

std::set<Bytes> SnapshotRows::lostPaths() const {
  std::set<Bytes> paths;
  for (const auto& [id, file] : lost) paths.insert(file.paths.begin(), file.paths.end());
  return paths;
}

ObjectId SnapshotRows::at(const std::vector<Bytes>& path) const {
  ObjectId id = root;
  for (const Bytes& name : path) id = names.contains({id, name}) ? names.at({id, name}).id : ObjectId{};
  return id;
}

std::string findInventedRights(const MemoryFilesystem& filesystem, const SnapshotRows& rows) {
  for (const auto& [id, record] : rows.records) {
    const Attributes& saved = record.attributes;
    // A copy may be that of another file, which had the name. Where ids are paths, only contents tell the object.
    std::optional<ObjectId> original;
    if (!isStandIn(id) && id.low >> 32 == 0) original = MemoryFilesystem::firstId(id);
    const auto contents = rows.contents.find(id);
    if (contents != rows.contents.end() && contents->second.bytes.size() >= 16 &&
        (!original || isInherited(id, record)))
      original = fileOf(contents->second);
    const bool was_never_read = (record.old || record.data == ObjectRecord::kMissing) && !rows.contents.contains(id) &&
                                saved.mode == 0700 && saved.uid == 0 && saved.ctime == Time{} && hasNote(rows, id);
    if (!was_never_read && !filesystem.hadRights(original, saved)) return about(id, "has rights that it never had");
  }
  return {};
}

std::vector<ObjectId> secretsShown(const MemoryFilesystem& filesystem, const SnapshotRows& rows) {
  std::vector<ObjectId> shown;
  for (const auto& [id, contents] : rows.contents) {
    if (isStandIn(id) || isInherited(id, rows.records.at(id))) continue;
    if ((readersIn(rows, id) & ~filesystem.readersOf(id, versionOf(contents))).any()) shown.push_back(id);
  }
  return shown;
}

std::string findShownSecret(const MemoryFilesystem& filesystem, const SnapshotRows& rows) {
  for (const auto& [id, contents] : rows.contents) {
    if (!isStandIn(id) && !isInherited(id, rows.records.at(id)) && !filesystem.wasPublic(id, versionOf(contents)) &&
        isPublic(rows, id))
      return about(id, "shows others what was only ever behind a closed directory");
  }
  return {};
}

Oracle::Oracle(MemoryFilesystem& filesystem, const std::vector<std::string>& excludes)
    : filesystem_(filesystem), rules_(excludes), began_(wallClock()) {
  for (const auto& [id, object] : filesystem.objects()) {
    if (std::set<Place> places = placesInside(id); !places.empty()) always_[id] = std::move(places);
    for (const Place& place : object.places) had_.insert({place, id});
    if (object.places.size() > 1) together_[id].insert(object.places);
    oldest_[id] = newest_[id] = {object.version, object.attributes.gid, object.attributes.mtime};
  }
  lasting_ = always_;
  filesystem.forgetCuts();
  for (const auto& [id, places] : always_) {
    if (filesystem.find(id)->attributes.type != FileType::kDirectory) filled_.insert(places.begin(), places.end());
  }
  filesystem.watch = [this](const Change& change) { observe(change); };
}

Oracle::~Oracle() {
  filesystem_.watch = [](const Change&) {};
}

void Oracle::observe(const Change& change) {
  ++changes_;
  touched_.insert(change.id);
  if (change.to) had_.insert({*change.to, change.id});
  std::vector<ObjectId> caches;
  if (const MemoryFilesystem::Object* object = filesystem_.find(change.id)) {
    if (!newest_.contains(change.id) || newest_[change.id].version < object->version) noteIfGuarded(change.id, *object);
    newest_[change.id] = {object->version, object->attributes.gid};
    if (object->places.size() > 1) together_[change.id].insert(object->places);
    for (const Place& place : object->places) {
      if (place.name == kCacheTagName) caches.push_back(place.parent);
    }
  }
  if (change.from && lasting_[change.id].erase(*change.from) > 0 && change.to) lasting_[change.id].insert(*change.to);
  if (change.from) forgetLeavers(change.id);
  if (change.from) {
    const MemoryFilesystem::Object* holder = filesystem_.find(filesystem_.at(*change.from));
    if (holder != nullptr && !change.to) replaced_.insert({*change.from, change.id});
    // A log that has swaps must say that it hides victims.
    const bool swapped = change.to && !filesystem_.options.hides_victims;
    if (holder == nullptr || swapped || holder->attributes.type == FileType::kDirectory) filled_.erase(*change.from);
  }
  for (const ObjectId directory : caches) forgetLeavers(directory);
}

void Oracle::noteIfGuarded(ObjectId id, const MemoryFilesystem::Object& file) {
  if (file.attributes.type != FileType::kRegular || !filesystem_.isOpenedAfterCuts(id)) return;
  if (placesInside(id).empty()) return;
  // The files' clock must agree with the log's. A local log and the mock of Lustre's go by the true one, and a file's
  // time here has only whole seconds of that.
  if (filesystem_.log_elsewhere && filesystem_.options.clock_lag != 0) return;
  if (!filesystem_.options.persistent && file.attributes.mtime.seconds <= began_.seconds + 1) return;
  for (const auto& [place, holder] : had_) {
    if (holder == id) old_homes_[{id, file.version}].insert(place.parent);
  }
  for (ObjectId at = file.places.begin()->parent; at > MemoryFilesystem::kRoot;
       at = filesystem_.find(at)->places.begin()->parent) {
    if (!isOpenToAll(filesystem_.find(at)->attributes)) guards_[{id, file.version}].insert(at);
  }
}

void Oracle::forgetLeavers(ObjectId moved) {
  for (std::vector<ObjectId> open{moved}; !open.empty();) {
    const ObjectId id = open.back();
    open.pop_back();
    carried_.insert(id);
    const MemoryFilesystem::Object* object = filesystem_.find(id);
    if (object != nullptr) {
      for (const auto& [name, child] : object->children) open.push_back(child);
    }
    const auto always = always_.find(id);
    if (always == always_.end()) continue;
    const std::set<Place> places = placesInside(id);
    std::erase_if(always->second, [&](const Place& place) { return !places.contains(place); });
    std::erase_if(lasting_[id], [&](const Place& place) { return !places.contains(place); });
    if (places.empty()) always_.erase(always);
  }
}

bool Oracle::excluded(const Bytes& state, const Place& place, bool directory) const {
  return rules_.match(state, place.name, directory) ||
         (place.name != kCacheTagName && filesystem_.isCache(place.parent));
}

std::optional<Bytes> Oracle::stateOf(ObjectId directory) const {
  if (directory == MemoryFilesystem::kRoot) return rules_.rootState();
  if (directory == MemoryFilesystem::kTop) return std::nullopt;
  const Place& place = *filesystem_.find(directory)->places.begin();
  const std::optional<Bytes> above = stateOf(place.parent);
  if (!above || excluded(*above, place, true)) return std::nullopt;
  return rules_.descend(*above, place.name);
}

std::set<Place> Oracle::placesInside(ObjectId id) const {
  const MemoryFilesystem::Object* object = filesystem_.find(id);
  std::set<Place> places = object != nullptr ? object->places : std::set<Place>{};
  std::erase_if(places, [&](const Place& place) {
    const std::optional<Bytes> state = stateOf(place.parent);
    return !state || excluded(*state, place, object->attributes.type == FileType::kDirectory);
  });
  return places;
}

std::string Oracle::check(Repository& repository, const SnapshotInfo& info) const {
  SnapshotRows rows(repository, info);
  const bool complete = info.verdict == Verdict::kComplete;
  if (complete == std::ranges::any_of(
                      rows.notes, [](const Note& note) { return lackOf(note).is_error || lackOf(note).isPending(); }))
    return "the verdict does not fit the notes";
  if (complete && !rows.lost.empty()) return "a complete snapshot has lost files";
  std::string broken = checkShape(rows, info);
  if (broken.empty()) broken = findInventedRights(filesystem_, rows);
  if (broken.empty() && info.proof != Proof::kLog) broken = checkCounts(rows);
  if (broken.empty()) broken = checkInheritedCopies(repository, info, rows);
  if (broken.empty()) broken = checkSums(repository, info, rows);
  if (const ObjectId doubled = undoMigrations(rows); doubled && broken.empty()) {
    return complete ? about(doubled, "appears under two ids") : "";
  }
  if (broken.empty() && complete) broken = checkNames(rows);
  const bool opens_by_id = repository.load(info).facts.trust.opensById();
  for (const auto& [id, record] : rows.records) {
    if (broken.empty()) broken = checkObject(rows, id, complete, opens_by_id);
  }
  // A run that has lost its log lists the root, and cannot know what has moved.
  if (broken.empty() && info.proof == Proof::kLog && !hasNote(rows, rows.root, Note::kPending))
    broken = checkSecrets(rows);
  // A directory is rightly kept if its cache tag cannot be read.
  const bool quiet = changes_ == 0 && (filesystem_.options.tag_share == 0 || filesystem_.failures == failures_before_);
  return broken.empty() && complete && quiet ? checkEqual(rows) : broken;
}

std::string Oracle::checkLinks(const SnapshotRows& rows, ObjectId id) const {
  if (rows.backlinks.at(id).size() == 1) return {};
  if (!together_.contains(id)) return about(id, "appears twice");
  // Only a log can show which names it had at one moment.
  if (!filesystem_.options.logged || hasNote(rows, id, Note::kStillChanging)) return {};
  std::multiset<Place> names;
  for (const Place& place : rows.backlinks.at(id)) names.insert(withoutSuffix(place));
  const auto holds = [&](const std::set<Place>& places) { return std::ranges::includes(places, names); };
  return std::ranges::any_of(together_.at(id), holds) ? "" : about(id, "has names that it never had together");
}

std::string Oracle::checkNames(const SnapshotRows& rows) const {
  std::set<ObjectId> named;
  for (const auto& [place, row] : rows.names) {
    const Place plain = withoutSuffix(place);
    // It has the last copy of a name whose file is listed. checkInheritedCopies() sees to that.
    const auto holder = had_.lower_bound({plain, {}});
    if (isStandIn(row.id) && hasNote(rows, row.id) && holder != had_.end() && holder->first == plain) continue;
    if (!had_.contains({plain, row.id})) return about(row.id, "has a name that it never had during the run");
    if (plain != place && !hasNote(rows, row.id)) return about(row.id, "is renamed and not listed");
    named.insert(row.id);
  }
  for (const ObjectId id : named) {
    if (std::string broken = checkLinks(rows, id); !broken.empty()) return broken;
  }
  const bool excludes = rules_.dependsOnPath() || filesystem_.options.tag_share > 0;
  for (const Place& place : filled_) {
    if (excludes || !filesystem_.options.logged || (place.parent != rows.root && !always_.contains(place.parent)))
      continue;
    if (!rows.names.contains(place) && std::ranges::count(rows.notes, place, &Note::place) == 0) {
      return about(place.parent, "always held a file named {}, which is neither stored nor listed", place.name);
    }
  }
  for (const auto& [id, places] : always_) {
    // Where the log hides that a file was replaced, and none of its links stayed inside throughout, the name that it
    // lost may be all that is listed.
    const auto names_it = [&, id = id](const Note& note) {
      return note.reason == Note::kSlipped && replaced_.contains({note.place, id});
    };
    const bool may_be_hidden = filesystem_.options.hides_victims && lasting_.at(id).empty();
    if (!rows.backlinks.contains(id) && may_be_hidden && std::ranges::any_of(rows.notes, names_it)) continue;
    if (!rows.backlinks.contains(id)) return about(id, "is missing");
    const ObjectRecord& record = rows.records.at(id);
    const bool skipped = record.old || record.data == ObjectRecord::kMissing;
    // Without a log nothing tells a link that has moved on from one that was removed, so its last name is listed.
    const size_t slipped = std::ranges::count_if(rows.notes, [&, id = id](const Note& note) {
      return !filesystem_.options.logged && note.reason == Note::kSlipped && had_.contains({note.place, id}) &&
             !places.contains(note.place);
    });
    if (!skipped && rows.backlinks.at(id).size() + slipped < lasting_.at(id).size())
      return about(id, "lacks one of its links");
    // A name of a skipped file may show the last copy of the file that it had before.
    const auto is_there = [&, id = id](const Place& place) {
      return rows.backlinks.at(id).contains(place) ||
             (skipped && rows.names.contains(place) && isStandIn(rows.names.at(place).id));
    };
    if (!touched_.contains(id) && !std::ranges::all_of(places, is_there)) {
      return about(id, "is untouched and has the wrong names");
    }
  }
  return {};
}

std::string Oracle::checkObject(const SnapshotRows& rows, ObjectId id, bool complete, bool opens_by_id) const {
  const ObjectRecord& record = rows.records.at(id);
  const bool skipped = record.old || record.data == ObjectRecord::kMissing;
  if (skipped && !hasNote(rows, id)) return about(id, "is skipped and not listed");
  // Where only a path leads to a file, one that has left the root cannot be read.
  const bool has_left =
      !opens_by_id && carried_.contains(id) && placesInside(id).empty() && hasNote(rows, id, Note::kVanished);
  if (skipped && complete && filesystem_.find(id) != nullptr && !has_left &&
      !(touched_.contains(id) && hasNote(rows, id, Note::kBusy))) {
    return about(id, "is skipped though it can be read");
  }
  uint64_t version = 0;
  if (record.data == ObjectRecord::kWhole || record.data == ObjectRecord::kChunked) {
    if (!rows.contents.contains(id) || rows.contents.at(id).bytes.size() < 16) return about(id, "has no contents");
    version = versionOf(rows.contents.at(id));
    // A file that could not be read may have the copy of one that had its name.
    const ObjectId owner = isInherited(id, record) ? fileOf(rows.contents.at(id)) : id;
    if (rows.contents.at(id) != MemoryFilesystem::contents(owner, version, record.attributes.size)) {
      return about(id, "is torn");
    }
  }
  if (skipped || !complete) return {};
  if (!newest_.contains(id)) return about(id, "did not exist during the run");
  const Revisions oldest = oldest_.contains(id) ? oldest_.at(id) : Revisions{};
  if (version < oldest.version || version > newest_.at(id).version) return about(id, "has stale contents");
  const bool stale = record.attributes.gid < oldest.gid || record.attributes.mtime < oldest.mtime;
  return stale ? about(id, "has stale attributes") : "";
}

// A file with one name has gone below a closed directory of the source, which stays so and in place, and was opened
// and written there. Those bytes are not stored under its old name.
std::string Oracle::checkSecrets(const SnapshotRows& rows) const {
  for (const auto& [id, contents] : rows.contents) {
    const auto guards = guards_.find({id, versionOf(contents)});
    if (guards == guards_.end() || together_.contains(id) || isInherited(id, rows.records.at(id))) continue;
    // The cuts may have been taken again since.
    if (!filesystem_.isAfterCuts(id, versionOf(contents))) continue;
    // It may have come out again, and be stored under a later name.
    if (!old_homes_.at(guards->first).contains(rows.backlinks.at(id).begin()->parent)) continue;
    if ((readersIn(rows, id) & ~filesystem_.readersOf(id, versionOf(contents))).none()) continue;
    const std::set<ObjectId> way = rows.above(id);
    for (const ObjectId guard : guards->second) {
      if (always_.contains(guard) && !touched_.contains(guard) && !way.contains(guard))
        return about(id, "has bytes under its old name that were written behind a closed directory");
    }
  }
  return {};
}

std::string Oracle::checkEqual(const SnapshotRows& rows) const {
  // Where the log says that a cache tag may just have been written, true names below its directory may be there too.
  const std::span closed = std::span(filesystem_.tags_closed).subspan(tags_closed_before_);
  auto names = rows.backlinks;
  for (auto& [id, places] : names) {
    std::erase_if(places, [&, id = id](const Place& place) {
      if ((always_.contains(id) && always_.at(id).contains(place)) || filesystem_.at(place) != id) return false;
      return std::ranges::any_of(closed, [&](ObjectId top) { return filesystem_.holds(top, place.parent); });
    });
  }
  std::erase_if(names, [&](const auto& each) { return each.second.empty() && !always_.contains(each.first); });
  if (names != always_) return "a quiet run's names differ from the filesystem's";
  for (const auto& [id, record] : rows.records) {
    if (record.attributes != filesystem_.find(id)->attributes) return about(id, "has other attributes in a quiet run");
  }
  for (const Note& note : rows.notes) {
    if (note.reason != Note::kHidden || !filesystem_.isCache(note.id))
      return about(note.id, "is listed in a quiet run");
  }
  return {};
}

}  // namespace sheaf
