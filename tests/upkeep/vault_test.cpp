#include "base/warnings.h"
#include "browse/snapshot_reader.h"
#include "repository/config.h"
#include "repository/holds.h"
#include "upkeep/copy/admission.h"
#include "upkeep/copy/alarm.h"
#include "upkeep/hostile_origin.h"

namespace sheaf::hostile {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Vault : public Copy {
 public:
  Vault() {
    Config config{.features = ownFeatures()};
    config.features.to_write.insert(kVaultSetting);
    createConfig(store, config);
    guards.vault = true;
  }

  std::multiset<std::string> held() {
    std::multiset<std::string> ids;
    for (const Listed& listed : repository.listing()) {
      for (const Hold& hold : readHolds(repository, listed)) ids.insert(hold.is_alarm ? listed.id : "no alarm");
    }
    return ids;
  }
};

void playWithOneNight(const std::function<void(Origin&, Vault&, const std::string& first)>& play) {
  simulate(1, [&] {
    Origin origin;
    Vault vault;
    const std::string first = origin.rewriteAll();
    vault.pull(origin);
    play(origin, vault, first);
  });
}

TEST(Vault, TheAlarmGoesOffAboveATenthOfTheFilesOrOfTheBytes) {
  playWithOneNight([](Origin& origin, Vault& vault, const std::string&) {
    for (uint64_t file = 0; file < kFiles / 10; ++file) origin.write(file, file == 0 ? 30000 : 1);
    const std::string second = origin.night();
    vault.pull(origin);
    EXPECT_THAT(vault.held(), IsEmpty());

    origin.write(0, 30000);
    const std::string third = origin.night();
    vault.pull(origin);
    EXPECT_THAT(vault.held(), ElementsAre(second));

    for (uint64_t file = 1; file <= kFiles / 10 + 1; ++file) origin.remove(file);
    origin.night();
    vault.pull(origin);
    EXPECT_EQ(vault.held(), std::multiset({second, third}));
  });
}

// Each night is pulled by itself.
void changeInSteps(Origin& origin, Vault& vault, uint64_t& file, uint64_t nights, uint64_t files, Duration pause) {
  for (; nights > 0; --nights) {
    sleepFor(pause);
    for (uint64_t i = 0; i < files; ++i) origin.write(file++ % kFiles, 500);
    origin.night();
    vault.pull(origin);
  }
}

TEST(Vault, StepsThatAddUpWithinAWeekRaiseOneAlarm) {
  playWithOneNight([](Origin& origin, Vault& vault, const std::string& first) {
    uint64_t file = 0;
    changeInSteps(origin, vault, file, 3, kFiles / 10, 24h);
    EXPECT_THAT(vault.held(), IsEmpty());
    changeInSteps(origin, vault, file, 1, kFiles / 10, 24h);
    const std::string judged = origin.newest().id;
    EXPECT_THAT(vault.held(), ElementsAre(first));
    changeInSteps(origin, vault, file, 3, kFiles / 10, 36h);
    EXPECT_THAT(vault.held(), ElementsAre(first));
    changeInSteps(origin, vault, file, 1, kFiles / 10, 24h);
    EXPECT_EQ(vault.held(), std::multiset({first, judged}));
  });
}

TEST(Vault, NeitherOrdinaryChangeNorAnAllowedOneAddsUpToAnAlarm) {
  playWithOneNight([](Origin& origin, Vault& vault, const std::string&) {
    uint64_t file = 0;
    vault.guards.alarm_percent = 100;
    changeInSteps(origin, vault, file, 1, kFiles, 24h);
    vault.guards.alarm_percent = CopyGuards().alarm_percent;
    changeInSteps(origin, vault, file, 14, kFiles / 25, 24h);
    EXPECT_THAT(vault.held(), IsEmpty());
  });
}

TEST(Vault, NeitherSmallStepsNorAFalseManifestNorAReplayHideADrop) {
  playWithOneNight([](Origin& origin, Vault& vault, const std::string& first) {
    for (uint64_t file = 0; file < kFiles / 5; ++file) {
      origin.write(file, 500);
      origin.forgeManifest([](Snapshot& snapshot) { snapshot.info.source = "other"; });
    }
    origin.replay(0);
    vault.pull(origin);
    ASSERT_EQ(vault.held(), std::multiset({first, vault.repository.snapshots().at(kFiles / 10).id}));
    EXPECT_THAT(standingAlarms(vault.repository, vault.repository.listing()).at(0).reason, HasSubstr("11.7% of the"));
  });
}

TEST(Vault, OnlyTheChunksThatAreRestoredCount) {
  playWithOneNight([](Origin& origin, Vault& vault, const std::string&) {
    const ObjectId id{2, kFiles};
    const ContentRef chunk = origin.contentsOf(origin.newest()).at(0);
    const auto night = [&](uint64_t attempt, bool has_chunk) {
      const ObjectRecord record{.attributes = {.type = FileType::kRegular, .size = chunk.size},
                                .data = ObjectRecord::kChunked,
                                .attempt = attempt};
      origin.put(kObjectsTable, recordKey(id), encodeRecord(record));
      origin.put(kObjectsTable, backlinkKey(id, Site::kRoot, "large"), {});
      origin.put(kNamesTable, nameKey(Site::kRoot, "large"), encodeName({id, FileType::kRegular}));
      if (has_chunk) origin.put(kObjectsTable, chunkKey(id, attempt, 0), encode(Chunk{chunk.size, chunk}));
      std::string made = origin.night();
      vault.pull(origin);
      return made;
    };
    vault.guards.alarm_percent = 0;
    night(1, true);
    const std::string last_good = night(2, true);
    EXPECT_THAT(vault.held(), IsEmpty());
    night(3, false);
    EXPECT_THAT(vault.held(), ElementsAre(last_good));
  });
}

TEST(Vault, AFileWithoutContentsOrWithoutANameCountsAsDroppedToo) {
  for (const bool loses_names : {false, true}) {
    playWithOneNight([&](Origin& origin, Vault& vault, const std::string&) {
      for (uint64_t file = kFiles; file < 2 * kFiles; ++file) origin.write(file, 0);
      const std::string last_good = origin.night();
      vault.pull(origin);
      EXPECT_THAT(vault.held(), IsEmpty());
      for (uint64_t file = kFiles; file < 2 * kFiles && !loses_names; ++file) origin.remove(file);
      origin.forgeManifest([&](Snapshot& snapshot) {
        if (loses_names) snapshot.tables[kNamesTable].clear();
      });
      vault.pull(origin);
      EXPECT_THAT(vault.held(), ElementsAre(last_good));
    });
  }
}

TEST(Vault, AFileUnderANewIdIsDroppedUnlessTheVaultFindsItsBytesThere) {
  for (const size_t size : {500, 5000}) {
    for (const bool is_scrambled : {false, true}) {
      playWithOneNight([&](Origin& origin, Vault& vault, const std::string&) {
        for (uint64_t file = kFiles; file < 2 * kFiles; ++file) origin.write(file, size);
        const std::string last_good = origin.night();
        vault.pull(origin);
        SegmentCache cache(origin.store, origin.repository.sealer());
        SnapshotReader before(cache, origin.repository.load(origin.newest()));
        // They keep their sizes, times and digests.
        for (uint64_t file = kFiles; file < 2 * kFiles; ++file) {
          ObjectRecord record = before.requireRecord({2, file});
          if (is_scrambled) record.content = before.requireRecord({2, kFiles + (file + 1) % kFiles}).content;
          const ObjectId id{3, file};
          origin.put(kObjectsTable, recordKey({2, file}), {}, /*deleted=*/true);
          origin.put(kObjectsTable, backlinkKey({2, file}, Site::kRoot, Site::nameOf(file)), {}, /*deleted=*/true);
          origin.put(kObjectsTable, recordKey(id), encodeRecord(record));
          origin.put(kObjectsTable, backlinkKey(id, Site::kRoot, Site::nameOf(file)), {});
          origin.put(kNamesTable, nameKey(Site::kRoot, Site::nameOf(file)), encodeName({id, FileType::kRegular}));
        }
        origin.night();
        vault.pull(origin);
        EXPECT_EQ(vault.held(), is_scrambled ? std::multiset{last_good} : std::multiset<std::string>());
      });
    }
  }
}

TEST(Vault, WhatComesAfterItsDayTakesThatFromNoEarlierArrivalEvenInACopy) {
  constexpr int64_t kDay = 86400;
  constexpr int64_t kNoon = 1705320000;
  std::vector<SnapshotInfo> vault{arrived({.id = "first", .started = {kNoon - kDay}}, {}, {kNoon - kDay}, true)};
  vault.push_back(arrived({.id = "good", .started = {kNoon}}, vault.back(), {kNoon + 9}, true));
  vault.push_back(arrived({.id = "junk", .started = {kNoon + 60}}, vault.back(), {kNoon + 9 * kDay}, true));
  vault.push_back(arrived({.id = "older", .started = {kNoon - kDay + 60}}, vault.back(), {kNoon + 10 * kDay}, true));
  std::vector<SnapshotInfo> copy = vault;
  for (SnapshotInfo& info : copy) info = arrived(info, {}, {kNoon + 11 * kDay}, false);
  EXPECT_EQ(copy.back().arrival->dated, vault.back().arrival->dated);
  for (const auto& snapshots : {vault, copy})
    EXPECT_THAT(applyPolicy({{0, 0, 30}}, snapshots, {kNoon + 11 * kDay})[1], ElementsAre("earlier daily"));
}

TEST(Vault, AFirstPullThatIsGivenUpAfterItsFirstSnapshotLetsTheRestFollow) {
  simulate(1, [] {
    Origin origin;
    Vault vault;
    // As an extract does, the first uses only some of the pack.
    origin.write(0, 500);
    origin.write(1, 500);
    origin.amend = [&](Snapshot& snapshot) {
      RowBuffer rows;
      BufferedSink sink(snapshot.info.id);
      rows.add({recordKey({2, 1}), {}, 9, /*deleted=*/true});
      append(snapshot.tables[kObjectsTable], rows.drain(origin.repository.sealer(), sink));
    };
    origin.publish();
    origin.amend = [](Snapshot& snapshot) {
      std::erase_if(snapshot.tables[kObjectsTable], [](const Segment& each) { return each.deletions > 0; });
    };
    const std::string whole = origin.publish();
    vault.store.before = [&](std::string_view call, const std::string& key) {
      if (call == "put" && key.find("manifests/" + whole) != std::string::npos) fail(Fault::kUsage, "killed");
    };
    EXPECT_FALSE(tolerate(Fault::kUsage, [&] { vault.pull(origin); }));
    vault.store.before = [](auto, auto&) {};
    ASSERT_EQ(vault.repository.snapshots().size(), 1);
    vault.pull(origin);
    EXPECT_TRUE(vault.read(vault.repository.findSnapshot(whole)) == origin.saved.at(whole));
  });
}

TEST(Vault, ExtractsRaiseNoAlarmAndNoSourceCanBecomeOne) {
  for (const bool from_the_start : {true, false}) {
    simulate(1, [&] {
      Origin origin;
      Vault vault;
      for (const bool is_extract : {from_the_start, true}) {
        origin.write(0, 500);
        origin.amend = [&](Snapshot& snapshot) { snapshot.info.extract_of = is_extract ? "other" : ""; };
        origin.publish();
        vault.pull(origin);
      }
      EXPECT_THAT(vault.held(), IsEmpty());
      EXPECT_EQ(vault.repository.snapshots().size(), from_the_start ? 2 : 1);
    });
  }
}

TEST(Vault, AFloodAfterWeeksOfSilenceCountsAsOneNight) {
  playWithOneNight([](Origin& origin, Vault& vault, const std::string&) {
    std::vector<std::string> good;
    for (int day = 1; day < kDaysKept; ++day) {
      sleepFor(24h);
      good.push_back(origin.night());
      vault.pull(origin);
    }
    sleepFor(30 * 24h);
    origin.flood(-25, 25);
    vault.pull(origin);
    forget(vault.repository, kPolicy);
    for (const std::string& id : good) EXPECT_TRUE(vault.has(id));
  });
}

TEST(Vault, TooMuchThatIsNewStoresNoContentsAndLeavesNothingAfterPrune) {
  playWithOneNight([](Origin& origin, Vault& vault, const std::string&) {
    const auto stored = [&] { return std::pair(listKeys(vault.store, "packs/"), listKeys(vault.store, "segments/")); };
    const auto before = stored();
    origin.rewriteAll(2000);
    vault.guards.most_new_bytes = 10'000;
    EXPECT_EQ(counter(vault.pull(origin), kSegmentsCopied), 0);
    vault.guards.most_new_bytes = 2000 * 500 - 1;
    const uint64_t needed = counter(vault.pull(origin), kNewBytes);
    EXPECT_THAT(needed, testing::AllOf(testing::Gt(2000 * 500 + 10'000), testing::Lt(2000 * 600)));
    vault.guards.most_new_bytes = needed - 1;
    EXPECT_EQ(counter(vault.pull(origin), kTooMuchNew), 1);
    EXPECT_EQ(vault.repository.snapshots().size(), 1);
    EXPECT_EQ(stored().first, before.first);
    vault.prune(0);
    EXPECT_EQ(stored(), before);
    ++vault.guards.most_new_bytes;
    EXPECT_EQ(counter(vault.pull(origin), kSnapshotsCopied), 1);
    vault.expectAllRestore();
  });
}

// What the vault must keep and hold, worked out from the snapshots as they arrive.
class Model {
 public:
  void notePull(Vault& vault, int day, bool honest) {
    const Contents head = newest_;
    bool dropped = false;
    bool unsound = false;
    const std::string head_id = arrivals_.empty() ? "" : arrivals_.back().id;
    for (const SnapshotInfo& info : vault.repository.snapshots()) {
      if (info.source != "home" || std::ranges::count(arrivals_, info.id, &Arrival::id) > 0) continue;
      const std::string before = arrivals_.empty() ? "" : arrivals_.back().id;
      arrivals_.push_back({info.id, day, honest});
      newest_ = vault.contentsOf(info);
      // A replay brings records back without their names.
      if (newest_.size() != vault.saved.at(info.id).size() && !std::exchange(unsound, true))
        alarms.insert({head_id, before});
      if (dropsMuch(head, newest_) && !std::exchange(dropped, true)) alarms.insert({head_id, before});
    }
    // A pull that was killed may have placed its holds already.
    std::multiset<std::string> held = vault.held();
    for (const std::string& id : {head_id, arrivals_.empty() ? "" : arrivals_.back().id}) {
      if (held.contains(id) && !whole) alarms.insert(id);
    }
    EXPECT_EQ(held, std::multiset(alarms.begin(), alarms.end()));
    EXPECT_TRUE(arrivals_.empty() || vault.repository.newest("home")->sequence == arrivals_.size());
  }

  void expectKept(Vault& vault, int today) {
    std::set<std::string> kept;
    for (const SnapshotInfo& info : vault.repository.snapshots()) kept.insert(info.id);
    std::set<int> later_days;
    for (size_t i = arrivals_.size(); i-- > 0; later_days.insert(arrivals_[i].day)) {
      const Arrival& arrival = arrivals_[i];
      // Junk may take the place of the last good night.
      const bool stands_for_its_day =
          i + 1 < arrivals_.size() && arrivals_[i + 1].honest && arrival.day != arrivals_[0].day;
      const bool stays = today - arrival.day < 7 || alarms.contains(arrival.id) ||
                         (stands_for_its_day && later_days.size() < kDaysKept);
      EXPECT_TRUE(!stays || kept.contains(arrival.id)) << "of day " << arrival.day << " on day " << today;
      expired += kept.contains(arrival.id) ? 0 : 1;
    }
  }

  std::set<std::string> alarms;
  bool whole = true;  // the last pull
  int expired = 0;

 private:
  using Contents = std::map<uint64_t, ContentRef>;
  struct Arrival {
    std::string id;
    int day = 0;
    bool honest = true;
  };

  static bool dropsMuch(const Contents& head, const Contents& later) {
    uint64_t bytes = 0;
    uint64_t dropped_bytes = 0;
    uint64_t dropped_files = 0;
    uint64_t filled = 0;
    uint64_t dropped_filled = 0;
    for (const auto& [file, content] : head) {
      bytes += content.size;
      filled += content.size > 0 ? 1 : 0;
      if (later.contains(file) && (later.at(file) == content || content.size == 0)) continue;
      dropped_bytes += content.size;
      ++dropped_files;
      dropped_filled += content.size > 0 ? 1 : 0;
    }
    return dropped_files * 10 > head.size() || dropped_filled * 10 > filled || dropped_bytes * 10 > bytes;
  }

  std::vector<Arrival> arrivals_;
  Contents newest_;
};

void playWeeks(Counters& seen) {
  constexpr size_t kNights = 10;
  const size_t honest_nights = 3 + randomNumber() % kNights;
  Origin origin;
  Vault vault;
  Model model;
  int day = 0;
  for (size_t night = 0; night < kNights; ++night) {
    const bool honest = night < honest_nights;
    if (night > 0)
      randomNumber() % 4 == 0 ? origin.changeSome(kFiles)
                              : origin.write(randomNumber() % kFiles, randomNumber() % 3000);
    const std::string id = night == 0 ? origin.rewriteAll() : origin.night();
    if (randomNumber() % 4 == 0) placeHold(origin.repository, origin.newest(), "for ever", /*is_alarm=*/true);
    if (!honest) attack(origin, id);
    if (honest && randomNumber() % 2 == 0) {
      origin.keepLast(1);
      origin.prune(0);
    }
    const auto fault =
        pullBesideUpkeep(origin, vault, randomNumber() % 3 == 0 ? std::optional(randomNumber() % 16) : std::nullopt);
    const bool refused = fault && fault != Fault::kUsage;
    EXPECT_FALSE(honest && refused) << "night " << night;
    EXPECT_TRUE(!honest || fault || vault.read(vault.repository.findSnapshot(id)) == origin.saved.at(id));
    ++seen[refused ? "refused" : fault ? "killed" : honest ? "honest" : "taken"];
    model.whole = !fault;
    model.notePull(vault, day, honest);
    vault.expectUnchanged();

    const int pause = randomNumber() % 3 == 0 ? static_cast<int>(2 + randomNumber() % 12) : 1;
    sleepFor(pause * 24h);
    day += pause;
    forget(vault.repository, kPolicy);
    model.expectKept(vault, day);
  }
  vault.prune(0);
  vault.expectUnchanged();
  seen["alarms"] += model.alarms.size();
  seen["expired"] += model.expired;
}

TEST(Vault, WhatHasArrivedStaysUnchangedAndLeavesOnlyByItsOwnClock) {
  const WarningListener quiet([](const std::string&) {});
  const char* seeds = std::getenv("SHEAF_PRUNE_SEEDS");
  Counters seen;
  for (uint64_t seed = 0; seed < (seeds != nullptr ? std::stoull(seeds) : 40) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] { EXPECT_NO_THROW(playWeeks(seen)); });
  }
  for (const char* each : {"refused", "killed", "honest", "taken", "alarms", "expired"})
    EXPECT_GT(seen[each], 0) << each;
}

}  // namespace
}  // namespace sheaf::hostile
