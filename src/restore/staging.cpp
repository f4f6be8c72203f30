#include "restore/staging.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <charconv>
#include <set>

#include "base/codec.h"
#include "base/retry.h"
#include "base/warnings.h"
#include "restore/entering.h"
#include "restore/limbo.h"
#include "restore/worker.h"
#include "target/xattrs.h"

namespace sheaf::restoring {
namespace {

constexpr size_t kRemovedAtOnce = 1024;
// An area, a process's subdirectory, and what that holds. What lies deeper is moved up first.
constexpr int kMaxDepth = 3;
// A late process can only put things in as fast as they are taken out.
constexpr int kMaxRounds = 1'000'000;
// A name that is listed so often, and has no object, is not just being removed by another process.
constexpr int kMaxIdleRounds = 4;
// Far less than it takes to lose one's work to another.
constexpr Duration kLookLasts = 100ms;

constexpr ByteView kRecordInfix = "-record-";
// Release 0.4.0 left names that start so too, which go with it.
constexpr ByteView kNotes = "theirs";
// A symlink whose stamp is the beginning until there is a record. Reading many clocks may wait long for a server.
constexpr ByteView kFirstStamp = "began";
constexpr ByteView kCensusPrefix = "theirs-census-";

// There may be millions, so they are spread over 256 directories.
struct NotePath {
  explicit NotePath(ByteView note) {
    const XXH128_hash_t hash = XXH3_128bits(note.data(), note.size());
    name = fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
    directory = note.starts_with(kPassingNote) ? "00" : name.substr(0, 2);
  }
  Bytes directory;
  Bytes name;
};

Bytes veilSuffix(ByteView tree) { return fmt::format("-veil-{}", tree); }

// Whoever can write to the parent could have put a directory of their own there, to swap files in it.
std::unique_ptr<TargetObject> requireOwn(std::unique_ptr<TargetObject> directory) {
  requireSuccess(!directory ? ENOENT : directory->type() != FileType::kDirectory || !directory->mayBeOwn() ? EPERM : 0);
  return directory;
}

std::unique_ptr<TargetObject> makePrivate(TargetObject& parent, ByteView name, const Layout& layout = {}) {
  const Attributes attributes{.type = FileType::kDirectory, .mode = S_IRWXU, .layout = layout};
  std::unique_ptr<TargetObject> made = parent.create(name, attributes, {});
  return requireOwn(made ? std::move(made) : parent.lookUp(name));
}

Time timeOfProbe(TargetObject& directory, const Bytes& name, const Clocks& clocks) {
  const std::unique_ptr<TargetObject> probe = makePrivate(directory, name);
  const Time time = clocks.lastChange(*probe, probe->status().ctime);
  directory.remove(name, FileType::kDirectory);
  return time;
}

}  // namespace

Bytes topNameOf(ByteView restore) {
  return fmt::format("{}{:016x}", kStagingPrefix, XXH3_64bits(restore.data(), restore.size()));
}

bool unlessGone(const std::function<void()>& call) {
  try {
    call();
    return true;
  } catch (const TargetError& failure) {
    if (!isGone(failure.error)) throw;
    return false;
  }
}

Staging::Staging(Target& target, const StagingNames& names, RootTime root_time)
    : target_(target), top_name_(topNameOf(names.restore)), attempt_(names.attempt), root_time_(root_time) {}

Bytes Staging::nameOf(Area area) const {
  return fmt::format("{}-{}-{}", attempt_, area.pass, area.use == Area::kFiles ? "files" : "links");
}

Bytes Staging::freshName(ObjectId filled) {
  const Bytes name = fmt::format("{}-{:x}", process_, next_name_++);
  return filled ? fmt::format("{}{}{:x}.{:x}", name, kFilledInfix, filled.high, filled.low) : name;
}

std::unique_ptr<TargetObject> Staging::openRoot() {
  std::unique_ptr<TargetObject> root = target_.open(target_.root(), FileType::kDirectory);
  requireSuccess(root ? 0 : ENOENT);
  return root;
}

TargetObject& Staging::top() {
  if (!top_) {
    const Budget::Lease permit = opening_.take();
    if (!top_) top_ = requireOwn(openRoot()->lookUp(top_name_));
  }
  return *top_;
}

std::unique_ptr<TargetObject> Staging::find(Area area) {
  std::unique_ptr<TargetObject> top = openRoot()->lookUp(top_name_);
  return top ? requireOwn(std::move(top))->lookUp(nameOf(area)) : nullptr;
}

std::unique_ptr<TargetObject> Staging::findNotes() {
  const std::unique_ptr<TargetObject> top = openRoot()->lookUp(top_name_);
  return top && top->mayBeOwn() ? top->lookUp(kNotes) : nullptr;
}

void Staging::restoreTime(TargetObject& root, Time mtime) const {
  try {
    if (root_time_ == RootTime::kKept) root.adjust({.mtime = mtime});
  } catch (const TargetError& failure) {
    // Only its owner may, and the root is not among what is restored.
    if (failure.error != EPERM && failure.error != EACCES) throw;
  }
}

std::optional<RestoreRecord> Staging::earlierRecord() {
  std::optional<RestoreRecord> earlier;
  unlessGone([&] {
    const std::unique_ptr<TargetObject> root = openRoot();
    std::unique_ptr<TargetObject> top;
    try {
      top = root->lookUp(top_name_);
    } catch (const TargetError& failure) {
      // Whoever opens it to its owner asks again.
      if (failure.error != EACCES || !isClosedToThisOwner(root->status())) throw;
    }
    if (!top || !top->mayBeOwn()) return;
    std::vector<Bytes> areas;
    top->list([&](ByteView name) {
      const size_t infix = name.find(kRecordInfix);
      if (infix == ByteView::npos) areas.emplace_back(name);
      if (infix == ByteView::npos) return true;
      tolerate(Fault::kDamaged, [&] {
        const auto record = decode<RestoreRecord>(fromHex(name.substr(infix + kRecordInfix.size())));
        if (!earlier || record.series > earlier->series) earlier = record;
      });
      return true;
    });
    if (earlier || areas.empty()) return;
    Time since = top->status().ctime;
    for (const Bytes& name : areas)
      since = std::min(since, top->statusOf(name).value_or(Attributes{.ctime = since}).ctime);
    earlier = {.since = since};
  });
  return earlier;
}

std::optional<uint32_t> Staging::make(uint32_t passes, RestoreRecord& record, const MeasureClocks& measure,
                                      const std::function<void()>& note_root) {
  const Instant start = now();
  const std::unique_ptr<TargetObject> root = openRoot();
  const Time mtime = root->status().mtime;
  std::unique_ptr<TargetObject> top;
  try {
    // Every file needs its server, as it does the root's.
    top = makePrivate(*root, top_name_, root->layoutOfTwin());
  } catch (const TargetError& failure) {
    if (failure.error != EACCES && failure.error != EROFS) throw;
    return std::nullopt;
  }
  const Time made = top->status().ctime;
  const Bytes probes = attempt_ + "-clocks";
  const bool has_many_clocks = target_.habits().has_many_clocks;
  const std::unique_ptr<TargetObject> earlier_stamp = has_many_clocks ? top->lookUp(kFirstStamp) : nullptr;
  if (has_many_clocks && !record.since)
    top->create(kFirstStamp, {.type = FileType::kSymlink, .mode = 0777, .link_target = "."}, {top.get(), kFirstStamp});
  const Clocks clocks = measure(top->handle(), probes, start);
  if (clocks.areMany()) removeTree(*top, probes, {});
  if (!record.since || earlier_stamp) {
    record.since = earlier_stamp      ? clocks.lastChange(*earlier_stamp, earlier_stamp->status().ctime)
                   : clocks.areMany() ? clocks.time()
                                      : made;
    const Bytes name = attempt_ + "-probe";
    record.marks = isMarked(requireOwn(top->create(name, unfinishedDirectory({}, {}), {}))->attributes());
    top->remove(name, FileType::kDirectory);
  }
  makePrivate(*top, kNotes);
  note_root();
  secureNotes();
  // Only now, since making `top` may have given the root a later ctime than that has.
  makePrivate(*top, fmt::format("{}{}{}", attempt_, kRecordInfix, toHex(encode(record))));
  if (has_many_clocks) top->remove(kFirstStamp, FileType::kSymlink);
  restoreTime(*root, mtime);
  const Target::Habits habits = target_.habits();
  parallelFor(size_t{2} * passes, habits.width, [&](size_t i) {
    const Area area{static_cast<uint32_t>(i / 2), i % 2 == 0 ? Area::kFiles : Area::kLinks};
    makePrivate(*top, nameOf(area), {.directory_stripes = habits.shared_directory_stripes});
  });
  return top->status().uid;
}

// NOLINTNEXTLINE(misc-no-recursion): at most kMaxDepth deep
bool Staging::removeTree(TargetObject& parent, ByteView name, Removal removal) {
  if (const std::optional<LimboName> limbo = removal.has_limbo ? LimboName::named(name) : std::nullopt) {
    limbo->settle(target_, parent, name, removal.home);
    return true;
  }
  std::set<Bytes, std::less<>> staying;
  std::vector<Bytes> listed_before;
  int idle_rounds = 0;
  for (int round = 0; round < kMaxRounds; ++round) {
    int error = parent.remove(name, FileType::kRegular);
    if (error == EISDIR || error == EPERM) error = parent.remove(name, FileType::kDirectory);
    if (error == 0 || isGone(error)) return true;
    if (error != ENOTEMPTY && error != EEXIST) throw TargetError{error};
    if (removal.depth >= kMaxDepth) {
      error = parent.move(name, *removal.outermost, freshName(), TargetObject::IfTaken::kFail);
      requireSuccess(isGone(error) ? 0 : error);
      return true;
    }
    if (!staying.empty() && listed_before.empty()) return false;
    unlessGone([&] {
      const std::unique_ptr<TargetObject> directory = requireOwn(parent.lookUp(name));
      std::vector<Bytes> names;
      directory->list([&](ByteView each) {
        if (!staying.contains(each)) names.emplace_back(each);
        return names.size() < kRemovedAtOnce;
      });
      idle_rounds = names == listed_before ? idle_rounds + 1 : 0;
      listed_before = names;
      Removal below = removal;
      if (below.depth++ == 1) below.outermost = directory.get();
      parallelFor(names.size(), target_.habits().width, [&](size_t i) {
        const bool dangles = idle_rounds >= kMaxIdleRounds && !directory->lookUp(names[i]);
        if (dangles || !removeTree(*directory, names[i], below)) staying.insert(names[i]);
      });
    });
  }
  throw TargetError{ENOTEMPTY};
}

void Staging::removeAreas(const std::function<bool(ByteView)>& doomed) {
  const std::unique_ptr<TargetObject> root = openRoot();
  const Time mtime = root->status().mtime;
  unlessGone([&] {
    const std::unique_ptr<TargetObject> top = requireOwn(root->lookUp(top_name_));
    std::vector<Bytes> names;
    top->list([&](ByteView name) {
      if (doomed(name)) names.emplace_back(name);
      return true;
    });
    parallelFor(names.size(), target_.habits().width, [&](size_t i) {
      if (removeTree(*top, names[i], {.has_limbo = names[i].ends_with("-files") || names[i].ends_with("-links")}))
        return;
      // Late processes must find their area gone.
      top->move(names[i], *top, "damaged-" + randomName(), TargetObject::IfTaken::kFail);
      warnUser(top_name_ + " in the target holds names without objects. Remove it once the filesystem is repaired");
    });
    const int error = root->remove(top_name_, FileType::kDirectory);
    if (error == 0) return restoreTime(*root, mtime);
    if (error != ENOTEMPTY && error != EEXIST) throw TargetError{error};
  });
}

void Staging::addNote(ByteView note) {
  const NotePath path(note);
  unlessGone([&] {
    const std::unique_ptr<TargetObject> directory = makePrivate(*requireOwn(findNotes()), path.directory);
    const Attributes empty{.type = FileType::kRegular, .mode = S_IRUSR | S_IWUSR};
    if (const auto file = directory->create(path.name, empty, {directory.get(), path.name})) file->close();
    ++notes_added_;
  });
}

void Staging::secureNotes() {
  const uint64_t wanted = notes_added_;
  if (wanted == notes_secured_ || !target_.habits().commits_apart) return;
  // One sync serves all who wait for it.
  const Budget::Lease turn = securing_.take();
  if (wanted <= notes_secured_) return;
  const uint64_t added = notes_added_;
  target_.sync();
  notes_secured_ = added;
}

bool Staging::hasNote(ByteView note) {
  const NotePath path(note);
  bool has = false;
  unlessGone([&] { has = requireOwn(requireOwn(findNotes())->lookUp(path.directory))->lookUp(path.name) != nullptr; });
  return has;
}

void Staging::removeNote(ByteView note) {
  const NotePath path(note);
  unlessGone(
      [&] { requireOwn(requireOwn(findNotes())->lookUp(path.directory))->remove(path.name, FileType::kRegular); });
}

// One that a late walker makes would keep the root from being cleared, so it is made in the area.
std::unique_ptr<TargetObject> Staging::makeCensus(Area area, uint32_t bits) {
  const Bytes name = fmt::format("{}{}-{}", kCensusPrefix, bits, attempt_);
  if (std::unique_ptr<TargetObject> found = top().lookUp(name)) return found;
  const std::unique_ptr<TargetObject> staging = requireOwn(find(area));
  const Bytes temporary = freshName();
  makePrivate(*makePrivate(*staging, temporary, {.directory_stripes = target_.habits().shared_directory_stripes}),
              "so that no rename replaces it");
  const int error = staging->move(temporary, top(), name, TargetObject::IfTaken::kFail);
  requireSuccess(error == EEXIST || error == ENOTEMPTY ? 0 : error);
  return requireOwn(top().lookUp(name));
}

void Staging::forEachCensus(const std::function<void(std::unique_ptr<TargetObject>, uint32_t bits)>& visit) {
  unlessGone([&] {
    const std::unique_ptr<TargetObject> top = openRoot()->lookUp(top_name_);
    if (!top || !top->mayBeOwn()) return;
    top->list([&](ByteView name) {
      if (!name.starts_with(kCensusPrefix)) return true;
      uint32_t bits = 0;
      std::from_chars(name.begin() + kCensusPrefix.size(), name.end(), bits);
      visit(requireOwn(top->lookUp(name)), bits);
      return true;
    });
  });
}

void Staging::removeCensus() {
  removeAreas([&](ByteView name) { return name.starts_with(kCensusPrefix) && name.ends_with('-' + attempt_); });
}

bool Staging::showsCtime() try {
  const std::unique_ptr<TargetObject> notes = requireOwn(findNotes());
  notes->adjust({.mtime = Time{int64_t{1} << 29}});
  const Attributes status = notes->status();
  return status.ctime.seconds != status.mtime.seconds;
} catch (const TargetError&) {
  return false;
}

Time Staging::readClock(const Clocks& clocks) {
  return timeOfProbe(*requireOwn(openRoot()->lookUp(top_name_)), attempt_ + '-' + freshName(), clocks);
}

// Under the name of a local area, it goes in the end even if this process dies.
Time Staging::readClockIn(TargetObject& directory, const Clocks& clocks) {
  return timeOfProbe(*makePrivate(directory, localName(Area::kLinks)), freshName(), clocks);
}

// On the root's servers, so that no move out of it goes from one to another.
Handle Staging::makeVeil(ByteView tree) {
  makePrivate(top(), attempt_ + veilSuffix(tree), openRoot()->layoutOfTwin());
  return openVeil(tree)->handle();
}

std::unique_ptr<TargetObject> Staging::openVeil(ByteView tree, ByteView way) {
  std::unique_ptr<TargetObject> veil = requireOwn(top().lookUp(attempt_ + veilSuffix(tree)));
  for (const ByteView name : splitPath(way)) {
    std::unique_ptr<TargetObject> next = veil->lookUp(name);
    veil = next ? requireOwn(std::move(next)) : makePrivate(*veil, name);
  }
  return veil;
}

void Staging::removeOtherAttempts(ByteView tree) {
  if (attempt_.empty()) return;
  const auto is_others = [&](ByteView name) { return !name.starts_with(attempt_) && !name.starts_with(kNotes); };
  const Bytes suffix = veilSuffix(tree);
  // That fences their walkers out of the veil.
  removeAreasOfOtherAttempts();
  unlessGone([&] {
    std::vector<Bytes> veils;
    top().list([&](ByteView name) {
      if (is_others(name) && name.ends_with(suffix)) veils.emplace_back(name);
      return true;
    });
    // Only an empty directory can be replaced.
    for (const Bytes& veil : veils) top().move(veil, top(), attempt_ + suffix, TargetObject::IfTaken::kReplace);
  });
  removeAreas(is_others);
}

void Staging::removeAreasOfOtherAttempts() {
  const auto is_doomed = [&](ByteView name) { return !name.starts_with(attempt_) && name.ends_with("-files"); };
  unlessGone([&] {
    const std::unique_ptr<TargetObject> top = requireOwn(openRoot()->lookUp(top_name_));
    std::vector<Bytes> areas;
    top->list([&](ByteView name) {
      if (is_doomed(name)) areas.emplace_back(name);
      return true;
    });
    for (const Bytes& name : areas) {
      for (const Handle& claimed : claimedIn(*requireOwn(top->lookUp(name)))) {
        // Its user may have closed it since.
        std::ignore =
            catchTrouble({}, [&] { removeLocal(Area::kFiles, *openObject(target_, claimed, FileType::kDirectory)); });
      }
    }
    if (!areas.empty()) removeAreas(is_doomed);
  });
}

ObjectId Staging::fence(Area area) {
  if (target_.habits().checks_fences && !attempt_.empty()) return opened(area).directory->handle().id;
  requireLatelyUncleared(area);
  return {};
}

std::unique_ptr<TargetObject> Staging::createVeiled(Area area, const Attributes& attributes, Destination destination) {
  // The path alone would do, but an NFS client may still know the way there.
  destination.fence = fence(area);
  return top().createBelow(attributes, destination);
}

void Staging::removeVeiled(Area area, const Handle& directory, ByteView name) {
  unlessGone([&] { top().removeBelow(fence(area), directory, name); });
}

void Staging::discardVeiled(TargetObject& veil, ByteView name, const std::function<void(TargetObject&)>& rescue) {
  // Under its own name, another run of this task could move it out meanwhile.
  const Bytes doomed = fmt::format("{}-doomed-{}", attempt_, NotePath(encode(veil.handle().id).append(name)).name);
  veil.move(name, top(), doomed, TargetObject::IfTaken::kFail);
  // An earlier run may have got as far.
  std::unique_ptr<TargetObject> tree = top().lookUp(doomed);
  if (!tree) return;
  std::ignore = catchTrouble({}, [&] { rescue(*requireOwn(std::move(tree))); });
  removeTree(top(), doomed, {});
}

void Staging::clear(Area area) {
  if (!attempt_.empty()) removeAreas([&](ByteView name) { return name == nameOf(area); });
}

void Staging::clearAll() {
  if (attempt_.empty()) return;
  // Removing millions of notes takes long, and the record must outlast that.
  for (const ByteView prefix : {kNotes, ByteView(attempt_)})
    removeAreas([&](ByteView name) { return name.starts_with(prefix); });
}

void Staging::clearAllButRecord() {
  const auto is_area = [&](ByteView name) {
    return name.starts_with(attempt_) && name.find(kRecordInfix) == ByteView::npos;
  };
  if (!attempt_.empty()) removeAreas(is_area);
}

bool Staging::isCleared(Area area) {
  // A lookup may be answered from a network filesystem's cache, and a listing is not.
  return !attempt_.empty() && !unlessGone([&] { requireOwn(find(area))->list([](ByteView) { return false; }); });
}

void Staging::requireLatelyUncleared(Area area) {
  const Instant wanted = now();
  if (wanted < believed_until_[area]) return;
  // One look serves all who wait for it.
  const Budget::Lease turn = looking_.take();
  if (wanted < believed_until_[area]) return;
  const Instant asked = now();
  requireUncleared(area);
  believed_until_[area] = asked + kLookLasts;
}

Staging::OpenArea& Staging::opened(Area area) {
  OpenArea& open = open_[area];
  if (!open.directory) {
    const Budget::Lease permit = opening_.take();
    if (!open.directory) open.directory = requireOwn(find(area));
  }
  return open;
}

// Names are added to one directory and removed from it in turn, and a large run needs tens of thousands of slots.
TargetObject& Staging::homeIn(OpenArea& area) {
  if (!area.home) {
    const Budget::Lease permit = opening_.take();
    if (!area.home) area.home = makePrivate(*area.directory, freshName());
  }
  return *area.home;
}

Staging::Slot Staging::take(Area area, const Destination& destination, Tenure tenure, ObjectId filled) {
  OpenArea& open = opened(area);
  if (target_.habits().shared_directory_stripes > 0) {
    return {open.directory, open.directory->prefixNear(destination) + freshName(filled), nullptr};
  }
  const Layout layout = destination.directory->layoutOfTwin();
  std::vector<std::shared_ptr<TargetObject>>& idle = open.idle[layout.native];
  // The one used last is taken first. Files from one directory lie together, and so take fewer writes.
  std::shared_ptr<TargetObject> own;
  if (!idle.empty()) {
    own = std::move(idle.back());
    idle.pop_back();
  }
  if (!own) own = makePrivate(homeIn(open), freshName(), layout);
  // In a striped directory the name picks the server.
  const bool keeps_name = layout.directory_stripes > 0 && tenure == Tenure::kThisCall &&
                          !LimboName::mayBeOne(destination.name) && !own->lookUp(destination.name);
  return {std::move(own), keeps_name ? Bytes(destination.name) : freshName(filled), &idle};
}

// One that was open while its area still stood is one that the restore will remove.
std::shared_ptr<TargetObject> Staging::makeLocal(Area area, TargetObject& directory) {
  requireUncleared(area);
  const Time mtime = directory.status().mtime;
  std::shared_ptr<TargetObject> local = makePrivate(directory, localName(area.use), directory.layoutOfTwin());
  if (!isCleared(area)) return local;
  if (isCleared({area.pass, Area::kLinks}) && directory.remove(localName(area.use), FileType::kDirectory) == 0) {
    directory.adjust({.mtime = mtime});
  }
  throw TargetError{ENOENT};
}

void Staging::removeLocal(Area::Use use, TargetObject& directory) {
  if (target_.habits().has_borders && directory.lookUp(localName(use)))
    removeTree(directory, localName(use), {.has_limbo = true, .home = &directory});
}

}  // namespace sheaf::restoring
