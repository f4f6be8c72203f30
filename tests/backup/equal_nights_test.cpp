// Nights of one fixed length, shorter than a rescan of the tree, through some stormy days and then until it is
// complete.

#include <gmock/gmock.h>

#include "backup/night.h"
#include "backup/run/tables.h"
#include "repository/damage.h"
#include "support/lost_oracle.h"
#include "upkeep/forget/forget.h"
#include "upkeep/prune/prune.h"

namespace sheaf {
namespace {

constexpr int kStormyNights = 8;

enum class Kind : uint8_t { kLog, kLogWithoutIds, kLogForOneRun, kNoLog, kMount, kMountWithHandles, kCount };

MemoryFilesystem::Options optionsFor(Kind kind, uint64_t seed) {
  return {.names = seed % 7 < 2 ? 30U : 6U,
          .large_share = 0.05,
          .logged = kind <= Kind::kLogForOneRun,
          .persistent = kind < Kind::kLogForOneRun,
          .page_entries = 64,
          .width = seed % 5 == 0 ? 4U : 1U,
          .lists_ids = kind != Kind::kLogWithoutIds,
          .hides_ids = kind == Kind::kLogWithoutIds,
          .all_recent = seed % 11 == 0};
}

// What lies inside the root at one moment.
struct Tree {
  explicit Tree(const MemoryFilesystem& filesystem) {
    for (std::vector<std::pair<ObjectId, uint64_t>> open{{kRoot, 0}}; !open.empty();) {
      const auto [directory, level] = open.back();
      open.pop_back();
      depth = std::max(depth, level);
      for (const auto& [name, id] : filesystem.find(directory)->children) {
        names[{directory, name}] = id;
        versions[id] = filesystem.find(id)->version;
        open.emplace_back(id, level + 1);
      }
    }
  }
  std::map<Place, ObjectId> names;
  std::map<ObjectId, uint64_t> versions;
  uint64_t depth = 0;
};

struct Weather {
  uint64_t calls_for_a_level = 5;  // of the deepest path, so that a night can follow it
  bool gaps = false;               // in the log: during some nights, and in half of the seasons every day for good
  bool views = false;              // each night has one, of an unknown age
};

class Season {
 public:
  Season(MemorySite& site, Kind kind, const Weather& weather)
      : site_(site), filesystem_(site.filesystem), random_(filesystem_.random), weather_(weather) {
    if (kind == Kind::kMount) mount(site, Trust::Ids::kStable);
    if (kind == Kind::kMountWithHandles) mount(site, Trust::Ids::kOpenable);
    if (weather.views) describeAs(site, [](SourceInfo& info) { info.trust.versions = Trust::Versions::kFrozen; });
  }

  void run() {
    change(filesystem_, kGrowingMix, 150 + random_() % 250);
    if (random_() % 2 == 0) {
      const SnapshotInfo first = backUp(site_).info;
      lost_.check(site_.repository, first, last_.emplace(site_.repository, first), Oracle(filesystem_));
    }
    const uint64_t churn_percent = std::array{0, 0, 2}[random_() % 3];
    for (int number = 0; number < kStormyNights && !testing::Test::HasFailure(); ++number) {
      SCOPED_TRACE(testing::Message() << "stormy night " << number);
      stormyDay();
      night(weather_.views ? 0 : churn_percent);
    }
    site_.parameters.full = site_.parameters.rescan = stormy_ = false;
    filesystem_.options.all_recent = false;
    sleepFor(1h);
    const Time still = wallClock();
    const bool daily_gaps = weather_.gaps && random_() % 2 == 0;
    // A rescan that is under way, another, what is outstanding, and a --full; each costs some calls for every name.
    const uint64_t bound = 10 + 40 * Tree(filesystem_).names.size() / calls_;
    for (uint64_t number = 0; !testing::Test::HasFailure(); ++number) {
      SCOPED_TRACE(testing::Message() << "still night " << number);
      if (daily_gaps) loseLog();
      ASSERT_LT(number, bound) << "it is not complete in time";
      const SnapshotInfo info = night(0);
      if (info.verdict == Verdict::kComplete && info.time() >= still) break;
    }
  }

 private:
  void stormyDay() {
    // No log shows a file that is opened before its reader is registered.
    log_went_unread_ |= std::ranges::any_of(filesystem_.logs, [](const auto& log) { return log.readers.empty(); });
    change(filesystem_, random_() % 8 == 0 || !last_ ? kGrowingMix : kEvenMix, random_() % 3 == 0 ? 0 : random_() % 40);
    if (filesystem_.options.logged && random_() % 4 == 0) loseLog();
    site_.parameters.full = random_() % 12 == 0;
    site_.parameters.rescan = random_() % 12 == 0;
    if (random_() % 6 == 0) sleepFor(72h);
    if (!last_) return;
    if (random_() % 6 == 0 && !last_->contents.empty()) {
      std::optional damaged = std::next(last_->contents.begin(), random_() % last_->contents.size())->first;
      lost_.excuse(*damaged);
      reportDamage(site_.repository, site_.parameters.name, [&] { return std::exchange(damaged, std::nullopt); });
    }
    if (random_() % 6 == 0) prune();
  }

  void loseLog() {
    filesystem_.dropReaders(0);
    if (filesystem_.options.persistent) left_.clear();  // the rescan may begin anew
  }

  void prune() {
    forget(site_.repository, {.policy = {{1}}, .force = true});
    const std::unique_ptr<Store> scratch = makeMemoryStore();
    SegmentCache cache(*scratch, site_.repository.sealer());
    Services services{randomName(), site_.repository.sealer(), cache};
    runLocally(*makePrune(site_.repository, encode(PruneParameters{0}), services), {}, services, *scratch);
  }

  SnapshotInfo night(uint64_t churn_percent) {
    sleepFor(24h);
    const Time began = wallClock();
    const Tree& evening = evenings_.try_emplace(began, filesystem_).first->second;
    // Nothing else could tell of a file that was opened while the log had no reader, and stays open.
    filesystem_.options.tells_open_files =
        std::exchange(log_went_unread_, false) && last_ && filesystem_.options.persistent;
    const Oracle oracle(filesystem_);
    const uint64_t calls = calls_ + weather_.calls_for_a_level * evening.depth;
    Night night(site_, {.begin = calls, .hurry = calls + 20});
    const uint64_t gap = stormy_ && weather_.gaps ? 1 + random_() % (2 * calls) : 0;
    uint64_t made = 0;
    const SnapshotInfo info = night.run([&] {
      sleepFor(1s);
      if (++made == gap) loseLog();
      if (random_() % 100 < churn_percent) filesystem_.change({3, 2, 4, 1, 3, 2, 1});
    });
    const Snapshot snapshot = site_.repository.load(info);
    EXPECT_THAT(snapshot.facts.rescan_reason, testing::Not(testing::HasSubstr("audit")));
    EXPECT_TRUE(info.errors == 0 || info.unproved > 0) << "it lists errors";
    SnapshotRows rows(site_.repository, info);
    if (info.verdict == Verdict::kComplete && info.time() < began) {
      checkAsOf(evenings_.at(info.time()), rows);
    } else {
      EXPECT_EQ(oracle.check(site_.repository, info), "");
    }
    EXPECT_EQ(lost_.check(site_.repository, info, rows, oracle), "");
    if (oracle.changes() == 0 && last_) checkNothingIsLost(evening, rows, info);
    // It has done all its work in time, and lists the root for the gap alone.
    const bool lacks_only_log = gap > 0 && gap <= made && made < calls && info.pending == 1;
    // Young files are looked at again, which can fill a night until they are old.
    if (oracle.changes() == 0 && !filesystem_.options.all_recent && !lacks_only_log)
      checkGain(snapshot, rows, night.counters);
    last_ = std::move(rows);
    return info;
  }

  // A rescan of several nights has the names of the evening on which it began, and nothing older than that.
  void checkAsOf(const Tree& then, const SnapshotRows& rows) const {
    std::map<Place, ObjectId> names;
    for (const auto& [place, row] : rows.names) names[place] = row.id;
    for (const auto& [place, id] : then.names) {
      // A file that is read later has the links that it has then.
      if (filesystem_.at(place) != id && rows.backlinks.contains(id)) names.try_emplace(place, id);
      EXPECT_EQ(names[place], id) << "object " << id.low << " lacks its name " << place.parent.low << '/' << place.name;
    }
    EXPECT_EQ(names.size(), then.names.size()) << "its names are not those of its time";
    for (const auto& [id, record] : rows.records) {
      if (record.attributes.type != FileType::kRegular || !then.versions.contains(id)) continue;
      EXPECT_TRUE(rows.contents.contains(id) && !record.old && record.version >= then.versions.at(id))
          << "object " << id.low << " is older than the snapshot's time";
    }
  }

  void checkNothingIsLost(const Tree& tree, const SnapshotRows& rows, const SnapshotInfo& info) const {
    const auto stands = [&](Place place) {
      for (;; place = *last_->backlinks.at(place.parent).begin()) {
        if (!tree.names.contains(place) || tree.names.at(place) != last_->names.at(place).id) return false;
        if (place.parent == kRoot) return true;
      }
    };
    // A rescan knows nothing of a link that is made behind it, also at a name that it had only kept.
    const auto came_back = [&](const Place& place, ObjectId id) {
      const auto then = evenings_.find(info.time());
      return then != evenings_.end() && !then->second.names.contains(place) && rows.backlinks.contains(id);
    };
    for (const auto& [place, row] : last_->names) {
      const bool had_copy = last_->contents.contains(row.id);
      if (stands(place)) {
        EXPECT_TRUE(rows.names.contains(place) ? rows.names.at(place).id == row.id : came_back(place, row.id))
            << "object " << row.id.low << " has lost its name " << place.parent.low << '/' << place.name;
        EXPECT_TRUE(!had_copy || rows.contents.contains(row.id)) << "object " << row.id.low << " has lost its copy";
      }
    }
  }

  // A night reads something, or changes what is left to look at.
  void checkGain(const Snapshot& snapshot, const SnapshotRows& rows, const Counters& counters) {
    std::set<Bytes> left;
    SegmentCache cache(*site_.store, site_.repository.sealer());
    for (const TableId table : {kUnseenTable, kUnscannedTable}) {
      TableReader reader(cache, tableOf(snapshot.tables, table));
      for (Cursor cursor = reader.scan({}); cursor.row(); cursor.next()) left.emplace(cursor.row()->key);
    }
    for (const Note& note : rows.notes) left.insert(noteKey(note));
    const bool gained = snapshot.info.pending == 0 || counter(counters, "bytes_read") > 0 || left != left_;
    // A new --full is an order to begin at the root, whatever the last night has left.
    if (snapshot.info.mode == BackupMode::kFull) idle_ = 0;
    idle_ = gained ? 0 : idle_ + 1;
    // The first night of a rescan may end where that of an earlier one did.
    EXPECT_LT(idle_, 2) << "the night has gained nothing";
    left_ = std::move(left);
  }

  MemorySite& site_;
  MemoryFilesystem& filesystem_;
  std::mt19937_64& random_;
  const Weather weather_;
  const uint64_t calls_ = 40 + random_() % 120;
  std::map<Time, Tree> evenings_;
  std::optional<SnapshotRows> last_;
  LostOracle lost_;
  std::set<Bytes> left_;
  int idle_ = 0;
  bool stormy_ = true;
  bool log_went_unread_ = false;
};

void runSeason(uint64_t seed, const Weather& weather) {
  const auto kind = static_cast<Kind>(seed % static_cast<uint64_t>(Kind::kCount));
  onSite(seed, optionsFor(kind, seed), [&](MemorySite& site, MemoryFilesystem&) { Season(site, kind, weather).run(); });
}

TEST(EqualNights, LoseNothingGainAndEndComplete) {
  for (const uint64_t seed : seeds(120)) {
    runSeason(seed, {});
    if (HasFailure()) break;
  }
}

TEST(EqualNights, AmongGapsInTheLog) {
  // The first half of the kinds have a log.
  for (const uint64_t seed : seeds(45)) {
    runSeason(seed / 3 * 6 + seed % 3, {.gaps = true});
    if (HasFailure()) break;
  }
}

TEST(EqualNights, OverPickedViews) {
  for (const uint64_t seed : seeds(15)) {
    runSeason(6 * seed + static_cast<uint64_t>(Kind::kNoLog), {.views = true});
    if (HasFailure()) break;
  }
}

TEST(EqualNights, GainThoughEachIsToldToRescan) {
  std::vector<uint64_t> starving;
  for (uint64_t calls = 28; calls < 64; ++calls) {
    onSite(calls, optionsFor(Kind::kLog, 1), [&](MemorySite& site, MemoryFilesystem& filesystem) {
      makeFiles(filesystem, {kRoot, "files"}, 24);
      sleepFor(24h);
      backUp(site);
      uint64_t read = 0;
      const auto leaves_work = [&] {
        sleepFor(24h);
        Night night(site, {.begin = calls, .hurry = calls + 20});
        const SnapshotInfo info = night.run([] { sleepFor(1s); });
        read += counter(night.counters, "bytes_read");
        return info.pending > 0;
      };
      site.parameters.full = true;
      if (!leaves_work()) return;
      site.parameters.full = false;
      site.parameters.rescan = true;
      read = 0;
      int nights = 0;
      while (nights < 6 && leaves_work()) ++nights;
      if (nights == 6 && read == 0) starving.push_back(calls);
      site.parameters.rescan = false;
      for (nights = 0; leaves_work(); ++nights) ASSERT_LT(nights, 20);
    });
  }
  EXPECT_THAT(starving, testing::IsEmpty());
}

TEST(EqualNights, EndCompleteAmongEmptyDirectories) {
  std::vector<uint64_t> starving;
  for (uint64_t calls = 20; calls < 70; ++calls) {
    onSite(calls, optionsFor(Kind::kMount, 1), [&](MemorySite& site, MemoryFilesystem& filesystem) {
      mount(site, Trust::Ids::kStable);
      for (int number = 0; number < 8; ++number) makeFiles(filesystem, {kRoot, std::to_string(number)}, number / 6);
      sleepFor(24h);
      backUp(site);
      site.parameters.full = calls % 2 == 0;
      int nights = 0;
      for (bool pending = true; pending && nights < 10; ++nights) {
        sleepFor(24h);
        pending = Night(site, {.begin = calls, .hurry = calls + 20}).run([] { sleepFor(1s); }).pending > 0;
        site.parameters.full = false;
      }
      if (nights == 10) starving.push_back(calls);
    });
  }
  EXPECT_THAT(starving, testing::IsEmpty());
}

TEST(EqualNights, DoNotGoOnSeekingFilesThatHaveMovedBehindTheLook) {
  onSite(1, optionsFor(Kind::kMount, 1), [&](MemorySite& site, MemoryFilesystem& filesystem) {
    mount(site, Trust::Ids::kStable);
    const ObjectId top = makeFiles(filesystem, {kRoot, "top"}, 0);
    for (int number = 0; number < 40; ++number) makeFiles(filesystem, {top, std::to_string(number)}, 3);
    sleepFor(24h);
    backUp(site);
    Handover last;
    const auto run_night = [&] {
      sleepFor(24h);
      last = readHandover(site.repository.load(Night(site, {.begin = 60, .hurry = 80}).run([] { sleepFor(1s); })));
    };
    site.parameters.full = true;
    run_night();
    site.parameters.full = false;
    for (int nights = 0; !last.tables.unscanned.empty(); run_night()) ASSERT_LT(++nights, 40);
    ASSERT_TRUE(last.rescan_progress.open);
    filesystem.rename({kRoot, "top"}, {kRoot, "moved"});
    run_night();
    EXPECT_FALSE(last.rescan_progress.open);
  });
}

// A night that closes before it has read the young file leaves it to the rescan, by the name that it has lost.
TEST(EqualNights, TakeTheNewEntriesOfADirectoryThatHasLostItsLastSavedOne) {
  int with_both_backlogs = 0;
  for (uint64_t moment = 2; moment < 48; ++moment) {
    onSite(1, optionsFor(Kind::kNoLog, 11), [&](MemorySite& site, MemoryFilesystem& filesystem) {
      ObjectId drop = makeFiles(filesystem, {kRoot, "a"}, 1);
      ObjectId other = makeFiles(filesystem, {kRoot, "b"}, 1);
      if (moment % 2 == 0) std::swap(drop, other);
      backUp(site);
      filesystem.rename({drop, "0"}, {other, "moved"});
      for (int number = 1; number <= 70; ++number) filesystem.make({drop, std::to_string(number)}, FileType::kRegular);
      sleepFor(24h);
      const SnapshotInfo cut = Night(site, {.begin = moment / 2, .hurry = moment / 2}).run([] {});
      SegmentCache cache(*site.store, site.repository.sealer());
      TableReader unscanned(cache, readHandover(site.repository.load(cut)).tables.unscanned);
      with_both_backlogs += unscanned.get(nameKey(drop, "0")) && !unscanned.get(idKey(drop));
      sleepFor(24h);
      const SnapshotInfo last = Night(site, {.begin = 10'000}).run([] {});
      EXPECT_EQ(last.verdict, Verdict::kComplete);
      EXPECT_EQ(last.files, 72);
    });
  }
  EXPECT_GT(with_both_backlogs, 0);
}

// Nothing changes once the nights have begun, so none of them has a reason to be unproved.
TEST(EqualNights, FindTheFilesThatHaveReplacedOutstandingOnes) {
  for (uint64_t calls = 30; calls < 70; ++calls) {
    onSite(calls, optionsFor(Kind::kLogWithoutIds, 1), [&](MemorySite& site, MemoryFilesystem& filesystem) {
      std::vector<ObjectId> directories{kRoot};
      for (int level = 0; level < 6; ++level)
        directories.push_back(makeFiles(filesystem, {directories.back(), "sub"}, 4));
      sleepFor(24h);
      backUp(site);
      for (const Tree tree(filesystem); const auto& [place, id] : tree.names) {
        if (std::ranges::count(directories, id) > 0) continue;
        filesystem.remove(place);
        filesystem.make(place, FileType::kRegular, false);
      }
      Verdict verdict = Verdict::kIncomplete;
      for (int night = 0; night < 20 && verdict == Verdict::kIncomplete; ++night) {
        sleepFor(24h);
        filesystem.dropReaders(0);
        verdict = Night(site, {.begin = calls, .hurry = calls + 20}).run([] { sleepFor(1s); }).verdict;
      }
      EXPECT_EQ(verdict, Verdict::kComplete);
    });
  }
}

// Each of these has failed.
TEST(EqualNights, WithSeedsThatHaveFoundFaults) {
  for (const uint64_t seed :
       {808,   1594,  1738,  2002,  2332,  2446,  2770,  4444,  5698,  6094,  6124,  6485,  6611,
        6622,  7084,  7348,  7876,  7942,  9430,  9652,  10018, 10835, 12791, 13552, 13913, 14200,
        14824, 16285, 16618, 16852, 17861, 18220, 18483, 18748, 18783, 18898, 19174, 19846, 906307})
    runSeason(seed, {});
  for (const uint64_t seed : {3880, 4000, 6970, 18730, 19240}) runSeason(seed, {.calls_for_a_level = 20});
  for (const uint64_t seed : {918670, 7010828, 100040344, 160004194, 173001844}) runSeason(seed, {});
  for (const uint64_t seed : {55, 630, 1698, 2640, 5748, 14200621, 16007263, 16025616, 16034161, 18602460, 18824875,
                              20021510, 320019092, 352010912})
    runSeason(seed, {.gaps = true});
}

}  // namespace
}  // namespace sheaf
