#include "restore/entering.h"

#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>

#include "backup/saved_rules.h"
#include "base/retry.h"
#include "model/rights.h"
#include "target/xattrs.h"

namespace sheaf::restoring {
namespace {

// Below the root, a mark goes on with a hash of the directory's name.
constexpr size_t kMarkBytesOfName = 4;

bool succeeds(const std::function<void()>& call) {
  try {
    call();
    return true;
  } catch (const TargetError&) {
    return false;
  }
}

bool isInGroup(gid_t group) {
  std::vector<gid_t> groups(std::max(::getgroups(0, nullptr), 0));
  ::getgroups(static_cast<int>(groups.size()), groups.data());
  return group == ::getegid() || std::ranges::count(groups, group) > 0;
}

// A cache tag or a marker gives the same note as a mount, and keeps nothing but itself.
bool isEmptiedCache(SnapshotReader& snapshot, ObjectId directory) {
  const Tags tags = rulesOf(snapshot.snapshot()).tags();
  bool has_tag = false;
  for (Cursor names = snapshot.names().scan(prefixRange(idKey(directory))); names.row() != nullptr; names.next()) {
    if (decodeName(names.row()->value).excluded) continue;
    if (!tags.has(names.row()->key.substr(kIdBytes))) return false;
    has_tag = true;
  }
  return has_tag;
}

}  // namespace

Attributes unfinishedDirectory(const Layout& layout, const StagingNames& names, ByteView name) {
  const Bytes hash = fmt::format("{:016x}", XXH3_64bits(name.data(), name.size()));
  return {.type = FileType::kDirectory,
          .mode = kUnfinishedMode,
          .xattrs = {{kUnfinishedMark, names.mark() + hash.substr(0, name.empty() ? 0 : kMarkBytesOfName)}},
          .layout = layout};
}

bool wasMadeAsAnother(TargetObject& parent, ByteView name, TargetObject& directory, const StagingNames& names) {
  const Bytes mark = markOf(directory.attributes()).value_or("");
  if (!mark.starts_with(names.mark()) || mark == names.mark() || mark == markOf(unfinishedDirectory({}, names, name)))
    return false;
  // Or a user has renamed it.
  bool is_listed = false;
  parent.list([&](ByteView each) { return !(is_listed = each == name); });
  return !is_listed;
}

Bytes noteOnVeilBelow(const Handle& directory) { return "veil below " + formatId(directory.id); }

bool isClosedToThisOwner(const Attributes& directory) {
  return ::geteuid() != 0 && directory.uid == ::geteuid() && !letsOwnerLookIn(directory.mode);
}

bool isEmpty(TargetObject& directory) {
  bool empty = true;
  directory.list([&](ByteView name) { return empty = name == "lost+found" || name.starts_with(kStagingPrefix); });
  return empty;
}

Substitute substituteFor(SnapshotReader& snapshot, ObjectId directory) {
  const auto has = [&](Note::Reason reason) {
    return snapshot.notes().get(noteKey({.reason = reason, .id = directory})).has_value();
  };
  if (has(Note::kHidden) && !isEmptiedCache(snapshot, directory)) return Substitute::kEarlier;
  return has(Note::kMountPoint) ? Substitute::kEmpty : Substitute::kNone;
}

bool isInPlace(const RestoreParameters& parameters) {
  return parameters.in_place_by_another_path ||
         normalPath(parameters.target.location) ==
             normalPath(joinPath(parameters.snapshot.location, parameters.wishes.top));
}

bool seesOnlySomeNames(const RestoreParameters& parameters) {
  const RestoreWishes& wishes = parameters.wishes;
  if (wishes.only_file) return wishes.only_file->from == wishes.only_file->to && isInPlace(parameters);
  return parameters.selective || !wishes.excludes.empty() || !wishes.order.empty() ||
         (!wishes.top.empty() && isInPlace(parameters));
}

bool isTopUnseen(SnapshotReader& snapshot, const RestoreParameters& parameters) {
  const Bytes& top = parameters.wishes.top;
  if (!isInPlace(parameters)) return false;
  ObjectId directory = snapshot.root();
  return std::ranges::any_of(splitPath(top), [&](ByteView name) {
    directory = snapshot.lookUp(directory, name).value_or(NameRow{}).id;
    return substituteFor(snapshot, directory) == Substitute::kEarlier;
  });
}

std::optional<TargetDirectory> withSharedBeginning(const TargetDirectory& directory,
                                                   const RestoreParameters& parameters, ByteView key) {
  const std::map<Bytes, Time>& begun = parameters.places.begun;
  const auto found = begun.empty() ? begun.end() : begun.find(Bytes(key));
  if (found == begun.end()) return std::nullopt;
  TargetDirectory shared = directory;
  shared.shared_beginning = std::min(found->second, directory.shared_beginning.value_or(found->second));
  return shared;
}

void findSharedPlaces(SnapshotReader& snapshot, RestoreParameters& parameters) {
  std::map<Bytes, Time>& begun = parameters.places.begun = {};
  for (const SharedRestore& other : parameters.shared) {
    for (const Bytes& path : other.places) {
      // What cannot be read is not restored either.
      tolerate(Fault::kDamaged, [&] {
        ObjectId parent = parameters.places.top;
        const std::vector<ByteView> names = splitPath(path);
        for (const ByteView& name : names) {
          const Bytes key = nameKey(parent, name) + (&name == &names.back() ? "" : "/");
          Time& time = begun.emplace(key, other.began).first->second;
          time = std::min(time, other.began);
          parent = snapshot.lookUp(parent, name).value_or(NameRow{}).id;
        }
      });
    }
  }
}

bool hasJustLostItsMark(const Attributes& saved, const Attributes& found) {
  constexpr size_t kBytesThatAlwaysFit = 512;
  const bool goes_early = (saved.mode & S_IWUSR) == 0 || encode(saved.xattrs).size() > kBytesThatAlwaysFit;
  return goes_early && !hasUnfinishedMode(saved) && (found.mode & S_IRWXU) == S_IRWXU &&
         found.mtime.seconds == saved.mtime.seconds;
}

DirectoryFacts factsOf(TargetObject& directory, const Attributes& saved, const Attributes& found, Origin parent,
                       bool whole, const RestoreParameters& parameters) {
  const RestoreRecord& record = parameters.record;
  DirectoryFacts facts{parameters.own_user, whole, /*on_record=*/false, record.isRecent(found)};
  if (!hasUnfinishedMode(found)) {
    // On some targets its ACL opens it one call before it is finished.
    const bool has_its_acl =
        (found.mode & ~S_ISGID) == (S_ISVTX | (saved.mode & ACCESSPERMS)) && !aclsOf(saved).empty();
    facts.on_record = has_its_acl && isMarked(directory.attributes());
    return facts;
  }
  if (!whole && parameters.beside_another) {
    const Bytes own = parameters.staging.mark();
    facts.anothers = !markOf(directory.attributes()).value_or(own).starts_with(own);
    if (facts.anothers) return facts;
  }
  // The mark comes an instant after the directory and before its names, so it is looked for last. Some targets take
  // none.
  const auto awaits_mark = [&] {
    return found.uid == facts.own_user && facts.recent && (!record.marks || isEmpty(directory));
  };
  facts.on_record =
      isOwn(parent) || awaits_mark() || isMarked(directory.attributes()) || hasJustLostItsMark(saved, found);
  return facts;
}

void settleWhoseItIs(Staging& staging, const TargetObject& directory, const Attributes& found, DirectoryFacts& facts) {
  if (!hasUnfinishedMode(found)) return;
  const Bytes theirs = "a user's " + formatId(directory.handle().id);
  if (!facts.on_record) return staging.addNote(theirs);
  facts.on_record = !staging.hasNote(theirs);
}

bool takeOver(TargetObject& directory, const Attributes& found, uint32_t own_user) {
  return succeeds([&] {
    directory.adjust({.mode = kUnfinishedMode});
    // Until now its owner could have opened it again.
    if (found.uid != own_user) directory.adjust({.owner = own_user, .mode = kUnfinishedMode});
  });
}

bool adopt(TargetObject& directory, const Attributes& found, const RestoreParameters& parameters) {
  if (!takeOver(directory, found, parameters.own_user)) return false;
  directory.adjust({.mark = parameters.staging.mark()});
  return true;
}

std::optional<Origin> enter(TargetObject& directory, const Attributes& found, Entering entering, uint32_t own_user) {
  const auto reopen = [&] {
    return (found.mode & S_IRWXU) == S_IRWXU ||
           succeeds([&] { directory.adjust({.mode = found.mode | kUnfinishedMode}); });
  };
  switch (entering) {
    case Entering::kAsUnfinished:
      reopen();
      return Origin::kUnfinished;
    case Entering::kAsForeign:
      return Origin::kForeign;
    case Entering::kReopen:
      // Any change of mode would cost it its setgid bit, or its ACL, for good.
      if (((found.mode & S_ISGID) != 0 && !isInGroup(found.gid)) || hasTellingNfs4Acl(found)) return Origin::kForeign;
      return reopen() ? Origin::kReopened : Origin::kForeign;
    case Entering::kTakeOver:
      // What it holds is still its user's. The rule that lets it be taken also gives it the saved attributes.
      return takeOver(directory, found, own_user) ? std::optional(Origin::kForeign) : std::nullopt;
    case Entering::kStayOut:
      break;
  }
  return std::nullopt;
}

}  // namespace sheaf::restoring
