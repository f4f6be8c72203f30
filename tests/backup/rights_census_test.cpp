// Several users, in several groups, change names, bytes, owners, modes and ACLs between nights of every kind, and
// during them. Each snapshot has true rights and every untouched file, and shows no secret that is promised to stay
// one.

#include "backup/night.h"
#include "model/rights.h"
#include "support/memory_lustre.h"

namespace sheaf {
namespace {

enum class Kind : uint8_t { kLogs, kLustre, kFanotify, kOpenableIds, kStableIds };
enum class Trouble : uint8_t { kNone, kDeadlines, kErrors, kLostSource, kAServerDown };

constexpr int kNights = 4;
constexpr int kMostChanges = 400;

// When each object changed, over all nights.
class Past {
 public:
  explicit Past(MemoryFilesystem& filesystem) : filesystem_(filesystem) {
    for (const auto& [id, object] : filesystem.objects()) note({Change::kOther, id});
  }

  // Beside whoever listens already.
  void listen() {
    filesystem_.watch = [this, other = filesystem_.watch](const Change& change) {
      other(change);
      note(change);
    };
  }
  void beginNight() {
    dusk = wallClock();
    at_dusk.clear();
    for (const auto& [id, object] : filesystem_.objects()) at_dusk[id] = object.version;
  }

  bool isTouchedSince(ObjectId id, Time time) { return touched_[id] >= time; }
  // Whether it or a directory that was ever above it has moved, or such a directory has got new rights.
  bool hasNewWaySince(ObjectId id, Time time) {
    std::set<ObjectId> met;
    for (std::vector open{id}; !open.empty();) {
      const ObjectId at = open.back();
      open.pop_back();
      if (!met.insert(at).second) continue;
      if (stirred_[at] >= time) return true;
      std::ranges::copy(parents_[at], std::back_inserter(open));
    }
    return false;
  }

  Time dusk;
  std::map<ObjectId, uint64_t> at_dusk;  // the versions
  std::set<ObjectId> were_busy;          // in the last snapshot

 private:
  void note(const Change& change) {
    touched_[change.id] = wallClock();
    if (change.from || (change.to && parents_.contains(change.id))) stirred_[change.id] = wallClock();
    const MemoryFilesystem::Object* object = filesystem_.find(change.id);
    if (object == nullptr) return;
    for (const Place& place : object->places) parents_[change.id].insert(place.parent);
    // A file's own rights are read with its bytes, so they are no excuse.
    if (object->attributes.type != FileType::kDirectory) return;
    const auto [last, is_new] = rights_.try_emplace(change.id, object->attributes);
    if (!admitTheSame(std::exchange(last->second, object->attributes), object->attributes))
      stirred_[change.id] = wallClock();
  }

  MemoryFilesystem& filesystem_;
  std::map<ObjectId, Attributes> rights_;
  std::map<ObjectId, std::set<ObjectId>> parents_;
  std::map<ObjectId, Time> touched_;
  std::map<ObjectId, Time> stirred_;
};

// A secret may show only below a way that has changed since the backup began, or that an unfinished snapshot lists.
void expectSecretsKept(const MemoryFilesystem& filesystem, Past& past, const SnapshotInfo& info,
                       const SnapshotRows& rows) {
  std::set<ObjectId> listed;
  for (const Note& note : rows.notes) listed.insert(note.id ? note.id : note.place.parent);
  for (const ObjectId id : secretsShown(filesystem, rows)) {
    if (past.hasNewWaySince(id, std::min(info.started, info.time()))) continue;
    std::set<ObjectId> way = rows.above(id);
    way.insert({id, rows.root});
    const bool is_listed = std::ranges::any_of(way, [&](ObjectId each) { return listed.contains(each); });
    EXPECT_TRUE(is_listed && info.verdict != Verdict::kComplete) << "object " << id.low << " shows a secret";
  }
}

// No snapshot lists such a file as busy, and a complete one has it.
void expectUnwrittenFilesSaved(const MemoryFilesystem& filesystem, Past& past, const Oracle& oracle,
                               const SnapshotInfo& info, const SnapshotRows& rows) {
  const bool complete = info.verdict == Verdict::kComplete;
  std::set<ObjectId> busy;
  for (const Note& note : rows.notes) {
    if (note.reason == Note::kBusy) busy.insert(note.id);
  }
  for (const auto& [id, version] : past.at_dusk) {
    const MemoryFilesystem::Object* file = filesystem.find(id);
    if (file == nullptr || file->attributes.type != FileType::kRegular || file->version != version) continue;
    // A rescan of several nights is one backup. A night that is cut short passes on what it has not come to.
    const bool is_due =
        info.time() >= past.dusk || (!past.isTouchedSince(id, info.time()) && !past.hasNewWaySince(id, info.time()));
    const bool is_held = busy.contains(id) && (complete || !past.were_busy.contains(id));
    if (!is_held && !(complete && is_due && oracle.stayedInside(id))) continue;
    const bool is_saved = rows.contents.contains(id) &&
                          rows.contents.at(id) == MemoryFilesystem::contents(id, version, file->attributes.size);
    EXPECT_TRUE(is_saved) << "object " << id.low << " was not written, and is left out or stale";
  }
  past.were_busy = std::move(busy);
}

// A directory that the last backup read at its place gets no made-up rights, unless it has been removed.
void expectReadRightsKept(const MemoryFilesystem& filesystem, const SnapshotRows& last, const SnapshotRows& rows) {
  for (const auto& [id, record] : rows.records) {
    if (record.attributes.type != FileType::kDirectory || record.attributes.ctime != Time{} || id == rows.root)
      continue;
    if (filesystem.find(id) == nullptr || !last.records.contains(id) || last.backlinks.at(id) != rows.backlinks.at(id))
      continue;
    EXPECT_EQ(last.records.at(id).attributes.ctime, Time{}) << "object " << id.low << " has lost its rights";
  }
}

Night::Plan bringTrouble(Trouble trouble, MemoryFilesystem& filesystem, int night) {
  std::mt19937_64& random = filesystem.random;
  Night::Plan plan{.loses_source = trouble == Trouble::kLostSource};
  if ((trouble == Trouble::kDeadlines || plan.loses_source) && random() % 4 != 0) {
    plan.begin = random() % 200;
    plan.hurry = plan.begin + random() % 60;
  }
  if (trouble == Trouble::kErrors)
    filesystem.failing = [lot = random() % 11](ObjectId id) { return id != kRoot && id.low % 11 == lot; };
  if (trouble == Trouble::kAServerDown) {
    plan.begin = 1'000'000;
    filesystem.metadata_server_down.reset();
    if (night > 0 && random() % 3 != 0) filesystem.metadata_server_down = (filesystem.serverOf(kRoot) + 1) % 3;
  }
  return plan;
}

void play(Kind kind, Trouble trouble, bool is_live, MemorySite& site, MemoryFilesystem& filesystem) {
  std::mt19937_64& random = filesystem.random;
  std::optional<MemoryLustre> lustre;
  if (kind == Kind::kLustre) {
    lustre.emplace(filesystem).mark();
    site.parameters.reader = MemoryLustre::kUser;
  }
  if (kind > Kind::kFanotify) mount(site, kind == Kind::kStableIds ? Trust::Ids::kStable : Trust::Ids::kOpenable);
  site.parameters.patience_ms = 1000;
  const ChurnMix mix{.create = 3,
                     .mkdir = 1,
                     .rename = 5,
                     .link = 1,
                     .remove = 2,
                     .write = 4,
                     .hold = kind == Kind::kLogs ? 1. : 0,
                     .rights = 3};
  change(filesystem, kGrowingMix, 20 + static_cast<int>(random() % 100));
  Past past(filesystem);
  std::optional<SnapshotRows> last;
  for (int night = 0; night < kNights; ++night) {
    SCOPED_TRACE(testing::Message() << "night " << night);
    if (lustre) lustre->mark();
    sleepFor(1h);
    Night run(site, bringTrouble(trouble, filesystem, night));
    const uint64_t percent = is_live ? std::array{3, 20, 60}[random() % 3] : 0;
    int changes = 0;
    bool has_begun = trouble == Trouble::kAServerDown;
    const Oracle oracle(filesystem);
    past.listen();
    past.beginNight();
    const SnapshotInfo info = run.run([&] {
      if (run.opened && !std::exchange(has_begun, true)) sleepFor(1s);
      while (random() % 100 < percent && ++changes < kMostChanges) filesystem.change(mix);
    });
    const SnapshotRows rows(site.repository, info);
    EXPECT_EQ(findInventedRights(filesystem, rows), "");
    if (last) expectReadRightsKept(filesystem, *last, rows);
    last = rows;
    expectUnwrittenFilesSaved(filesystem, past, oracle, info, rows);
    expectSecretsKept(filesystem, past, info, rows);
    // With the rest of the promises, that of the guard.
    if (trouble == Trouble::kNone && filesystem.options.logged) EXPECT_EQ(oracle.check(site.repository, info), "");
    if (changes == 0 && trouble == Trouble::kNone) EXPECT_THAT(rows.notes, testing::IsEmpty());
    sleepFor(1h);
    change(filesystem, mix, static_cast<int>(random() % 40));
  }
}

class RightsCensus : public testing::TestWithParam<std::tuple<Kind, Trouble>> {};

TEST_P(RightsCensus, FindsTrueRightsAllUntouchedFilesAndNoPromisedSecret) {
  const auto [kind, trouble] = GetParam();
  const bool is_local = kind >= Kind::kFanotify;
  for (const uint64_t seed : seeds(20)) {
    const MemoryFilesystem::Options options{.servers = is_local ? size_t{1} : 3,
                                            .skew = seed % 2 == 0 ? 0. : 1000,
                                            .large_share = 0.05,
                                            .logged = kind <= Kind::kFanotify,
                                            .persistent = !is_local,
                                            .page_entries = 1 + seed % 3,
                                            .hides_victims = kind == Kind::kFanotify,
                                            .tells_open_files = kind == Kind::kLogs,
                                            .owners = kMembers + 1,
                                            .draws_rights = seed % 4 != 0};
    onSite(seed, options, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      play(kind, trouble, /*is_live=*/seed % 5 != 0, site, filesystem);
    });
  }
}

std::string nameOf(const testing::TestParamInfo<RightsCensus::ParamType>& test) {
  const auto [kind, trouble] = test.param;
  return fmt::format("{}{}",
                     std::array{"Logs", "Lustre", "Fanotify", "OpenableIds", "StableIds"}[static_cast<int>(kind)],
                     std::array{"", "Deadlines", "Errors", "LostSource", "AServerDown"}[static_cast<int>(trouble)]);
}

INSTANTIATE_TEST_SUITE_P(
    Nights, RightsCensus,
    testing::Combine(testing::Values(Kind::kLogs, Kind::kLustre, Kind::kFanotify, Kind::kOpenableIds, Kind::kStableIds),
                     testing::Values(Trouble::kNone, Trouble::kDeadlines, Trouble::kErrors, Trouble::kLostSource)),
    nameOf);
INSTANTIATE_TEST_SUITE_P(Outages, RightsCensus, testing::Values(std::tuple(Kind::kLogs, Trouble::kAServerDown)),
                         nameOf);

}  // namespace
}  // namespace sheaf
