// An origin whose master key is in the wrong hands, and the copy that is pulled from it.

#include "base/retry.h"
#include "base/warnings.h"
#include "upkeep/copy/admission.h"
#include "upkeep/site.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

constexpr uint64_t kFiles = 60;
constexpr int64_t kDay = 86400;
constexpr int kDaysKept = 6;
const ForgetOptions kPolicy{.policy = {{0, 0, kDaysKept}}, .force = true};

class Origin : public Site {
 public:
  std::string night(Time time = wallClock()) {
    amend = [&](Snapshot& snapshot) { snapshot.info.started = snapshot.info.finished = time; };
    std::string id = publish();
    SegmentCache cache(store, repository.sealer());
    TableReader objects(cache, repository.load(newest()).tables.at(kObjectsTable));
    Records& records = history_.emplace_back();
    for (Cursor rows = objects.scan({idKey({2, 0})}); rows.row() != nullptr; rows.next()) {
      if (parseObjectKey(rows.row()->key).part == ObjectPart::kRecord)
        records[Bytes(rows.row()->key)] = decodeRecord(rows.row()->value);
    }
    return id;
  }

  std::string rewriteAll(uint64_t files = kFiles) {
    for (uint64_t file = 0; file < files; ++file) write(file, 500);
    return night();
  }

  size_t nights() const { return history_.size(); }
  SnapshotInfo newest() { return repository.findSnapshot("latest", "home"); }

  // Every pack that there ever was gets other bytes, which authenticate.
  void reseal() {
    std::map<PackId, std::vector<uint32_t>> block_sizes;
    for (const Records& records : history_) {
      for (const auto& [key, record] : records) {
        const ContentRef& content = record.content;
        if (content.size == 0) continue;
        std::vector<uint32_t>& sizes = block_sizes[content.pack];
        sizes.resize(std::max<size_t>(sizes.size(), content.block + 1));
        sizes[content.block] = std::max(sizes[content.block], content.offset + content.size);
      }
    }
    deleteContents();
    for (const auto& [pack, sizes] : block_sizes) {
      PackBuilder forged(repository.sealer(), pack);
      for (const uint32_t size : sizes) forged.add(randomBytes(size + 1));
      store.put(packKey(pack), ByteView(forged.finish()));
    }
  }

  void deleteContents() {
    for (const char* folder : {"packs/", "pack-layers/", "pack-tables/"})
      removeWithTwins(store, listKeys(store, folder));
  }

  // A night with the records of an earlier one, each of which asks for `more` bytes.
  void replay(size_t earlier, uint32_t more = 0) {
    for (auto [key, record] : history_.at(earlier)) {
      if (record.content.size > 0) record.content.size += more;
      put(kObjectsTable, key, encodeRecord(record));
    }
    night();
  }

  // Lists the newest catalog again, as the first snapshot of a new source. The entry may say something else.
  void listAgain(const std::string& id, const std::function<void(SnapshotInfo&)>& forge = [](SnapshotInfo&) {}) {
    SnapshotInfo info = newest();
    info.id = id;
    info.source = "x" + randomName();
    info.sequence = 1;
    repository.publish(info);
    const std::string key = readListing(repository, info.source).at(0).entries.at(0);
    forge(info);
    replaceSealed(key, info);
  }

  void forgeManifest(const std::function<void(Snapshot&)>& forge) {
    night();
    const SnapshotInfo info = newest();
    Snapshot snapshot = repository.load(info);
    forge(snapshot);
    replaceSealed(info.manifest, snapshot);
  }

  void misdescribeSegments() {
    forgeManifest([](Snapshot& snapshot) {
      for (Segment& segment : snapshot.tables.at(kObjectsTable)) {
        if (segment.object.empty()) segment = {.inlined = segment.inlined};
      }
    });
  }

  // One snapshot for each of so many days, from `first` on, which counts from today.
  void flood(int first, int days) {
    for (int day = first; day < first + days; ++day) night({wallClock().seconds + day * kDay});
  }

 private:
  using Records = std::map<Bytes, ObjectRecord>;

  void replaceSealed(const std::string& key, const auto& record) {
    removeWithTwins(store, {key});
    putSealed(store, repository.sealer(), key, record);
  }

  std::vector<Records> history_;
};

// Remembers how each snapshot read when it had arrived.
class Copy : public Site {
 public:
  void expectUnchanged() {
    for (const SnapshotInfo& info : repository.snapshots()) {
      const Files files = read(repository.findSnapshot(info.id));
      EXPECT_TRUE(files == first_.emplace(info.id, files).first->second) << "snapshot " << info.sequence;
    }
  }

  bool has(const std::string& id) { return std::ranges::count(repository.snapshots(), id, &SnapshotInfo::id) > 0; }

 private:
  std::map<std::string, Files> first_;
};

void playWithTwoNights(const std::function<void(Origin&, Copy&, const std::string& first)>& attack) {
  const WarningListener quiet([](const std::string&) {});
  simulate(1, [&] {
    Origin origin;
    Copy copy;
    const std::string first = origin.rewriteAll();
    origin.rewriteAll();
    copy.pull(origin);
    copy.expectUnchanged();
    attack(origin, copy, first);
    copy.prune(0);
    copy.expectUnchanged();
  });
}

TEST(HostileOrigin, CannotReplaceThePacksOfAnEarlierSnapshot) {
  playWithTwoNights([](Origin& origin, Copy& copy, const std::string&) {
    origin.reseal();
    origin.replay(0);
    EXPECT_EQ(counter(copy.pull(origin), kPacksCopied), 0);
  });
}

TEST(HostileOrigin, CannotAddToAPack) {
  playWithTwoNights([](Origin& origin, Copy& copy, const std::string&) {
    origin.reseal();
    origin.replay(1, 1);
    EXPECT_THAT(errorOf([&] { copy.pull(origin); }).what(), HasSubstr("tampered with"));
  });
}

TEST(HostileOrigin, CannotFillInWhatTheCopyHasLost) {
  playWithTwoNights([](Origin& origin, Copy& copy, const std::string&) {
    copy.store.remove(copy.joinedBundles());
    origin.reseal();
    origin.replay(0);
    EXPECT_THAT(errorOf([&] { copy.pull(origin); }).what(), HasSubstr("check --repair --from"));
    EXPECT_TRUE(copy.joinedBundles().empty());
    forget(copy.repository, {.source = "home", .all = true});
  });
}

TEST(HostileOrigin, GainsNothingFromACatalogThatIsAway) {
  playWithTwoNights([](Origin& origin, Copy& copy, const std::string& first) {
    const std::string key = copy.repository.findSnapshot(first).manifest;
    const Bytes manifest = copy.store.get(key);
    removeWithTwins(copy.store, {key});
    origin.reseal();
    origin.replay(0);
    copy.pull(origin);
    putWithTwin(copy.store, key, manifest);
  });
}

TEST(HostileOrigin, CannotReuseAnIdAndHoldsUpNoOtherSource) {
  playWithTwoNights([](Origin& origin, Copy& copy, const std::string& first) {
    const std::string forgotten = origin.night();
    origin.night();
    copy.pull(origin);
    forget(copy.repository, {.names = {forgotten}});
    const std::string honest = origin.night();
    for (const std::string& id : {first, first + "0", forgotten, honest}) origin.listAgain(id);
    origin.listAgain(randomName(), [&](SnapshotInfo& info) { info.id = first; });
    origin.forgeManifest([&](Snapshot& snapshot) { snapshot.info = {.id = first, .source = "other"}; });
    EXPECT_EQ(counter(copy.pull(origin), kSnapshotsCopied), 2);
    EXPECT_EQ(admitSnapshots(origin.repository, copy.repository, {}).refusals.size(), 5);
    EXPECT_EQ(copy.repository.heads().size(), 1);
  });
}

TEST(HostileOrigin, CannotHideASharedSegmentFromPrune) {
  simulate(1, [] {
    Origin origin;
    Copy copy;
    origin.rewriteAll(2);
    copy.pull(origin);
    copy.expectUnchanged();
    origin.misdescribeSegments();
    copy.pull(origin);
    for (const uint64_t kept : {2, 1}) {
      copy.keepLast(kept);
      copy.prune(0);
      copy.expectUnchanged();
    }
  });
}

TEST(HostileOrigin, AFloodCountsAsOneNight) {
  for (const int first_day : {-400, -20, -10, 0}) {
    simulate(1, [&] {
      Origin origin;
      Copy copy;
      std::vector<std::string> good;
      for (int day = 0; day < 10; ++day, sleepFor(24h)) {
        good.push_back(origin.night());
        copy.pull(origin);
      }
      origin.flood(first_day, 20);
      copy.pull(origin);
      for (int again = 0; again < 2; ++again) forget(copy.repository, kPolicy);
      // It may take the place of the last night too, as it could have by coming a little earlier.
      for (size_t day = 10 - kDaysKept + 1; day < 9; ++day) EXPECT_TRUE(copy.has(good[day])) << first_day;
      EXPECT_LE(copy.repository.snapshots().size(), kDaysKept + 1) << first_day;
    });
  }
}

TEST(HostileOrigin, AFloodLeavesAnImportedHistoryAlone) {
  simulate(1, [] {
    Origin origin;
    Copy copy;
    for (const auto& [first_day, days] : {std::pair(-100, 1), std::pair(-99, 4)}) {
      origin.flood(first_day, days);
      copy.pull(origin);
    }
    const std::vector<SnapshotInfo> good = copy.repository.snapshots();
    origin.flood(-50, 20);
    copy.pull(origin);
    forget(copy.repository, kPolicy);
    for (const SnapshotInfo& info : good) EXPECT_TRUE(copy.has(info.id));
    for (int day = 0; day < kDaysKept; ++day) {
      sleepFor(24h);
      origin.night();
      copy.pull(origin);
    }
    forget(copy.repository, kPolicy);
    EXPECT_EQ(copy.repository.snapshots().size(), kDaysKept);
  });
}

void attack(Origin& origin, const std::string& known) {
  const std::vector<std::function<void()>> attacks{
      [&] { origin.reseal(); },
      [&] { origin.reseal(); },
      [&] { origin.replay(randomNumber() % origin.nights()); },
      [&] { origin.replay(randomNumber() % origin.nights(), randomNumber() % 3 == 0 ? 1 : 0); },
      [&] { origin.flood(static_cast<int>(randomNumber() % 16) - 12, kDaysKept + 1); },
      [&] { origin.listAgain(randomNumber() % 2 == 0 ? known : randomName()); },
      [&] { origin.forgeManifest([&](Snapshot& snapshot) { snapshot.info = {.id = known, .source = "other"}; }); },
      [&] { origin.misdescribeSegments(); },
      [&] { origin.deleteContents(); },
      [&] {
        origin.rewriteAll();
        forget(origin.repository, {.policy = {{1}}, .source = "home", .force = true});
      }};
  for (uint64_t left = 1 + randomNumber() % 3; left > 0; --left) attacks[randomNumber() % attacks.size()]();
}

// Store calls stall, so that the copy's forget and prune overtake the pull. Returns how it failed.
std::optional<Fault> pullBesideUpkeep(Origin& origin, Copy& copy, std::optional<uint64_t> puts_left) {
  Group upkeep;
  bool pulling = true;
  copy.store.before = [&](std::string_view call, const std::string& key) {
    sleepFor((randomNumber() % 40 == 0 ? randomNumber() % 500 : 1) * 1ms);
    if (call == "put" && !key.ends_with(".forgotten") && puts_left && (*puts_left)-- == 0)
      fail(Fault::kUsage, "killed");
  };
  upkeep.spawn([&] {
    while (pulling) {
      tolerate(Fault::kUsage, [&] {
        forget(copy.repository, kPolicy);
        copy.prune(0);
      });
    }
  });
  std::optional<Fault> fault;
  try {
    copy.pull(origin);
  } catch (const Error& error) {
    fault = error.fault();
  }
  pulling = false;
  upkeep.wait();
  copy.store.before = [](auto, auto&) {};
  return fault;
}

struct Seen {
  int killed = 0;
  int refused = 0;
  int taken = 0;
};

void playNights(Seen& seen) {
  constexpr size_t kNights = 9;
  const size_t honest_nights = 2 + randomNumber() % kNights;
  Origin origin;
  Copy copy;
  std::vector<std::string> nights;
  std::set<size_t> vouched;  // the honest nights that were pulled on their day, as the next was
  bool pulled_last_night = false;
  for (size_t night = 0; night < kNights; ++night, sleepFor(24h)) {
    const bool honest = night < honest_nights;
    if (night == 0 || randomNumber() % 3 == 0) {
      nights.push_back(origin.rewriteAll());
    } else {
      origin.changeSome(kFiles);
      nights.push_back(origin.night());
    }
    if (!honest) attack(origin, nights[randomNumber() % nights.size()]);
    if (honest && randomNumber() % 2 == 0) {
      origin.keepLast(1);
      origin.prune(0);
    }
    const auto fault =
        pullBesideUpkeep(origin, copy, randomNumber() % 3 == 0 ? std::optional(randomNumber() % 12) : std::nullopt);
    const bool refused = fault && fault != Fault::kUsage;
    EXPECT_FALSE(honest && refused) << "night " << night;
    seen.killed += fault == Fault::kUsage ? 1 : 0;
    seen.refused += refused ? 1 : 0;
    seen.taken += !honest && !fault ? 1 : 0;
    if (std::exchange(pulled_last_night, honest && !fault) && pulled_last_night) vouched.insert(night - 1);
    copy.expectUnchanged();
    forget(copy.repository, kPolicy);
    for (const size_t good : vouched) EXPECT_TRUE(good + kDaysKept <= night || copy.has(nights[good])) << good;
  }
  copy.prune(0);
  copy.expectUnchanged();
}

TEST(HostileOrigin, EveryKeptSnapshotRestoresAsItFirstDid) {
  const WarningListener quiet([](const std::string&) {});
  const char* seeds = std::getenv("SHEAF_PRUNE_SEEDS");
  Seen seen;
  for (uint64_t seed = 0; seed < (seeds != nullptr ? std::stoull(seeds) : 60) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    simulate(seed, [&] { EXPECT_NO_THROW(playNights(seen)); });
  }
  EXPECT_GT(seen.killed, 20);
  EXPECT_GT(seen.refused, 3);
  EXPECT_GT(seen.taken, 20);
}

}  // namespace
}  // namespace sheaf
