#include "browse/access.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "browse/posix_acl.h"
#include "browse/skipped.h"
#include "target/xattrs.h"

namespace sheaf {
namespace {

constexpr size_t kMostNames = 64;

ByteView posixAclOf(const Attributes& attributes) {
  const auto found = std::ranges::find(attributes.xattrs, "system.posix_acl_access", &Xattr::name);
  return found == attributes.xattrs.end() ? ByteView() : found->value;
}

bool grantsAlike(const Attributes& a, const Attributes& b) {
  return std::tie(a.mode, a.uid, a.gid) == std::tie(b.mode, b.uid, b.gid) && posixAclOf(a) == posixAclOf(b) &&
         hasNfs4Acl(a) == hasNfs4Acl(b);
}

void extend(Way& way, const Attributes& directory) {
  constexpr uint32_t kAll = S_IXUSR | S_IXGRP | S_IXOTH;
  const bool open = (directory.mode & kAll) == kAll && posixAclOf(directory).empty() && !hasNfs4Acl(directory);
  if (!open) way.push_back(directory);
}

void requireOneOf(Guards& guards, std::vector<Way> ways) {
  if (std::ranges::none_of(ways, &Way::empty)) guards.ways.push_back(std::move(ways));
}

// Others may still pass through such a directory, to their own files, each of which has its own guards.
Attributes forOwnerAlone(const Attributes& known) {
  const uint32_t passing = known.type == FileType::kDirectory ? S_IXGRP | S_IXOTH : 0;
  return {.type = known.type, .mode = S_IRWXU | passing, .uid = known.uid};
}

std::vector<Place> placesOf(SnapshotReader& snapshot, ObjectId id, size_t most) {
  std::vector<Place> places;
  snapshot.forEachPlace(id, [&](const Place& place) {
    places.push_back(place);
    return places.size() < most;
  });
  return places;
}

// One object in one snapshot.
struct Sighting {
  std::shared_ptr<SnapshotReader> snapshot;
  size_t next = 0;  // the number of the later snapshot that follows it
  ObjectId id;
};

// In the newest snapshot that has the object. An id that is gone does not come back.
Sighting lastSighting(Sighting seen, const LaterSnapshots& later) {
  for (size_t to = later.count, at = to - 1; seen.next < to; at = seen.next + (to - seen.next) / 2) {
    std::shared_ptr<SnapshotReader> snapshot = later.open(at);
    if (snapshot->record(seen.id)) {
      seen = {std::move(snapshot), at + 1, seen.id};
    } else {
      to = at;
    }
  }
  return seen;
}

bool followsDirectly(const Snapshot& next, const Snapshot& last, SavedRuns& runs) {
  if (next.info.sequence != last.info.sequence + 1) return false;
  const std::optional<uint64_t> made_as = runs.firstSequence(next);
  // One that was made here has built on the last one here.
  return made_as &&
         (next.facts.first_sequence == 0 || made_as == runs.firstSequence(last).value_or(last.info.sequence) + 1);
}

bool isOfView(const Snapshot& snapshot) {
  return snapshot.info.proof == Proof::kFrozen || !snapshot.facts.view.empty();
}

// Empty unless the root of `inner` lies below that of `outer`.
Bytes pathOfRoot(const Snapshot& inner, const Snapshot& outer) {
  const Bytes path = normalPath(inner.info.location);
  const Bytes top = normalPath(outer.info.location);
  return pathWithin(path, top) ? normalPath(path.substr(top.size())) : Bytes();
}

bool isLeftOut(SnapshotReader& next, const Sighting& last, SavedRuns& runs) {
  // The root has been narrowed, unless this is a view that lies in its own tree.
  if (!pathOfRoot(next.snapshot(), last.snapshot->snapshot()).empty() && !isOfView(next.snapshot())) return true;
  const FileType type = last.snapshot->requireRecord(last.id).attributes.type;
  return std::ranges::any_of(placesOf(*last.snapshot, last.id, kMostNames), [&](const Place& place) {
    if (next.record(place.parent)) return runs.leavesOut(next, place, type);
    const std::optional<SnapshotEntry> namesake = next.find(last.snapshot->pathOf(place.parent));
    return namesake && runs.leavesOut(next, {namesake->id, place.name}, type);
  });
}

// Whether what became of it was in snapshots that have been forgotten or were never copied here, or is excluded.
bool wentUnseen(const Sighting& last, const LaterSnapshots& later) {
  if (last.next == later.count) return false;
  const std::shared_ptr<SnapshotReader> next = later.open(last.next);
  if (next->snapshot().info.source != last.snapshot->snapshot().info.source)
    return later.runs.firstSequence(next->snapshot()) != 1;
  return !followsDirectly(next->snapshot(), last.snapshot->snapshot(), later.runs) ||
         isLeftOut(*next, last, later.runs);
}

// The same of a directory above, which may have been closed meanwhile.
bool directoryWentUnseen(Sighting seen, const LaterSnapshots& later) {
  for (std::set<ObjectId> met; seen.next < later.count && met.insert(seen.id).second;) {
    const std::vector<Place> places = placesOf(*seen.snapshot, seen.id, 1);
    if (places.empty()) break;
    seen = lastSighting({seen.snapshot, seen.next, places[0].parent}, later);
    if (wentUnseen(seen, later)) return true;
  }
  return false;
}

// A version that was kept has the permissions of its own day, and so has all that a mount, an error or a deadline
// hides.
bool isKept(const Sighting& seen, const ObjectRecord& record) {
  if (record.old || record.data == ObjectRecord::kMissing) return true;
  if (seen.snapshot->snapshot().tables.at(kNotesTable).empty()) return false;
  return staleNoteAbove(*seen.snapshot, seen.id).has_value();
}

// Editors save a file as a new one under the old name, and its directory may move on the same day.
std::optional<ObjectId> successorIn(SnapshotReader& next, const Sighting& last) {
  for (const Place& place : placesOf(*last.snapshot, last.id, kMostNames)) {
    if (const std::optional<NameRow> row = next.lookUp(place.parent, place.name)) return row->id;
  }
  const bool is_one_source = next.snapshot().info.source == last.snapshot->snapshot().info.source;
  if (!is_one_source && next.root() != last.snapshot->root()) return std::nullopt;
  const std::optional<SnapshotEntry> entry = next.find(last.snapshot->pathOf(last.id));
  return entry ? std::optional(entry->id) : std::nullopt;
}

// Adds a directory and all above it, each as it was seen last.
void extendUpwards(Way& way, Sighting directory, const LaterSnapshots& later) {
  // A damaged catalog could lead in a circle.
  for (std::set<ObjectId> met; met.insert(directory.id).second;) {
    directory = lastSighting(std::move(directory), later);
    extend(way, directory.snapshot->requireRecord(directory.id).attributes);
    const std::vector<Place> up = placesOf(*directory.snapshot, directory.id, 1);
    if (up.empty()) return;
    directory.id = up[0].parent;
  }
}

// Moving it into a closed directory takes access away too, and so does removing its one name in an open one.
void addWaysIfMoved(Guards& guards, const std::vector<Place>& before, const Sighting& last,
                    const LaterSnapshots& later) {
  if (last.id == last.snapshot->root()) return;
  const std::vector<Place> places = placesOf(*last.snapshot, last.id, kMostNames);
  const auto stays = [&](const Place& old) { return std::ranges::count(places, old.parent, &Place::parent) > 0; };
  if (!before.empty() && before.size() < kMostNames && std::ranges::all_of(before, stays)) return;
  std::vector<Way> ways;
  for (const Place& place : places) {
    Way& way = ways.emplace_back();
    const Sighting parent{last.snapshot, last.next, place.parent};
    extendUpwards(way, parent, {last.next, later.open, later.runs});
    if (last.next < later.count) extendUpwards(way, parent, later);
  }
  requireOneOf(guards, std::move(ways));
}

void addWayThrough(Guards& guards, const std::vector<Attributes>& directories) {
  Way way;
  for (const Attributes& directory : directories) extend(way, directory);
  requireOneOf(guards, {way});
}

// From the root of a snapshot to that of another, which lies at `path` in it.
void addWayDown(Guards& guards, SnapshotReader& outer, ByteView path) {
  Way way;
  for (size_t end = 0; end != Bytes::npos; end = path.find('/', end + 1)) {
    if (const auto above = outer.find(path.substr(0, end))) extend(way, above->record.attributes);
  }
  requireOneOf(guards, {way});
}

void addSelf(Guards& guards, const Attributes& saved, const Attributes& self) {
  const auto alike = [&](const Attributes& other) { return grantsAlike(self, other); };
  if (self.type == saved.type && !alike(saved) && std::ranges::none_of(guards.selves, alike))
    guards.selves.push_back(self);
}

// Format 1 recorded neither the kind of its ids nor its release.
bool goesByPaths(const SnapshotReader& snapshot) {
  const RunFacts& facts = snapshot.snapshot().facts;
  return facts.trust.ids == Trust::Ids::kByPath && !facts.release.empty();
}

// Adds what `later` tell of an object, and of each that took its name. Returns the one that the newest has.
std::optional<Sighting> follow(Guards& guards, Sighting seen, const Attributes& saved, const LaterSnapshots& later) {
  const std::vector<Place> places =
      later.count > 0 ? placesOf(*seen.snapshot, seen.id, kMostNames) : std::vector<Place>();
  for (;;) {
    seen = lastSighting(std::move(seen), later);
    const ObjectRecord record = seen.snapshot->requireRecord(seen.id);
    addSelf(guards, saved, record.attributes);
    if (seen.next > 0) addWaysIfMoved(guards, places, seen, later);
    if (later.lack_newest || isKept(seen, record) || wentUnseen(seen, later) || directoryWentUnseen(seen, later)) {
      addSelf(guards, saved, forOwnerAlone(record.attributes));
    }
    if (seen.next == later.count) return seen;
    const std::shared_ptr<SnapshotReader> next = later.open(seen.next);
    const std::optional<ObjectId> successor = successorIn(*next, seen);
    if (!successor) {
      // Under other ids, a rename looks like a deletion.
      if (goesByPaths(*next) || !(next->record(seen.snapshot->root()) || seen.snapshot->record(next->root())))
        addSelf(guards, saved, forOwnerAlone(record.attributes));
      return std::nullopt;
    }
    seen = {next, seen.next + 1, *successor};
  }
}

size_t countUntil(const LaterSnapshots& later, Time time) {
  const auto numbers = std::views::iota(size_t{0}, later.count);
  const auto is_earlier = [&](size_t i) { return later.open(i)->snapshot().info.time() <= time; };
  return std::ranges::partition_point(numbers, is_earlier) - numbers.begin();
}

LaterSnapshots newerThan(const LaterSnapshots& later, Time time) {
  const size_t first = countUntil(later, time);
  return {later.count - first, [&later, first](size_t i) { return later.open(first + i); }, later.runs,
          later.lack_newest};
}

enum class Likeness : uint8_t { kNone, kByPath, kById };

// Two machines can each have a disk of their own at one path. But a view has other identities than its live tree, and
// a mount other ids in a source that crosses into it, so those prove nothing. `inner` has its root at `path` in
// `outer`.
Likeness likenessOf(SnapshotReader& outer, ByteView path, SnapshotReader& inner, SavedRuns& runs) {
  // The inner root may have moved. The roots of two filesystems can have one id.
  if (path.empty() ? isSameTree(outer.snapshot(), inner.snapshot(), runs)
                   : inner.root() != outer.root() && outer.record(inner.root()))
    return Likeness::kById;
  const bool may_be_one =
      isOfView(outer.snapshot()) || isOfView(inner.snapshot()) ||
      (path.empty() ? runs.haveSameRoot(outer.snapshot(), inner.snapshot()) : runs.crossesMounts(outer.snapshot()));
  return may_be_one ? Likeness::kByPath : Likeness::kNone;
}

// Of the other source's snapshots, the last that tells more of the object than its own source does.
std::shared_ptr<SnapshotReader> lastWitness(const Sighting& last, const LaterSnapshots& own,
                                            const LaterSnapshots& other) {
  const size_t end =
      last.next < own.count ? countUntil(other, own.open(last.next)->snapshot().info.time()) : other.count;
  std::shared_ptr<SnapshotReader> witness = end > 0 ? other.open(end - 1) : nullptr;
  return witness && witness->snapshot().info.time() > last.snapshot->snapshot().info.time() ? witness : nullptr;
}

// Whether the object cannot have been in `directory`, which is then an empty mount point, or of another disk.
bool neverHeld(SnapshotReader& other, const SnapshotEntry& directory, const Sighting& last, const Attributes& known) {
  const std::optional<SkippedName> note = firstNoteOn(other, directory.id, {});
  if (note && note->note.reason == Note::kMountPoint) return true;
  if (staleNoteAbove(other, directory.id)) return false;
  const bool is_empty = other.names().scan(prefixRange(idKey(directory.id))).row() == nullptr;
  return directory.record.attributes.ctime < (is_empty ? last.snapshot->snapshot().info.time() : known.ctime);
}

// Whether the object may have been renamed, for all that a snapshot with other ids shows at its `path`.
bool mayHaveLeft(SnapshotReader& other, ByteView path, const Sighting& last, SavedRuns& runs) {
  const Attributes known = last.snapshot->requireRecord(last.id).attributes;
  const std::vector<ByteView> names = splitPath(path);
  SnapshotEntry entry{.id = other.root(), .record = other.requireRecord(other.root())};
  Time names_changed;
  for (const ByteView& name : names) {
    if (!entry.isDirectory()) return true;
    const Place place{entry.id, Bytes(name)};
    const std::optional<NameRow> row = other.lookUp(entry.id, name);
    if (!row) {
      const FileType type = &name == &names.back() ? known.type : FileType::kDirectory;
      return !runs.leavesOut(other, place, type) && !neverHeld(other, entry, last, known);
    }
    names_changed = entry.record.attributes.ctime;
    entry = {place, row->id, other.requireRecord(row->id)};
  }
  // Another may have taken its name.
  const std::vector<Place> places = placesOf(*last.snapshot, last.id, 1);
  return !names.empty() && !places.empty() && entry.record.attributes.mtime != known.mtime &&
         names_changed != last.snapshot->requireRecord(places[0].parent).attributes.ctime;
}

}  // namespace

bool hasNfs4Acl(const Attributes& attributes) {
  return std::ranges::any_of(attributes.xattrs,
                             [](const Xattr& xattr) { return xattr.name == kNfs4Acl && !onlyRestatesMode(xattr); });
}

// As in acl(5).
bool permits(const Attributes& attributes, const Credentials& who, uint32_t rights) {
  const auto has = [&](uint32_t granted) { return (granted & rights) == rights; };
  const auto is_member = [&](uint32_t group) { return std::ranges::find(who.groups, group) != who.groups.end(); };
  if (who.user == 0) return true;
  if (who.user == attributes.uid) return has(attributes.mode >> 6);
  if (hasNfs4Acl(attributes)) return false;
  const uint32_t mask = attributes.mode >> 3;
  std::vector<AclEntry> entries = parseAcl(posixAclOf(attributes));
  if (entries.empty()) entries.push_back({ACL_GROUP_OBJ, R_OK | X_OK});
  bool in_a_group = false;
  for (const AclEntry& entry : entries) {
    if (entry.tag == ACL_USER && entry.id == who.user) return has(entry.rights & mask);
    if ((entry.tag == ACL_GROUP_OBJ && is_member(attributes.gid)) || (entry.tag == ACL_GROUP && is_member(entry.id))) {
      if (has(entry.rights & mask)) return true;
      in_a_group = true;
    }
  }
  return !in_a_group && has(attributes.mode);
}

bool Guards::allow(const Credentials& who, uint32_t rights) const {
  const auto isOpen = [&](const Way& way) {
    return std::ranges::all_of(way, [&](const Attributes& directory) { return permits(directory, who, X_OK); });
  };
  return std::ranges::all_of(ways,
                             [&](const std::vector<Way>& choice) { return std::ranges::any_of(choice, isOpen); }) &&
         std::ranges::all_of(selves, [&](const Attributes& self) { return permits(self, who, rights); });
}

Guards guardsOf(const std::shared_ptr<SnapshotReader>& snapshot, ObjectId id, const Attributes& saved,
                const LaterSnapshots& later) {
  Guards guards;
  const std::shared_ptr<SnapshotReader> latest = later.count > 0 ? later.open(later.count - 1) : snapshot;
  if (id == snapshot->root()) {
    std::vector<Attributes> parents = snapshot->snapshot().facts.parents;
    if (latest != snapshot) std::ranges::copy(latest->snapshot().facts.parents, std::back_inserter(parents));
    // Releases before 0.3 did not record them.
    if (parents.empty()) parents.push_back({.mode = S_IRWXU, .uid = ::geteuid()});
    addWayThrough(guards, parents);
    if (const Bytes below = pathOfRoot(snapshot->snapshot(), latest->snapshot()); !below.empty())
      addWayDown(guards, *latest, below);
  }
  const Sighting first{snapshot, 0, id};
  if (latest != snapshot && goesByPaths(*latest) && mayHaveLeft(*latest, snapshot->pathOf(id), first, later.runs))
    addSelf(guards, saved, forOwnerAlone(saved));
  if (follow(guards, first, saved, later)) return guards;
  if (const auto namesake = latest->find(snapshot->pathOf(id))) addSelf(guards, saved, namesake->record.attributes);
  return guards;
}

bool isSameTree(const Snapshot& one, const Snapshot& other, SavedRuns& runs) {
  // The roots of two filesystems can have one id.
  return one.root == other.root && runs.haveSameRoot(one, other);
}

void addGuardsOfOtherSource(Guards& guards, const std::shared_ptr<SnapshotReader>& snapshot, ObjectId id,
                            const Attributes& saved, const LaterSnapshots& own, const LaterSnapshots& later) {
  const std::shared_ptr<SnapshotReader> latest = later.open(later.count - 1);
  const bool same_tree = isSameTree(snapshot->snapshot(), latest->snapshot(), later.runs);
  const Bytes own_top = normalPath(snapshot->snapshot().info.location);
  const Bytes top = same_tree ? own_top : normalPath(latest->snapshot().info.location);
  const Likeness likeness = pathWithin(own_top, top)
                                ? likenessOf(*latest, normalPath(own_top.substr(top.size())), *snapshot, later.runs)
                                : likenessOf(*snapshot, normalPath(top.substr(own_top.size())), *latest, later.runs);
  if (likeness == Likeness::kNone) return;
  if (likeness == Likeness::kById) {
    const Sighting seen = lastSighting({snapshot, 0, id}, later);
    addSelf(guards, saved, seen.snapshot->requireRecord(id).attributes);
    if (seen.snapshot != snapshot) addWaysIfMoved(guards, placesOf(*snapshot, id, kMostNames), seen, later);
  }
  const auto pathThere = [&](SnapshotReader& ours, ObjectId object) -> std::optional<Bytes> {
    const Bytes root = ours.root() == snapshot->root() ? own_top : normalPath(ours.snapshot().info.location);
    const Bytes path = normalPath(joinPath(root, ours.pathOf(object)));
    return pathWithin(path, top) ? std::optional(normalPath(path.substr(top.size()))) : std::nullopt;
  };
  // The other source goes on where the object's own ends, as when that has been given another name.
  const LaterSnapshots newer =
      newerThan(later, (own.count > 0 ? own.open(own.count - 1) : snapshot)->snapshot().info.time());
  if (newer.count > 0 && id == snapshot->root() && pathWithin(own_top, normalPath(latest->snapshot().info.location)))
    addWayThrough(guards, latest->snapshot().facts.parents);
  if (newer.count > 0 && likeness == Likeness::kById) {
    Guards known;
    const std::optional<Sighting> last = follow(known, {snapshot, 0, id}, saved, own);
    const std::optional<Bytes> path = last ? pathThere(*last->snapshot, last->id) : std::nullopt;
    // It tells nothing of what it leaves out from the start.
    if (last && path && (newer.open(0)->record(last->id) || mayHaveLeft(*newer.open(0), *path, *last, later.runs)))
      follow(guards, {last->snapshot, 0, last->id}, saved, newer);
  }
  if (likeness == Likeness::kByPath) {
    const Sighting last = lastSighting({snapshot, 0, id}, own);
    const std::shared_ptr<SnapshotReader> witness = lastWitness(last, own, later);
    if (const std::optional<Bytes> path = witness ? pathThere(*last.snapshot, id) : std::nullopt) {
      if (const auto namesake = witness->find(*path)) addSelf(guards, saved, namesake->record.attributes);
      if (mayHaveLeft(*witness, *path, last, later.runs))
        addSelf(guards, saved, forOwnerAlone(last.snapshot->requireRecord(id).attributes));
    }
  }
  const std::optional<Bytes> below = pathThere(*snapshot, id);
  if (!below) return;
  if (const auto namesake = latest->find(*below)) addSelf(guards, saved, namesake->record.attributes);
  if (id != snapshot->root() || below->empty()) return;
  addWayDown(guards, *latest, *below);
}

}  // namespace sheaf
