// Runs that are told to close at random moments, under churn, night after night.

#include "backup/night.h"
#include "backup/night/long_rescan.h"
#include "support/lost_oracle.h"

namespace sheaf {
namespace {

// The files that stay as they are, inside the root, through one run; and all the ways that have led to them.
class Untouched {
 public:
  explicit Untouched(const MemoryFilesystem& filesystem) : filesystem_(filesystem) {
    for (const auto& [id, object] : filesystem.objects()) {
      if (object.attributes.type == FileType::kRegular) files_[id] = {object};
    }
    look();
  }

  void look() {
    for (auto each = files_.begin(); each != files_.end();) {
      auto& [id, file] = *each;
      const MemoryFilesystem::Object* now = filesystem_.find(id);
      const bool same = now != nullptr && now->version == file.was.version && now->places == file.was.places &&
                        now->attributes == file.was.attributes && now->writers == 0;
      each = same && climb(id, file) ? std::next(each) : files_.erase(each);
    }
  }

  // Without a log, what is below a directory that moves is promised less.
  void check(const SnapshotRows& rows, bool logged) const {
    for (const auto& [id, file] : files_) {
      if (!logged && file.ways.size() != file.first_ways) continue;
      const auto covers = [&](const Note& note) {
        if (!lackOf(note).isPending()) return false;
        return note.id == id || std::ranges::any_of(file.ways, [&](const Place& place) {
                 return place.parent == note.id || place == note.place;
               });
      };
      if (std::ranges::any_of(rows.notes, covers)) continue;
      SCOPED_TRACE(formatId(id));
      ASSERT_TRUE(rows.records.contains(id) && rows.backlinks.contains(id));
      EXPECT_FALSE(rows.records.at(id).old);
      EXPECT_EQ(rows.records.at(id).version, file.was.version);
      const auto vouched = [&](const Place& place) { return !isPending(rows, place); };
      EXPECT_LE(std::ranges::count_if(rows.backlinks.at(id), vouched), std::ssize(file.was.places));
    }
  }

 private:
  struct File {
    MemoryFilesystem::Object was;
    std::set<Place> ways;
    size_t first_ways = 0;
  };

  // The name itself, or a directory above it in the snapshot.
  static bool isPending(const SnapshotRows& rows, const Place& place) {
    const auto covers = [&](const Note& note) {
      return lackOf(note).isPending() && (note.place == place || note.id == place.parent);
    };
    if (std::ranges::any_of(rows.notes, covers)) return true;
    return place.parent != rows.root && isPending(rows, *rows.backlinks.at(place.parent).begin());
  }

  bool climb(ObjectId id, File& file) const {
    const bool inside = reachesRoot(id, file.ways);
    if (file.first_ways == 0) file.first_ways = file.ways.size();
    return inside;
  }

  bool reachesRoot(ObjectId id, std::set<Place>& ways) const {
    if (id == kRoot) return true;
    const std::set<Place>& places = filesystem_.find(id)->places;
    ways.insert(places.begin(), places.end());
    const auto inside = [&](const Place& place) { return reachesRoot(place.parent, ways); };
    return !places.empty() && std::ranges::count_if(places, inside) == std::ssize(places);
  }

  const MemoryFilesystem& filesystem_;
  std::map<ObjectId, File> files_;
};

void closeAtRandom(MemorySite& site, MemoryFilesystem& filesystem, uint64_t& incomplete) {
  std::mt19937_64& random = filesystem.random;
  if (random() % 3 == 0) site.parameters.first = {"b/a"};
  change(filesystem, kGrowingMix, 20 + random() % 150);
  const uint64_t churn_percent = std::array{0, 3, 30}[random() % 3];
  LostOracle lost;
  // Without a lasting log, the nights of one look are judged as one run.
  std::optional<Oracle> watcher;
  std::optional<Untouched> files;
  bool goes_on = false;
  Time rescan_began;
  for (int number = 0; number < 6 && !testing::Test::HasFailure(); ++number) {
    SCOPED_TRACE(testing::Message() << "night " << number);
    Night::Plan plan{.begin = random() % 150, .loses_source = random() % 8 == 0};
    plan.hurry = plan.begin + random() % 60;
    const Oracle& oracle = goes_on ? *watcher : watcher.emplace(filesystem);
    Untouched& untouched = goes_on ? *files : files.emplace(filesystem);
    sleepFor(1s);
    if (!goes_on) rescan_began = wallClock();
    Night night(site, plan);
    const SnapshotInfo info = night.run([&] {
      if (random() % 100 >= churn_percent) return;
      // No log shows a file that is opened before its reader is registered.
      ChurnMix mix = kEvenMix;
      if (!night.opened) mix.hold = 0;
      filesystem.change(mix);
      untouched.look();
    });
    // Only a snapshot that says that it is of an earlier night is judged so.
    EXPECT_EQ(info.newest_time.has_value(), goes_on);
    EXPECT_TRUE(goes_on ? info.time() == rescan_began : info.time() >= rescan_began);
    EXPECT_EQ(oracle.check(site.repository, info), "");
    EXPECT_THAT(site.repository.load(info).facts.rescan_reason, testing::Not(testing::HasSubstr("audit")));
    const SnapshotRows rows(site.repository, info);
    EXPECT_EQ(info.verdict == Verdict::kIncomplete,
              std::ranges::any_of(rows.notes, [](const Note& note) { return lackOf(note).isPending(); }));
    const bool logged = filesystem.options.logged && !goes_on;
    untouched.check(rows, logged);
    EXPECT_EQ(lost.check(site.repository, info, rows, oracle), "");
    goes_on = readHandover(site.repository.load(info)).rescan_progress.open;
    incomplete += info.verdict == Verdict::kIncomplete;
    for (uint64_t changes = random() % 20; changes > 0; --changes) {
      filesystem.change(kEvenMix);
      untouched.look();
    }
    // What takes the source away also closes its files.
    if (filesystem.options.logged && (plan.loses_source || random() % 8 == 0)) filesystem.dropReaders(0);
    site.parameters.first = random() % 3 == 0 ? std::vector<Bytes>{"a/b", "c"} : std::vector<Bytes>{};
    site.parameters.rescan = random() % 12 == 0;
  }
  watcher.reset();
  backUp(site);
}

// Returns how many of its nights were incomplete.
uint64_t runSeed(uint64_t seed) {
  const MemoryFilesystem::Options options{.large_share = 0.15,
                                          .logged = seed % 4 != 0,
                                          .persistent = seed % 4 != 1 || seed % 8 == 1,
                                          .page_entries = 1 + seed % 3,
                                          .all_recent = seed % 5 == 0};
  uint64_t incomplete = 0;
  onSite(seed, options,
         [&](MemorySite& site, MemoryFilesystem& filesystem) { closeAtRandom(site, filesystem, incomplete); });
  return incomplete;
}

TEST(Closing, EachUntouchedFileIsThereOrPendingAndTheLastNightIsExact) {
  uint64_t incomplete = 0;
  for (const uint64_t seed : seeds(300)) {
    incomplete += runSeed(seed);
    if (HasFailure()) break;
  }
  EXPECT_GT(incomplete, 0);
}

TEST(Closing, WithSeedsThatHaveFoundFaults) {
  for (const uint64_t seed :
       {575, 605, 2160, 4074, 6430, 7060, 7202107, 9416403, 9201353, 9300350, 9415289, 40004715, 172000856})
    runSeed(seed);
}

TEST(Closing, ShortNightsAddUpAndReadNothingTwice) {
  for (const bool logged : {true, false}) {
    const auto fill = [](MemoryFilesystem& filesystem) {
      for (int directory = 0; directory < 8; ++directory) {
        const ObjectId parent = makeFiles(filesystem, {kRoot, std::to_string(directory)}, 4);
        filesystem.make({parent, "large"}, FileType::kRegular, true);
      }
    };
    uint64_t needed = 0;
    onSite(1, {.logged = logged, .page_entries = 64}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      fill(filesystem);
      needed = counter(backUp(site).counters, "bytes_read");
    });
    onSite(1, {.logged = logged, .page_entries = 64}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      fill(filesystem);
      uint64_t read = 0;
      int nights = 0;
      for (Verdict verdict = Verdict::kIncomplete; verdict != Verdict::kComplete; ++nights) {
        ASSERT_LT(nights, 40);
        // With no log, each night begins with a rescan.
        Night night(site, {.begin = logged ? 20U : 20U + 10 * nights});
        verdict = night.run([] {}).verdict;
        read += counter(night.counters, "bytes_read");
      }
      EXPECT_GT(nights, 3);
      EXPECT_EQ(read, needed);
      backUp(site);
    });
  }
}

}  // namespace
}  // namespace sheaf
