// A large file that takes more than one night.

#include "backup/night.h"
#include "repository/sealed_object.h"

namespace sheaf {
namespace {

constexpr uint64_t kChunks = 40;
const uint64_t kBytes = MemoryFilesystem::contents({}, 0, kChunks* kChunkBytes).bytes.size();

ObjectId makeHuge(MemoryFilesystem& filesystem) {
  const ObjectId id = filesystem.make({kRoot, "huge"}, FileType::kRegular, true);
  const_cast<MemoryFilesystem::Object*>(filesystem.find(id))->attributes.size = kChunks * kChunkBytes;
  return id;
}

// Returns the bytes that it has read.
uint64_t shortNight(MemorySite& site) {
  Night night(site, {.begin = 20});
  EXPECT_EQ(night.run([] {}).verdict, Verdict::kIncomplete);
  EXPECT_GT(counter(night.counters, "bytes_read"), 0);
  return counter(night.counters, "bytes_read");
}

// What a source says of its files, as one on sshfs does.
struct Doubts {
  bool second_read = true;  // no version proves that the chunks of a file belong together
  bool settled = true;
  uint32_t mounting = 0;             // the low half of each version
  std::optional<uint64_t> other_at;  // the chunk there reads otherwise than it will later, under the same version
  uint64_t lasting_bits = UINT64_MAX << 32;
  bool unhashed = false;
  uint64_t compares_up_to = UINT64_MAX;  // the rest fails
};

class Doubtful final : public Source {
 public:
  Doubtful(MemoryFilesystem& filesystem, const Doubts& doubts)
      : filesystem_(filesystem), inner_(makeMemorySource(filesystem)), doubts_(doubts) {}

  const SourceInfo& info() const override { return inner_->info(); }
  ChangeLog* changeLog() override { return nullptr; }
  uint64_t operations() const override { return inner_->operations(); }
  Throttle& throttle() override { return inner_->throttle(); }
  Outcome openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) override {
    return inner_->openDirectory(handle, directory);
  }
  Outcome capture(const Handle& handle, FileType type, const CaptureRequest& request, Capture& capture) override {
    const Outcome outcome = inner_->capture(handle, type, request, capture);
    if (capture.attributes.type != FileType::kRegular) return outcome;
    capture.needs_second_read = doubts_.second_read;
    capture.settled = doubts_.settled;
    capture.version = capture.version << 32 | doubts_.mounting;
    capture.lasting_bits = doubts_.lasting_bits;
    capture.unhashed = doubts_.unhashed;
    return outcome;
  }
  Outcome read(const Handle& handle, std::optional<uint64_t> version, Span range, Contents& contents,
               uint64_t& next_data) override {
    if (version) *version >>= 32;
    const Outcome outcome = inner_->read(handle, version, range, contents, next_data);
    if (outcome.ok() && doubts_.other_at == range.offset) contents.bytes.data()[0] ^= 1;
    return outcome;
  }
  // A night's length is counted in calls of the filesystem, and this makes none.
  Outcome readUncapped(const Handle& handle, std::optional<uint64_t> /*version*/, Span range, Contents& contents,
                       uint64_t& /*next_data*/) override {
    contents = MemoryFilesystem::contents(handle.id, filesystem_.find(handle.id)->version, kChunkBytes);
    contents.spans[0].offset = range.offset;
    if (doubts_.other_at == range.offset) contents.bytes.data()[0] ^= 1;
    return range.offset < doubts_.compares_up_to ? Outcome{} : Outcome{Outcome::kFailed, EIO};
  }

 private:
  MemoryFilesystem& filesystem_;
  const std::unique_ptr<Source> inner_;
  const Doubts doubts_;
};

struct Nights {
  uint64_t read = 0;
  bool settled = false;
};

// Short ones, until the file is saved. `day` says what each night finds.
Nights saveInShortNights(const std::function<Doubts(uint32_t night)>& day) {
  Nights nights;
  onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    const ObjectId huge = makeHuge(filesystem);
    SnapshotInfo info{.verdict = Verdict::kIncomplete};
    for (uint32_t number = 0; info.verdict != Verdict::kComplete; ++number) {
      ASSERT_LT(number, 30);
      site.make_source = [&](MemoryFilesystem& each) { return std::make_unique<Doubtful>(each, day(number)); };
      Night night(site, {.begin = 20});
      info = night.run([] {});
      nights.read += counter(night.counters, "bytes_read");
    }
    const SnapshotRows rows(site.repository, info);
    EXPECT_TRUE(rows.contents.at(huge) ==
                MemoryFilesystem::contents(huge, filesystem.find(huge)->version, kChunks * kChunkBytes));
    EXPECT_TRUE(rows.with_unused_chunks.empty());
    nights.settled = rows.records.at(huge).settled;
  });
  return nights;
}

TEST(Unfinished, NightsShareBothReadingsOfAFile) {
  const Nights nights = saveInShortNights([](uint32_t night) { return Doubts{.mounting = night}; });
  EXPECT_EQ(nights.read, 2 * kBytes);
  EXPECT_TRUE(nights.settled);
}

TEST(Unfinished, AFileThatWasYoungInItsSecondReadingIsSavedAndNotSettled) {
  uint32_t last = 0;
  const auto young = [&](uint32_t night) {
    last = night;
    return Doubts{.settled = false};
  };
  EXPECT_EQ(saveInShortNights(young).read, 2 * kBytes);
  EXPECT_FALSE(saveInShortNights([&](uint32_t night) { return Doubts{.settled = night >= last}; }).settled);
}

TEST(Unfinished, OnlyWhatWasReadWhileAFileWasYoungIsReadAgain) {
  const Nights nights = saveInShortNights([](uint32_t night) { return Doubts{night == 0, night > 0}; });
  EXPECT_GT(nights.read, kBytes);
  EXPECT_LT(nights.read, kBytes + kBytes / 2);
  EXPECT_TRUE(nights.settled);
}

TEST(Unfinished, AChunkThatAnEarlierNightHasReadOtherwiseIsNotKept) {
  for (const bool always_twice : {false, true}) {
    saveInShortNights([&](uint32_t night) {
      return night == 0 ? Doubts{.settled = false, .other_at = 0} : Doubts{.second_read = always_twice};
    });
  }
}

TEST(Unfinished, AFileThatNoVersionTellsIsSavedInTheEnd) {
  EXPECT_EQ(saveInShortNights([](uint32_t night) { return Doubts{.mounting = night, .unhashed = true}; }).read,
            2 * kBytes);
}

TEST(Unfinished, WhatAnEarlierNightHasConfirmedOfSuchAFileDoesNotCount) {
  saveInShortNights([](uint32_t night) {
    if (night >= 10) return Doubts{.mounting = night, .unhashed = true};
    return Doubts{.mounting = night, .other_at = 0, .unhashed = true, .compares_up_to = 5 * kChunkBytes};
  });
}

TEST(Unfinished, AnErrorCostsNoChunkThatWasRead) {
  for (const int failures : {1, 1000}) {
    onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
      const ObjectId huge = makeHuge(filesystem);
      uint64_t read = shortNight(site);
      filesystem.failing = [&, calls = 0](ObjectId id) mutable {
        calls += id == huge;
        return id == huge && calls > 8 && calls <= 8 + failures;
      };
      read += counter(site.backUp().counters, "bytes_read");
      filesystem.failing = [](ObjectId) { return false; };
      EXPECT_EQ(read + counter(backUp(site).counters, "bytes_read"), kBytes);
    });
  }
}

TEST(Unfinished, ChunksThatTheStoreHasLostAreReadAgain) {
  onSite(1, {.logged = false}, [](MemorySite& site, MemoryFilesystem& filesystem) {
    makeHuge(filesystem);
    shortNight(site);
    site.store->remove(listKeys(*site.store, "packs/"));
    const uint64_t read = shortNight(site);
    EXPECT_EQ(read + counter(backUp(site).counters, "bytes_read"), kBytes);
  });
}

}  // namespace
}  // namespace sheaf
