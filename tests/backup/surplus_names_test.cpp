// No file has more names than links, unless it is pending or errors hide them.

#include "backup/night.h"

namespace sheaf {
namespace {

// A file with two links, on a mount whose rescan takes several nights.
class LinkedFile {
 public:
  explicit LinkedFile(MemorySite& site) : site_(site), filesystem_(site.filesystem) {
    mount(site, Trust::Ids::kStable);
    for (int level = 0; level < 4; ++level) levels_.push_back(makeFiles(filesystem_, {levels_.back(), "sub"}, 8));
    file_ = filesystem_.make({kRoot, "one"}, FileType::kRegular);
    filesystem_.link(file_, {kRoot, "two"});
    sleepFor(1h);
    backUp(site);
    filesystem_.write(file_);
  }

  void moveLink(size_t from, size_t to) {
    const std::set<Place>& places = filesystem_.find(file_)->places;
    const Place link = *std::ranges::find(places, levels_[from], &Place::parent);
    filesystem_.rename(link, {levels_[to], fmt::format("link{}", ++moves_)});
    filesystem_.write(file_);
  }

  // Closes after `calls`. Before the call `at` comes the event.
  Verdict night(uint64_t calls, uint64_t at = 0, const std::function<void()>& event = {}) {
    sleepFor(24h);
    uint64_t made = 0;
    const SnapshotInfo info = Night(site_, {calls, calls}).run([&] {
      sleepFor(1s);
      if (++made == at) event();
    });
    const SnapshotRows rows(site_.repository, info);
    const auto is_pending = [&](const Note& note) { return note.id == file_ && lackOf(note).isPending(); };
    if (std::ranges::none_of(rows.notes, is_pending)) EXPECT_LE(rows.backlinks.at(file_).size(), 2);
    EXPECT_TRUE(rows.contents.contains(file_));
    if (filesystem_.at({kRoot, "two"})) EXPECT_EQ(rows.at({"two"}), file_);
    return info.verdict;
  }

 private:
  MemorySite& site_;
  MemoryFilesystem& filesystem_;
  std::vector<ObjectId> levels_{kRoot};
  ObjectId file_;
  int moves_ = 0;
};

void withLinkedFile(const std::function<void(LinkedFile&)>& body) {
  onSite(1, {.logged = false, .page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem&) {
    LinkedFile file(site);
    body(file);
  });
}

TEST(SurplusNames, ALinkIsMetAheadOfTheRescanAndVanishesBeforeItIsRead) {
  for (const uint64_t calls : {45, 1000}) {
    for (uint64_t at = 1; at < 60 && !HasFailure(); ++at) {
      SCOPED_TRACE(testing::Message() << calls << " calls, moves at " << at);
      withLinkedFile([&](LinkedFile& file) {
        ASSERT_EQ(file.night(20), Verdict::kIncomplete);
        file.moveLink(0, 3);
        file.night(calls, at, [&] {
          file.moveLink(0, 0);
          file.moveLink(3, 3);
        });
      });
    }
  }
}

TEST(SurplusNames, APendingFileLeavesAllItsNames) {
  for (uint64_t calls = 10; calls < 60 && !HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    withLinkedFile([&](LinkedFile& file) {
      ASSERT_EQ(file.night(20), Verdict::kIncomplete);
      file.moveLink(0, 3);
      file.night(calls);
      file.moveLink(0, 0);
      file.moveLink(3, 0);
      file.night(1000);
    });
  }
}

TEST(SurplusNames, TheRescanHasPassedTheNameThatIsGoneAndEachNightIsCut) {
  for (uint64_t calls = 20; calls < 50 && !HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    withLinkedFile([&](LinkedFile& file) {
      ASSERT_EQ(file.night(20), Verdict::kIncomplete);
      file.moveLink(0, 3);
      for (int nights = 0; file.night(calls) == Verdict::kIncomplete; ++nights) ASSERT_LT(nights, 12);
    });
  }
}

TEST(SurplusNames, ANightLosesTheLogThatHasTheMove) {
  onSite(1, {.persistent = false, .page_entries = 64, .width = 1}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId file = filesystem.make({kRoot, "one"}, FileType::kRegular);
    filesystem.link(file, {kRoot, "two"});
    const ObjectId deep = makeFiles(filesystem, {makeFiles(filesystem, {kRoot, "home"}, 1), "deep"}, 1);
    filesystem.failing = [&](ObjectId id) {
      if (id == deep && filesystem.at({kRoot, "one"})) filesystem.rename({kRoot, "one"}, {deep, "moved"});
      return false;
    };
    Night night(site, {.begin = UINT64_MAX - 1});
    const SnapshotInfo info = night.run([&] {
      if (night.row != "walk/damaged") return;
      filesystem.dropReaders(0);
      night.beginWindDown();
    });
    const SnapshotRows rows(site.repository, info);
    ASSERT_EQ(rows.backlinks.at(file).size(), 3);
    const auto is_pending = [&](const Note& note) { return note.id == file && lackOf(note).isPending(); };
    EXPECT_TRUE(std::ranges::any_of(rows.notes, is_pending));
    EXPECT_TRUE(rows.contents.contains(file));
  });
}

// A night that has no time for a file does not know its count either.
TEST(SurplusNames, ErrorsHideAPendingFileOnTheNextNightWhichHasNoLog) {
  int met = 0;
  for (int scene = 0; scene < 48; ++scene) {
    SCOPED_TRACE(scene);
    onSite(1, {.page_entries = 64, .width = 1}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId home = makeFiles(filesystem, {kRoot, "home"}, 0);
      const ObjectId file = filesystem.make({home, "one"}, FileType::kRegular);
      filesystem.link(file, {home, "two"});
      filesystem.failing = [&](ObjectId id) { return id == file; };
      Night night(site, {.begin = UINT64_MAX - 1});
      night.after_stage = [&] { filesystem.write(file); };
      const SnapshotRows first(site.repository, night.run([&] {
        if (night.calls() > scene / 2U) scene % 2 == 0 ? night.beginWindDown() : night.closeNow();
      }));
      const auto is_pending = [&](const Note& note) { return note.id == file && lackOf(note).isPending(); };
      if (std::ranges::none_of(first.notes, is_pending) || first.backlinks.at(file).size() < 2) return;
      met += first.records.at(file).attributes.links == 0 ? 1 : 0;
      sleepFor(23h);
      filesystem.options.logged = false;
      filesystem.failing = [&](ObjectId id) { return id == home; };
      describeAs(site, [](SourceInfo& info) { info.trust.ids = Trust::Ids::kStable; });
      const SnapshotRows rows(site.repository, site.backUp().info);
      EXPECT_EQ(rows.backlinks.at(file).size(), 2);
      EXPECT_EQ(rows.records.at(file).attributes.links, 2);
    });
  }
  EXPECT_GT(met, 0);
}

// With a log or without, and with each name in turn as the one that stays.
void withThreeDirectories(const std::function<void(MemorySite&, const std::vector<ObjectId>&)>& body) {
  for (const int variant : {0, 1, 2, 3}) {
    SCOPED_TRACE(variant);
    onSite(1, {.logged = variant < 2}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      std::vector<ObjectId> directories;
      for (const char* name : {"x", "y", "z"}) directories.push_back(makeFiles(filesystem, {kRoot, name}, 0));
      if (variant % 2 == 1) std::swap(directories[1], directories[2]);
      body(site, directories);
    });
  }
}

TEST(SurplusNames, ACountDoesNotChooseAmongNamesThatErrorsHide) {
  withThreeDirectories([](MemorySite& site, const std::vector<ObjectId>& directories) {
    MemoryFilesystem& filesystem = site.filesystem;
    const ObjectId file = filesystem.make({directories[0], "f"}, FileType::kRegular);
    for (const size_t i : {1, 2}) filesystem.link(file, {directories[i], "f"});
    backUp(site);
    filesystem.remove({directories[1], "f"});
    filesystem.failing = [&](ObjectId id) { return id == directories[1] || id == directories[2]; };
    for (int night = 0; night < 2; ++night) {
      const SnapshotRows rows(site.repository, backUp(site, Verdict::kPartial).info);
      EXPECT_TRUE(rows.names.contains({directories[2], "f"}));
    }
    filesystem.failing = [](ObjectId) { return false; };
    backUp(site);
  });
}

TEST(SurplusNames, AnOldCountTakesNoNameThatAnErrorHides) {
  withThreeDirectories([](MemorySite& site, const std::vector<ObjectId>& directories) {
    MemoryFilesystem& filesystem = site.filesystem;
    const ObjectId file = filesystem.make({directories[1], "f"}, FileType::kRegular);
    backUp(site);
    filesystem.link(file, {directories[2], "f"});
    filesystem.failing = [&](ObjectId id) { return id == directories[1] || id == file; };
    const SnapshotRows rows(site.repository, backUp(site, Verdict::kPartial).info);
    EXPECT_TRUE(rows.names.contains({directories[1], "f"}));
    filesystem.failing = [](ObjectId) { return false; };
    backUp(site);
  });
}

TEST(SurplusNames, ACountOfOneDoesNotChooseAmongFailedLookups) {
  withThreeDirectories([](MemorySite& site, const std::vector<ObjectId>& directories) {
    MemoryFilesystem& filesystem = site.filesystem;
    const ObjectId file = filesystem.make({directories[1], "f"}, FileType::kRegular);
    filesystem.link(file, {directories[2], "f"});
    backUp(site);
    filesystem.remove({directories[1], "f"});
    filesystem.failing = [&](ObjectId id) { return id == directories[1] || id == directories[2]; };
    const SnapshotRows rows(site.repository, backUp(site, Verdict::kPartial).info);
    EXPECT_TRUE(rows.names.contains({directories[2], "f"}));
    filesystem.failing = [](ObjectId) { return false; };
    backUp(site);
  });
}

}  // namespace
}  // namespace sheaf
