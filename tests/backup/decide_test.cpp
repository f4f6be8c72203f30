#include "backup/walk/decide.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

using Name = Decision::Name;
using Object = Decision::Object;
using Next = std::variant<Need, Decision>;

constexpr ObjectId kId{1, 1};
constexpr ObjectId kOther{1, 2};
constexpr FileType kFile = FileType::kRegular;
constexpr FileType kDirectory = FileType::kDirectory;

// What is known of an entry, built up in the order in which it is learnt.
struct Known {
  Entry entry;
  Facts facts;

  Known held(ObjectId id, bool same = false) && {
    entry.held = {id, facts.type};
    facts.same_as_held = same;
    return *this;
  }
  Known recalled(bool in_catalog) && {
    facts.recalled = facts.id ? facts.id : entry.guess();
    facts.previous.reset();
    if (in_catalog) facts.previous = Previous{.id = facts.recalled, .contents_valid = true};
    return *this;
  }
  Known captured(Outcome::Code code, ObjectId id = kId) && {
    facts.captured = Outcome{code};
    facts.id = id;
    return *this;
  }
  template <typename Member, typename Value>
  Known with(Member member, Value value) && {
    facts.*member = value;
    return *this;
  }
};

Known listed(FileType type, ObjectId id = {}) { return {{{"name", type, id, 0, 7}}, {.id = id, .type = type}}; }

Known remembered(FileType type) {
  Known known = listed(type);
  known.entry.shown = false;
  return known;
}

struct EntryCase {
  std::string_view what;
  Policy policy;
  Known known;
  Next expected;
  Trust::Ids ids = Trust::Ids::kStable;
};

TEST(Decide, Entries) {
  const auto ok = Outcome::kOk;
  const Decision taken{Name::kPut, Object::kTake};
  // clang-format off
  const EntryCase cases[] = {
    {"a first walk looks nothing up", kFirstWalk, listed(kFile), Need::kCapture},
    {"and takes what it finds", kFirstWalk, listed(kFile).captured(ok), taken},
    {"a busy file has its name", kFirstWalk, listed(kFile).captured(Outcome::kBusy), taken},
    {"an error without an id", kFirstWalk, listed(kFile).captured(Outcome::kFailed, {}), Decision{Name::kLookupFailed}},
    {"a name that is gone is listed", kFirstWalk, listed(kFile).captured(Outcome::kAbsent), Decision{Name::kErase, {}, Note::kVanished}},
    {"a proved deletion", kFirstWalk, listed(kFile, kId).captured(Outcome::kDeleted), Decision{Name::kErase, {}, Note::kVanished}},
    {"a subdirectory is chased", kFirstWalk, listed(kDirectory).captured(Outcome::kAbsent), Decision{Name::kErase, {}, Note::kVanished, true}},
    {"also if another has its name", kFirstWalk, listed(kDirectory).captured(ok).with(&Facts::other_number, true), Decision{Name::kPut, Object::kTake, Note::kSlipped, true}},
    {"rules need a type", kFirstWalk, listed(FileType::kUnknown).with(&Facts::rules_need_type, true), Need::kLookUp},
    {"what is excluded is not read", kFirstWalk, listed(kFile).with(&Facts::excluded, Facts::kByRule), Decision{Name::kStub}},

    {"a rescan asks for the record", kRescan, listed(kFile).held(kId), Need::kRecord},
    {"then for a status", kRescan, listed(kFile).held(kId).recalled(true), Need::kStatus},
    {"which may be enough", kRescan, listed(kFile).held(kId).recalled(true).with(&Facts::unchanged, true), Decision{Name::kKeep, Object::kUnchanged}},
    {"or not", kRescan, listed(kFile).held(kId).recalled(true).with(&Facts::unchanged, false), Need::kCapture},
    {"another object has a record of its own", kRescan, listed(kFile).held(kOther).recalled(true).captured(ok), Need::kRecord},
    {"a tag over saved files is listed", kRescan, listed(kFile).held(kId).with(&Facts::excluded, Facts::kByCacheTag), Decision{Name::kStub, {}, Note::kHidden}},
    {"a mount over saved files keeps them", kRescan, listed(kDirectory).held(kOther).captured(Outcome::kMountPoint).with(&Facts::covers_saved, true), Decision{Name::kKeep, Object::kHideHeld}},
    {"by id, the known are only named", kRescanById, listed(kFile, kId).recalled(true), Decision{Name::kPutKnown}},

    {"the catch-up identifies first", kAddUnknown, listed(kFile), Need::kLookUp},
    {"names the known", kAddUnknown, listed(kFile, kId).recalled(true), Decision{Name::kPutKnown}},
    {"and captures the rest", kAddUnknown, listed(kFile, kId).recalled(false), Need::kCapture},
    {"a new directory asks the log", kAddNew, listed(kFile, kId).with(&Facts::parent_filled, true), Need::kArrival},
    {"and the catalog only on suspicion", kAddNew, listed(kFile, kId).captured(ok).with(&Facts::may_have_moved, false), taken},
    {"as here", kAddNew, listed(kFile, kId).captured(ok), Need::kRecord},

    {"a pass makes no call for a file it has", kPass, listed(kFile).held(kId, true), Decision{}},
    {"nor for a directory that it opens by id", kPass, listed(kDirectory).held(kId, true), Decision{}, Trust::Ids::kOpenable},
    {"otherwise it goes down", kPass, listed(kDirectory).held(kId, true).recalled(true).captured(ok), Decision{Name::kPutKnown, Object::kRevisit}},
    {"a known file is not read again", kPass, listed(kFile).held(kOther).captured(ok).recalled(true), Decision{Name::kPutKnown}},
    {"a new one under an old name is read", kPass, listed(kFile).held(kOther).captured(ok).recalled(false), taken},
    {"what is saved is not excluded later", kPass, listed(kFile).held(kId).with(&Facts::excluded, Facts::kByCacheTag), Decision{}},
    {"an old name that is gone is no news", kPass, remembered(kFile).captured(Outcome::kAbsent), Decision{Name::kErase}},
  };
  // clang-format on
  for (EntryCase each : cases) {
    each.known.facts.entry = &each.known.entry;
    EXPECT_TRUE(decide(each.policy, {.ids = each.ids}, each.known.facts) == each.expected) << each.what;
  }
}

struct ObjectCase {
  std::string_view what;
  FileTask file;
  Outcome::Code outcome;
  Capture capture;
  std::optional<Previous> previous;
  ObjectAction expected;
};

TEST(Decide, Objects) {
  using enum ObjectAction;
  const auto ok = Outcome::kOk;
  const auto sized = [](uint64_t size, uint32_t links = 1) {
    return Capture{.attributes = {.type = kFile, .links = links, .size = size}, .version = 5};
  };
  const FileTask file{.type = kFile};
  const Previous same{.record = {.attributes = sized(9).attributes, .version = 5}, .contents_valid = true};
  Previous old = same;
  old.record.old = true;
  Capture read = sized(9);
  read.contents.emplace();
  const ObjectCase cases[] = {
      {"unchanged", file, ok, sized(9), same, kKeep},
      {"new attributes", file, ok, sized(9, 2), same, kReuse},
      {"readable again", file, ok, sized(9), old, kReuse},
      {"an equal version that proves nothing", file, ok, sized(9), Previous{same.record}, kRead},
      {"read with its entry", file, ok, read, {}, kStore},
      {"empty", file, ok, sized(0, 2), {}, kStore},
      {"linked", file, ok, sized(9, 2), {}, kReadLater},
      {"linked, in its own turn", {.type = kFile, .alone = true}, ok, sized(9, 2), {}, kRead},
      {"large", file, ok, sized(kChunkBytes + 1), {}, kReadInChunks},
      {"on tape, unchanged", file, Outcome::kOffline, sized(9), same, kKeep},
      {"on tape, changed", file, Outcome::kOffline, sized(10), same, kSkip},
      {"busy", {.type = kFile, .tries = 3}, Outcome::kBusy, sized(9), same, kRetry},
      {"busy too often", {.type = kFile, .tries = 4}, Outcome::kBusy, sized(9), same, kSkip},
      {"failed twice", {.type = kFile, .tries = 2}, Outcome::kFailed, {}, {}, kSkip},
      {"a directory", {.type = kDirectory}, ok, {}, {}, kStoreAndList},
      {"a mount point", {.type = kDirectory}, Outcome::kMountPoint, {}, {}, kStoreEmpty},
      {"locked", {.type = kDirectory, .tries = 1}, Outcome::kHidden, {}, {}, kSkip},
      {"a symlink", {.type = FileType::kSymlink}, ok, {}, {}, kStore},
  };
  for (const ObjectCase& each : cases) {
    EXPECT_EQ(decideObject(each.file, {each.outcome}, each.capture, each.previous), each.expected) << each.what;
  }
}

TEST(Decide, TheCatchUpListsAKnownDirectoryOnlyIfItsListingFailed) {
  EXPECT_EQ(policyBelow(kAddUnknown, Previous{.listed = true}), std::nullopt);
  EXPECT_EQ(policyBelow(kAddUnknown, Previous{}), kRescan);
  EXPECT_EQ(policyBelow(kAddNew, std::nullopt), kAddNew);
  EXPECT_EQ(policyBelow(kRescanById, Previous{.listed = true}), kRescanById);
}

}  // namespace
}  // namespace sheaf
