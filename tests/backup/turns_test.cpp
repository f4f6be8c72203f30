// The order of a night without a log whose rescan is long.

#include "backup/night.h"
#include "browse/projects.h"

namespace sheaf {
namespace {

constexpr int kProjects = 24;

class TurnSite {
 public:
  explicit TurnSite(MemorySite& site) : site_(site) {
    mount(site, Trust::Ids::kStable);
    for (int number = 0; number < kProjects; ++number) {
      tops.push_back(makeFiles(site.filesystem, {kRoot, std::to_string(number)}, 1));
      for (int directory = 0; directory < 2; ++directory)
        makeFiles(site.filesystem, {tops.back(), fmt::format("d{}", directory)}, 2);
    }
    sleepFor(1h);
    backUp(site);
    Night night(site, {.begin = 100'000});
    night.run([&] { rescan += night.row.starts_with("walk"); });
  }

  SnapshotInfo night(uint64_t calls, const std::function<void()>& between_calls = [] {}) {
    sleepFor(24h);
    began = wallClock();
    Night night(site_, {.begin = calls, .hurry = calls});
    last_ = night.run([&] {
      sleepFor(1s);
      between_calls();
    });
    has_read = counter(night.counters, "bytes_read") > 0;
    return last_;
  }

  ProjectRow row(int number) { return projectNamed(readProjects(site_.repository, last_), std::to_string(number)).row; }

  // In nights, of all but the first.
  int64_t greatestAge() {
    Time oldest = began;
    for (const auto& [path, row] : readProjects(site_.repository, last_)) {
      if (path != "0") oldest = std::min(oldest, row.saved.value());
    }
    return (began.seconds - oldest.seconds) / (24h / 1s);
  }

  std::vector<ObjectId> tops;
  uint64_t rescan = 0;  // in calls
  Time began;
  bool has_read = false;

 private:
  MemorySite& site_;
  SnapshotInfo last_;
};

void onTurnSite(const std::function<void(TurnSite&, MemoryFilesystem&)>& body) {
  onSite(1, {.logged = false, .page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    TurnSite turns(site);
    body(turns, filesystem);
  });
}

TEST(Turns, ADropAndTheOthersEditsBothGainEveryNight) {
  for (const auto [nights_of_rescan, most_age] : {std::pair(0.3, 0), {0.8, 2}, {1.8, 5}}) {
    onTurnSite([&](TurnSite& site, MemoryFilesystem& filesystem) {
      const auto calls = static_cast<uint64_t>(static_cast<double>(site.rescan) / nights_of_rescan);
      const ObjectId drop = makeFiles(filesystem, {site.tops[0], "drop"}, 0);
      for (uint64_t number = 0; number < 6; ++number) {
        const ObjectId file = filesystem.make({drop, std::to_string(number)}, FileType::kRegular, true);
        const_cast<MemoryFilesystem::Object*>(filesystem.find(file))->attributes.size = calls / 2 * kChunkBytes;
      }
      int nights = 0;
      int idle = 0;
      int64_t age = 0;
      do {
        ASSERT_LT(++nights, 16) << "the drop is six nights of work";
        site.night(calls);
        idle += !site.has_read;
        age = std::max(age, site.greatestAge());
      } while (site.row(0).pending > 0);
      EXPECT_LE(age, most_age) << nights_of_rescan;
      EXPECT_LE(idle, nights_of_rescan > 1) << "only before the rescan has come to the drop";
    });
  }
}

TEST(Turns, AProjectIsProvedAsOfItsTurnThoughItChangesEveryDay) {
  onTurnSite([](TurnSite& site, MemoryFilesystem& filesystem) {
    std::set<int> proved;
    for (int night = 0; night < 4; ++night) {
      for (const ObjectId top : site.tops) filesystem.make({top, fmt::format("new{}", night)}, FileType::kRegular);
      site.night(site.rescan * 2 / 5);
      for (int number = 0; number < kProjects; ++number) {
        if (site.row(number).proved && site.row(number).saved >= site.began) proved.insert(number);
      }
    }
    EXPECT_GE(proved.size(), kProjects - 3 * 2) << "all but the batches in which a night has ended";
  });
}

TEST(Turns, AChangeAfterTheNightOfItsTurnHasBegunCostsAProjectItsProof) {
  for (const bool by_day : {false, true}) {
    onTurnSite([&](TurnSite& site, MemoryFilesystem& filesystem) {
      const auto change_all = [&] {
        for (const ObjectId top : site.tops) {
          for (const char* name : {"d0", "d1"}) filesystem.chgrp(filesystem.at({top, name}));
        }
      };
      int judged = 0;
      site.night(site.rescan / 6);
      for (int night = 0; night < 5; ++night) {
        std::set<int> open;
        for (int number = 0; number < kProjects; ++number) {
          if (site.row(number).pending > 0 && (!by_day || site.row(number).turn_began)) open.insert(number);
        }
        if (by_day) change_all();
        bool changed = by_day;
        site.night(site.rescan / 6, [&] { std::exchange(changed, true) ? void() : change_all(); });
        for (const int number : open) {
          judged += site.row(number).pending == 0 && !site.row(number).proved;
          // By day, its open turn may have listed those directories already.
          EXPECT_TRUE(by_day || !site.row(number).proved);
        }
      }
      EXPECT_GT(judged, 0) << by_day;
    });
  }
}

}  // namespace
}  // namespace sheaf
