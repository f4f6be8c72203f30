// What a first audit reads, and stores as a twin.

#include "engine/partition.h"
#include "table/model.h"
#include "table/segment_cache.h"

namespace sheaf {
namespace {

constexpr uint64_t kSoundPage = 16 * kKiB;

// A run's cache that has the pages of one segment which begin in `held`.
struct SomePages final : SharedReads {
  std::optional<Bytes> read(const SegmentRead& read) override {
    if (!held(read.offset)) return std::nullopt;
    return bytes.substr(read.offset, read.size);
  }

  Bytes bytes;
  std::function<bool(uint64_t offset)> held = [](uint64_t) { return true; };
};

void withSegment(const std::function<void(Model&, SomePages&, const Segment&)>& test) {
  simulate(1, [&] {
    Model model(1);
    model.store.request_cost = kSoundPage;
    for (uint64_t i = 0; i < 3000; ++i) model.add({Model::numberKey(i), randomBytes(60)});
    model.drain();
    SomePages pages;
    pages.bytes = model.store.get(model.table.at(0).object);
    model.cache.state().shared = &pages;
    test(model, pages, model.table.at(0));
  });
}

TEST(FetchSound, AsksTheStoreOnlyForWhatTheRunsCacheLacks) {
  withSegment([](Model& model, SomePages& pages, const Segment& segment) {
    EXPECT_EQ(fetchSound(model.cache, segment), pages.bytes);
    EXPECT_EQ(model.store.reads, 0);
    pages.held = [&](uint64_t offset) { return offset > segment.size / 4 && offset < segment.size * 3 / 4; };
    EXPECT_EQ(fetchSound(model.cache, segment), pages.bytes);
    EXPECT_EQ(model.store.reads, 2);
    EXPECT_LT(model.store.bytes_read, segment.size / 2 + 2 * kSoundPage);
    pages.held = [](uint64_t) { return false; };
    EXPECT_EQ(fetchSound(model.cache, segment), pages.bytes);
    EXPECT_EQ(model.store.reads, 3);
  });
}

TEST(FetchSound, PassesOnNoWrongByteOfTheCacheOrTheStore) {
  withSegment([](Model& model, SomePages& pages, const Segment& segment) {
    const Bytes sound = pages.bytes;
    model.store.put(twinKey(segment.object), sound);
    for (uint64_t from_end = 1; from_end <= sound.size(); from_end += 1 + from_end / 4) {
      SCOPED_TRACE(from_end);
      pages.bytes = sound;
      pages.bytes[sound.size() - from_end] ^= 1;
      model.store.replace(segment.object, sound);
      EXPECT_TRUE(fetchSound(model.cache, segment) == sound);
      model.store.replace(segment.object, pages.bytes);
      EXPECT_THROW(fetchSound(model.cache, segment), Error);
    }
  });
}

// Such are the postings of ten million files.
TEST(InputDepth, NoStageMergesWhatTheRunsCacheServes) {
  withSegment([](Model& model, SomePages& /*pages*/, const Segment& /*segment*/) {
    model.store.request_cost = kMiB;
    const auto merges = [&](uint64_t layer_bytes) {
      Stage stage{.tables = {{0, Table(30, {.object = "layer", .last_key = "z", .size = layer_bytes})}}};
      return planMerges(stage, {0}, inputDepth(model.cache, stage.tables[0]));
    };
    EXPECT_FALSE(merges(800 * kKiB));
    EXPECT_TRUE(merges(8 * kMiB));
    model.cache.state().shared = nullptr;
    EXPECT_TRUE(merges(800 * kKiB));
  });
}

}  // namespace
}  // namespace sheaf
