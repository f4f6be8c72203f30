// A large file that takes more than one night.

#include <gtest/gtest-spi.h>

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

// As on sshfs, no version proves that the chunks of a file belong together.
class ReadTwice final : public Source {
 public:
  explicit ReadTwice(MemoryFilesystem& filesystem) : inner_(makeMemorySource(filesystem)) {}

  const SourceInfo& info() const override { return inner_->info(); }
  ChangeLog* changeLog() override { return nullptr; }
  uint64_t operations() const override { return inner_->operations(); }
  Throttle& throttle() override { return inner_->throttle(); }
  Outcome openDirectory(const Handle& handle, std::unique_ptr<Directory>& directory) override {
    return inner_->openDirectory(handle, directory);
  }
  Outcome capture(const Handle& handle, FileType type, const CaptureRequest& request, Capture& capture) override {
    const Outcome outcome = inner_->capture(handle, type, request, capture);
    capture.needs_second_read = true;
    return outcome;
  }
  Outcome read(const Handle& handle, std::optional<uint64_t> version, Span range, Contents& contents,
               uint64_t& next_data) override {
    return inner_->read(handle, version, range, contents, next_data);
  }

 private:
  const std::unique_ptr<Source> inner_;
};

// A known issue: both readings must fit into one night.
TEST(Unfinished, AFileThatMustBeReadTwiceIsSavedInTheEnd) {
  bool saved = false;
  onSite(1, {.logged = false}, [&](MemorySite& site, MemoryFilesystem& filesystem) {
    site.make_source = [](MemoryFilesystem& each) { return std::make_unique<ReadTwice>(each); };
    makeHuge(filesystem);
    for (int night = 0; night < 20 && !saved; ++night) saved = Night(site, {.begin = 20}).run([] {}).pending == 0;
    backUp(site);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(saved), "saved");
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
