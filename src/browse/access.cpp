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

bool isOfView(const Snapshot& snapshot) {
  return snapshot.info.proof == Proof::kFrozen || !snapshot.facts.view.empty();
}

// Empty unless the root of `inner` lies below that of `outer`.
Bytes pathOfRoot(const Snapshot& inner, const Snapshot& outer) {
  const Bytes path = normalPath(inner.info.location);
  const Bytes top = normalPath(outer.info.location);
  return pathWithin(path, top) ? normalPath(path.substr(top.size())) : Bytes();
}

// A version that was kept has the permissions of its own day, and so has all that a mount, an error or a deadline
// hides.
bool isKept(const Sighting& seen, const ObjectRecord& record) {
  if (record.old || record.data == ObjectRecord::kMissing) return true;
  if (seen.snapshot->snapshot().tables.at(kNotesTable).empty()) return false;
  return staleNoteAbove(*seen.snapshot, seen.id).has_value();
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

// Others need the word of the newest snapshot on this very object. All else is for its owner alone.
void heed(Guards& guards, const Sighting& first, const Attributes& saved, const LaterSnapshots& later) {
  const Sighting seen = lastSighting(first, later);
  const ObjectRecord record = seen.snapshot->requireRecord(seen.id);
  addSelf(guards, saved, record.attributes);
  if (seen.next > 0) addWaysIfMoved(guards, placesOf(*first.snapshot, first.id, kMostNames), seen, later);
  const bool namesake =
      goesByPaths(*seen.snapshot) && saved.type != FileType::kDirectory && record.attributes.mtime != saved.mtime;
  if (seen.next < later.count || later.lack_newest || namesake || isKept(seen, record))
    addSelf(guards, saved, forOwnerAlone(record.attributes));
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
  heed(guards, {snapshot, 0, id}, saved, later);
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
  const Sighting last = lastSighting({snapshot, 0, id}, own);
  const Bytes root =
      last.snapshot->root() == snapshot->root() ? own_top : normalPath(last.snapshot->snapshot().info.location);
  const Bytes path = normalPath(joinPath(root, last.snapshot->pathOf(id)));
  const bool is_newer = latest->snapshot().info.time() > last.snapshot->snapshot().info.time();
  const bool covers = is_newer && pathWithin(path, top);
  // Under other ids, only its times show that it is the same object.
  const auto namesake = covers ? latest->find(normalPath(path.substr(top.size()))) : std::nullopt;
  const Attributes known = last.snapshot->requireRecord(id).attributes;
  const auto times = [](const Attributes& each) { return std::tie(each.ctime, each.mtime); };
  const bool untouched = namesake && likeness == Likeness::kByPath &&
                         times(namesake->record.attributes) == times(known) && !later.lack_newest &&
                         !isKept({latest, later.count, namesake->id}, namesake->record);
  if (namesake) addSelf(guards, saved, namesake->record.attributes);
  if (latest->record(id) || (covers && !untouched)) heed(guards, {snapshot, 0, id}, saved, later);
  if (id != snapshot->root()) return;
  if (pathWithin(own_top, normalPath(latest->snapshot().info.location)))
    addWayThrough(guards, latest->snapshot().facts.parents);
  if (own_top != top && pathWithin(own_top, top)) addWayDown(guards, *latest, normalPath(own_top.substr(top.size())));
}

}  // namespace sheaf
