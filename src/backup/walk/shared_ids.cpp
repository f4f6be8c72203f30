#include "backup/walk/shared_ids.h"

#include <algorithm>
#include <bit>

#include "backup/run/orphans.h"
#include "backup/walk/paths.h"
#include "backup/walk/unfound.h"

namespace sheaf {
namespace {

constexpr std::string_view kSharedIdsCounter = "shared_ids";
// Where two names show equal statuses, each must be found so often in turn. Nothing moves to and fro in step with that.
constexpr int kRounds = 32;
constexpr uint64_t kLongestPauseMicroseconds = 1000;
constexpr size_t kMostEntriesListed = 65536;
constexpr size_t kMostNamesCompared = 16;

// A name in the live tree. It is also a row of kSharedIdsTable.
struct LiveName {
  Handle directory;
  Bytes name;
};

// One name's answers, for as long as it has the id.
class Witness {
 public:
  Witness(Walk& walk, ObjectId id, const LiveName& live) : id_(id), name_(live.name) {
    if (!walk.source.openDirectory(live.directory, directory_).ok()) directory_.reset();
  }

  std::optional<Attributes> ask() {
    Capture now;
    const bool found = directory_ && !directory_->capture({name_}, {.status_only = true}, now).gone();
    return found && now.handle.id == id_ ? std::optional(std::move(now.attributes)) : std::nullopt;
  }

  // A client may go on finding a name that has gone.
  bool isListed() {
    Names names{name_};
    const std::optional<Outcome> outcome = keepListed(*directory_, names, kMostEntriesListed);
    return outcome.value_or(Outcome{}).ok() && !names.empty();
  }

 private:
  ObjectId id_;
  Bytes name_;
  std::unique_ptr<Directory> directory_;
};

bool areTwoObjects(Walk& walk, ObjectId id, const LiveName& first, const LiveName& second) {
  Witness one(walk, id, first);
  std::optional<Attributes> before = one.ask();
  if (!before) return false;
  Witness other(walk, id, second);
  for (int round = 0, unlike = 0; round < kRounds; ++round) {
    const std::optional<Attributes> between = other.ask();
    const std::optional<Attributes> after = between ? one.ask() : std::nullopt;
    if (!after) return false;
    // One object's ctime does not go back.
    if (before->ctime == after->ctime && between->ctime != after->ctime && ++unlike == 2) return true;
    const bool may_be_links = after->type != FileType::kDirectory && after->links != 1;
    if (may_be_links && (between == after || round + 1 == kRounds)) return false;
    before = after;
    sleepFor(randomNumber() % kLongestPauseMicroseconds * 1us);
  }
  return one.isListed() && other.isListed();
}

// An id that opens its object cannot be another's, and nor can one that stands for a path.
bool mayShareIds(const Walk& walk) {
  const SourceInfo& source = walk.source.info();
  return source.listings_may_be_short && (source.trust.ids == Trust::Ids::kStable || walk.crosses_mounts);
}

void noteDisplaced(Walk& walk, const std::set<ObjectId>& directories) {
  constexpr size_t kMostRemembered = 1 << 18;
  if (walk.displaced.size() > kMostRemembered) walk.displaced.clear();
  walk.displaced.insert(directories.begin(), directories.end());
}

// It spares each level of a deep tree the whole way up.
bool liesInDisplaced(Walk& walk, ObjectId directory) {
  std::set<ObjectId> passed;
  while (!walk.displaced.contains(directory)) {
    const std::vector<Place> places = walk.displaced.empty() ? std::vector<Place>{} : walk.catalog.places(directory, 2);
    if (places.size() != 1 || !passed.insert(directory).second) return false;
    directory = places[0].parent;
  }
  noteDisplaced(walk, passed);
  return true;
}

std::optional<LiveName> liveNameOf(Walk& walk, const Place& place) {
  if (liesInDisplaced(walk, place.parent)) return std::nullopt;
  const std::optional<std::vector<Place>> way = walk.catalog.wayUp(place.parent);
  if (!way) return std::nullopt;
  PathFinder finder(walk, PathFinder::kRemembering);
  // Where a deep tree has been turned round, the same names lead on and on through other directories.
  Bytes above;
  for (size_t left = way->size(), depth = 1; left-- > 0; ++depth) {
    above += (depth > 1 ? "/" : "") + (*way)[left].name;
    if (left > 0 && !std::has_single_bit(depth)) continue;
    const ObjectId saved = left > 0 ? (*way)[left - 1].parent : place.parent;
    if (finder.goTo(above).name.empty() && finder.directory().handle.id == saved) continue;
    std::set<ObjectId> below{place.parent};
    for (const Place& each : std::span(*way).first(left)) below.insert(each.parent);
    if (finder.failure().ok()) noteDisplaced(walk, below);
    return std::nullopt;
  }
  return LiveName{finder.directory().handle, place.name};
}

std::optional<LiveName> ownerOf(Walk& walk, const Facts& facts) {
  if (const auto row = walk.has_shared_ids ? walk.table(kSharedIdsTable).get(idKey(facts.id)) : std::nullopt)
    return decode<LiveName>(*row);
  const std::optional<NameRow>& held = facts.entry->held;
  const bool has_moved =
      facts.recalled == facts.id && facts.previous && !facts.previous->detached && (!held || held->id != facts.id);
  if (!has_moved) return std::nullopt;
  // A new link of a file that is as it was saved costs no call.
  const Attributes& saved = facts.previous->record.attributes;
  const Attributes& now = facts.capture.attributes;
  if (now.type != FileType::kDirectory && now.links > 1 && now.mtime == saved.mtime && now.size == saved.size)
    return {};
  const std::vector<Place> places = walk.catalog.places(facts.id, 1);
  return places.empty() ? std::nullopt : liveNameOf(walk, places[0]);
}

// Whether a directory at or above this one, but for `id`, has several names.
bool liesInContested(Walk& walk, ObjectId directory, ObjectId id) {
  for (std::set<ObjectId> passed{id}; passed.insert(directory).second;) {
    const std::vector<Place> places = walk.catalog.places(directory, 2);
    if (places.size() != 1) return !places.empty();
    directory = places[0].parent;
  }
  return false;
}

}  // namespace

bool hasIdOfAnother(Walk& walk, const Node& parent, const Facts& facts) {
  const std::optional<LiveName> owner = mayShareIds(walk) ? ownerOf(walk, facts) : std::nullopt;
  const Bytes& name = facts.entry->listed.name;
  if (!owner || (owner->directory.id == parent.handle.id && owner->name == name)) return false;
  return areTwoObjects(walk, facts.id, *owner, {parent.handle, name});
}

void listOwnerOfId(ObjectId id, Step& step) {
  putNote(step, {.reason = Note::kRenamed, .id = id, .error = kSharedId.error});
}

void checkMeetings(Walk& walk, ObjectId id, const std::vector<Meeting>& meetings, Step& step) {
  if (!mayShareIds(walk)) return;
  std::vector<LiveName> names;
  for (const auto& [place, directories] : meetings) {
    for (const Handle& directory : directories) names.push_back({directory, place.name});
    // If that directory shares its id too, those may all lead to the other one.
    if (const auto live = liveNameOf(walk, place)) names.push_back(*live);
    if (names.size() >= kMostNamesCompared) break;
  }
  const auto owner =
      std::ranges::find_if(names, [&](const LiveName& each) { return Witness(walk, id, each).ask().has_value(); });
  const auto is_another = [&](const LiveName& each) {
    const bool elsewhere = each.directory.id != owner->directory.id || each.name != owner->name;
    return elsewhere && areTwoObjects(walk, id, *owner, each);
  };
  if (std::none_of(owner, names.end(), is_another)) return;
  // These stand if there is no further walk.
  for (const Meeting& each : meetings) putLookupFailed(step, each.place, kSharedId.error);
  // That directory has its own turn, after which this name may be left out with it.
  if (liesInContested(walk, owner->directory.id, id)) return;
  step.put(kSharedIdsTable, idKey(id), encode(*owner));
  step.count(kSharedIdsCounter);
}

void dropContentsIfOfEither(const Walk& walk, ObjectId id, ObjectRecord& record, Step& step) {
  if (!mayShareIds(walk) || record.attributes.links != 1 || record.old || record.data == ObjectRecord::kNone) return;
  // On a disk of this machine, one number is one file.
  if (walk.source.info().is_local) return;
  if (record.data == ObjectRecord::kChunked) dropUnusedChunks(step, id);
  record = {.attributes = record.attributes, .data = ObjectRecord::kMissing};
}

void endCheckingMeetings(Planner& run) {
  constexpr uint32_t kMostWalksAgain = 2;
  if (run.added(kSharedIdsCounter) > 0 && run.state.failed_seals < kMostWalksAgain)
    run.state.seal_failure = "two objects have one inode number";
}

}  // namespace sheaf
