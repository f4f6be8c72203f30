// No file has more names than links, unless it is listed as pending.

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

}  // namespace
}  // namespace sheaf
