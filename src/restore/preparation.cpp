// What the command does to the target before any task runs.

#include <unistd.h>

#include "base/retry.h"
#include "browse/lost.h"
#include "model/rights.h"
#include "restore/entering.h"
#include "restore/sound_target.h"
#include "restore/worker.h"
#include "target/xattrs.h"

namespace sheaf {
namespace restoring {
namespace {

struct SavedRoot {
  Attributes attributes;
  bool stands_in = false;  // for a mount
  bool unseen = false;
};

// A damaged record is for the restore itself to find.
SavedRoot savedRoot(Repository& repository, const RestoreParameters& parameters) {
  SavedRoot saved;
  tolerate(Fault::kDamaged, [&] {
    SegmentCache cache(repository.store(), repository.sealer());
    SnapshotReader snapshot(cache, loadTree(repository, parameters.snapshot, parameters.wishes.with_lost));
    const Scope scope(parameters.wishes, parameters.places, parameters.target.layouts);
    saved.attributes = scope.wanted(snapshot.requireRecord(parameters.places.top).attributes);
    saved.stands_in = substituteFor(snapshot, parameters.places.top) == Substitute::kEmpty;
    saved.unseen = isTopUnseen(snapshot, parameters);
  });
  return saved;
}

// By makeTarget(), in the place of the file's saved directory.
bool wasMadeForFile(TargetObject& root, const Attributes& found, const RestoreParameters& parameters) {
  if (!hasUnfinishedMode(found)) return false;
  return parameters.record.marks ? markOf(root.attributes()) == parameters.staging.mark() : isEmpty(root);
}

// All else needs a look into the root. Returns the mode to give back, if it had to be opened to its owner.
std::optional<uint32_t> openIfClosed(TargetObject& root) {
  const Attributes found = root.status();
  if (!isClosedToThisOwner(found) || enter(root, found, Entering::kReopen, found.uid) != Origin::kReopened)
    return std::nullopt;
  return found.mode;
}

void closeAgain(Target& target, uint32_t mode) {
  const std::unique_ptr<TargetObject> root = openObject(target, target.root(), FileType::kDirectory);
  if (root->status().mode == (mode | kUnfinishedMode)) root->adjust({.mode = mode});
}

// Nothing if the restore must stay out of it.
std::optional<Origin> enterRoot(TargetObject& root, const SavedRoot& top, RestoreParameters& parameters,
                                Staging& staging, Originals& originals, bool first_attempt, Overwrite rule) {
  const auto& [saved, stands_in, unseen] = top;
  const Attributes found = root.status();
  if (parameters.wishes.only_file && !wasMadeForFile(root, found, parameters)) return Origin::kForeign;
  DirectoryFacts facts = factsOf(root, saved, found, Origin::kForeign, /*whole=*/!parameters.selective, parameters);
  facts.closed_mode = originals.closedModeOf(root, found.mode);
  parameters.root.closed_mode = modeToGiveBack(saved, found, facts);
  // Making the staging areas has just changed it.
  if (first_attempt && !hasJustLostItsMark(saved, found))
    facts.on_record &= parameters.record.marks ? isMarked(root.attributes()) : isEmpty(root);
  if (hasUnfinishedMode(found) && !isEmpty(root)) settleWhoseItIs(staging, root, found, facts);
  const Entering entering = decideOnDirectory(rule, saved, found, facts);
  if (entering == Entering::kAsUnfinished) return isEmpty(root) ? Origin::kNew : Origin::kUnfinished;
  // A place for chosen paths stays as it is, unless it is as plain as a new filesystem's root.
  const bool plain = found.uid == parameters.own_user && found.mode == 0755;
  if ((plain || !parameters.selective) && isEmpty(root) && adopt(root, found, parameters)) return Origin::kNew;
  if (parameters.selective || stands_in || unseen) return Origin::kForeign;
  if (entering == Entering::kTakeOver) originals.note(root, withMode(found, kUnfinishedMode));
  return enter(root, found, entering, parameters.own_user);
}

// Returns the time. Nothing is restored until whatever changes gets a later ctime than all so far, which takes up to a
// second on Lustre.
Time awaitTick(Staging& staging, const Clocks& clocks) {
  constexpr Duration kLongestTick = 2s;
  // They are read more finely than a ctime is kept.
  if (clocks.areMany()) sleepFor(1s);
  const Time began = staging.readClock(clocks);
  Time time = began;
  for (Duration pause = 2ms, waited{}; time == began && waited < kLongestTick;
       pause = std::min<Duration>(2 * pause, 100ms)) {
    sleepFor(pause);
    waited += pause;
    time = staging.readClock(clocks);
  }
  return time;
}

// Likewise where nothing can be made to read the target's clock, which is then taken to be this machine's.
void outwaitTick(const Attributes& root) { sleepFor(root.ctime.nanoseconds == 0 ? 1010ms : 10ms); }

// What is veiled is of no use before all of it is there, so not if the restore mends a tree in use, or will not fit.
bool shouldVeil(Target& target, const RestoreParameters& parameters, bool first_attempt) {
  if (!target.habits().veils || parameters.wishes.only_file) return false;
  if (parameters.overwrite != Overwrite::kNever && !isOwn(parameters.root.origin)) return false;
  return !first_attempt || !tooLittleRoom(target, parameters);
}

// The root, once for each beginning since which nobody has changed it: this restore's own, and those that it shares.
std::vector<TargetDirectory> quietViews(Originals& originals, TargetObject& root, const RestoreParameters& parameters) {
  if (parameters.overwrite == Overwrite::kNever) return {};
  std::vector<TargetDirectory> views(1);
  for (const SharedRestore& other : parameters.shared) views.push_back({.shared_beginning = other.began});
  std::erase_if(views, [&](const TargetDirectory& view) { return !originals.isQuiet(view, root); });
  return views;
}

}  // namespace

Staging stagingOf(Target& target, const RestoreParameters& parameters) {
  const bool left_alone = parameters.selective && !isOwn(parameters.root.origin);
  return {target, parameters.staging, left_alone ? Staging::RootTime::kKept : Staging::RootTime::kSetLater};
}

}  // namespace restoring

Attributes attributesOfNewRoot(Repository& repository, const RestoreParameters& parameters) {
  if (parameters.wishes.only_file) return {.type = FileType::kDirectory, .mode = 0755};
  return restoring::unfinishedDirectory(restoring::savedRoot(repository, parameters).attributes.layout,
                                        parameters.staging);
}

std::optional<restoring::RestoreRecord> recordInTarget(Target& target, const RestoreParameters& parameters) {
  std::optional<restoring::RestoreRecord> record;
  restoring::insist(parameters, "examine", [&] { record = restoring::stagingOf(target, parameters).earlierRecord(); });
  return record;
}

bool hasAnythingFor(Repository& repository, const RestoreParameters& parameters, ByteView path) {
  bool has = true;
  tolerate(Fault::kDamaged, [&] {
    SegmentCache cache(repository.store(), repository.sealer());
    SnapshotReader snapshot(cache, loadTree(repository, parameters.snapshot, parameters.wishes.with_lost));
    const std::optional<SnapshotEntry> entry = snapshot.find(joinPath(parameters.wishes.top, path));
    has = entry && restoring::substituteFor(snapshot, entry->id) != restoring::Substitute::kEmpty;
  });
  return has;
}

void identifyTarget(Target& target, RestoreParameters& parameters) {
  parameters.root.handle = target.root();
  restoring::insist(parameters, "examine", [&] { parameters.filesystem = target.filesystem(); });
}

std::optional<uint64_t> tooLittleRoom(Target& target, const RestoreParameters& parameters) {
  const bool whole = !parameters.selective && parameters.wishes.top.empty() && parameters.wishes.excludes.empty();
  if (!whole) return std::nullopt;
  std::optional<uint64_t> room;
  restoring::insist(parameters, "examine",
                    [&] { room = restoring::openObject(target, target.root(), FileType::kDirectory)->freeBytes(); });
  return room && *room < parameters.snapshot.bytes ? room : std::nullopt;
}

namespace {

// `unnoted_mode` is the one to give back to the root, from its reopening until a note has that.
void prepareAttempt(Repository& repository, Target& target, RestoreParameters& parameters,
                    std::optional<uint32_t>& unnoted_mode) {
  using namespace restoring;  // NOLINT(google-build-using-namespace)
  const SavedRoot saved = savedRoot(repository, parameters);
  const auto passes = static_cast<uint32_t>(parameters.wishes.order.size() + 1) * kPasses;
  parameters.staging.attempt = randomName();
  const bool overwrites = parameters.overwrite != Overwrite::kNever;
  parameters.root = {.handle = target.root(), .origin = Origin::kForeign, .came_later = parameters.record.came_later};
  const auto measure = [&](const Handle& directory, ByteView name, Instant start) {
    const bool matters = overwrites && target.habits().has_many_clocks;
    return parameters.clocks = matters ? measureClocks(parameters.target.location, directory, name, start) : Clocks();
  };
  insist(parameters, "prepare", [&] {
    Staging staging(target, parameters.staging, Staging::RootTime::kKept);
    RestoreRecord& record = parameters.record;
    record.snapshot = parameters.snapshot.id;
    const bool first_attempt = !record.since;
    const std::unique_ptr<TargetObject> root = openObject(target, target.root(), FileType::kDirectory);
    if (!unnoted_mode) unnoted_mode = openIfClosed(*root);
    std::set<Bytes> unused;
    Originals originals(parameters, staging, unused);
    const auto note_mode = [&] {
      if (unnoted_mode) originals.noteClosedMode(*root, *unnoted_mode);
      unnoted_mode.reset();
    };
    if (unnoted_mode && first_attempt && staging.earlierRecord()) {
      note_mode();
      fail(Fault::kUnavailable, "the target was closed to its owner during this restore, and is now open: repeat it");
    }
    const std::vector<TargetDirectory> quiet = quietViews(originals, *root, parameters);
    const Overwrite rule = originals.ruleFor(parameters.root, {}, *root, root->status());
    const bool begins = first_attempt && !parameters.began && parameters.shared.empty();
    const std::set<Bytes> ways = begins ? originals.lookAtWays(target) : std::set<Bytes>();
    const auto note_root = [&, found = rule == Overwrite::kNever ? Attributes() : root->attributes()] {
      if (rule != Overwrite::kNever && !hasUnfinishedMode(found)) originals.note(*root, found);
      note_mode();
      for (const Bytes& note : ways) staging.addNote(note);
    };
    const bool began_by_record = parameters.began == record.since;
    std::optional<uint32_t> owner = staging.make(passes, record, measure, note_root);
    // That may have told it more exactly.
    if (began_by_record && !first_attempt) parameters.began = record.since;
    parameters.own_user = owner.value_or(::geteuid());
    const std::optional<Origin> origin = enterRoot(*root, saved, parameters, staging, originals, first_attempt, rule);
    if (!origin) {
      staging.clearAll();
      fail(Fault::kUsage, "the target {} belongs to user {}, who could read what is restored. {}",
           parameters.target.location, root->status().uid,
           rule == parameters.overwrite ? "--overwrite takes it over"
                                        : "It did not when this restore began: give it back");
    }
    if (!owner && origin != Origin::kForeign) owner = staging.make(passes, record, measure, note_root);
    // Chosen paths may go below a root that this user cannot write to.
    if (!owner) parameters.staging.attempt.clear();
    if (!parameters.began) parameters.began = record.since.value_or(wallClock());
    // The kernel's clock for files may lag by a tick.
    if (!record.since)
      record = {record.snapshot, record.series, Time{wallClock().seconds - 1},
                /*marks=*/true,  record.holder, record.came_later};
    if (rule != Overwrite::kNever && !isOwn(*origin)) originals.note(*root, root->attributes());
    if (origin == Origin::kReopened) originals.noteClosedMode(*root, parameters.root.closed_mode);
    for (const TargetDirectory& view : quiet) originals.noteQuiet(view, *root);
    if (owner && overwrites)
      parameters.clock_ahead =
          std::max<int64_t>(awaitTick(staging, parameters.clocks).seconds - wallClock().seconds, 0);
    if (!owner && overwrites) outwaitTick(root->status());
    parameters.root.origin = *origin;
    parameters.root.stages_locally = !owner;
    parameters.root.unseen = saved.unseen;
    parameters.root.came_later &= !isOwn(*origin);
    if (!owner) parameters.root.clock_lag.reset();
    const bool veils = owner && shouldVeil(target, parameters, first_attempt);
    parameters.veil = veils ? staging.makeVeil(treeInVeil(parameters)) : Handle();
    target.sync();
  });
}

void prepareWithRoom(Repository& repository, Target& target, RestoreParameters& parameters,
                     std::optional<uint32_t>& unnoted_mode) {
  const RestoreParameters asked = parameters;
  if (tolerate(Fault::kNoSpace, [&] { prepareAttempt(repository, target, parameters, unnoted_mode); })) return;
  restoring::insist(parameters, "remove old temporary files from",
                    [&] { restoring::stagingOf(target, parameters).removeAreasOfOtherAttempts(); });
  prepareAttempt(repository, target, parameters = asked, unnoted_mode);
}

}  // namespace

void prepareTarget(Repository& repository, Target& target, RestoreParameters& parameters) {
  std::optional<uint32_t> unnoted_mode;
  try {
    restoring::onSoundTarget([&] { prepareWithRoom(repository, target, parameters, unnoted_mode); },
                             [&] { target.sync(); });
  } catch (...) {
    if (unnoted_mode) std::ignore = restoring::catchTrouble({}, [&] { restoring::closeAgain(target, *unnoted_mode); });
    throw;
  }
}

void removeEarlierStaging(Target& target, const RestoreParameters& parameters) {
  const auto remove = [&] {
    restoring::stagingOf(target, parameters).removeOtherAttempts(parameters.veil.id ? treeInVeil(parameters) : "");
  };
  restoring::onSoundTarget([&] { restoring::insist(parameters, "remove old temporary files from", remove); },
                           [&] { target.sync(); });
}

}  // namespace sheaf
