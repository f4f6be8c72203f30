#include <gmock/gmock.h>

#include "base/driver.h"
#include "browse/file_reader.h"
#include "browse/id_listing.h"
#include "browse/snapshot_diff.h"
#include "browse/tree_walk.h"
#include "repository/contents.h"
#include "support/memory_site.h"

namespace sheaf {
namespace {

using testing::ElementsAre;

constexpr ObjectId kRoot = MemoryFilesystem::kRoot;

struct Browser {
  explicit Browser(MemorySite& site)
      : cache(*site.store, site.repository.sealer()),
        contents(*site.store, site.repository.sealer()),
        snapshot(cache, site.repository.load(site.backUp().info)) {}

  std::vector<Bytes> paths(bool records) {
    std::vector<Bytes> all;
    walkTree(snapshot, kRoot, {}, {.records = records}, [&](const Bytes& path, const SnapshotEntry&) {
      all.push_back(path);
      return true;
    });
    return all;
  }

  SegmentCache cache;
  ContentReader contents;
  SnapshotReader snapshot;
};

void simulate(const std::function<void()>& body) { runFibers(*makeVirtualDriver(1), body); }

TEST(Browse, PathsAreMadeNormal) {
  EXPECT_EQ(normalPath("/a//./b/../c/"), "a/c");
  EXPECT_EQ(normalPath("."), "");
  EXPECT_THROW(normalPath("a/../.."), Error);
  EXPECT_TRUE(pathWithin("a/b", "a"));
  EXPECT_FALSE(pathWithin("ab", "a"));
}

TEST(Browse, AWalkOfManyPagesIsInOrderAndHidesWhatWasNeverRead) {
  simulate([] {
    MemorySite site(1, {.page_entries = 500});
    std::set<Bytes> expected;
    std::set<ObjectId> unreadable;
    for (int i = 0; i < 6000; ++i) {
      const Bytes name = fmt::format("{:05}", i * 7919 % 10007);
      const ObjectId id = site.filesystem.make({kRoot, name}, i % 100 == 0 ? FileType::kDirectory : FileType::kRegular);
      if (i % 100 == 0) site.filesystem.make({id, "x"}, FileType::kRegular);
      if (i % 100 == 0) expected.insert(name + "/x");
      i % 100 == 1 ? void(unreadable.insert(id)) : void(expected.insert(name));
    }
    site.filesystem.failing = [&](ObjectId id) { return unreadable.contains(id); };
    Browser browser(site);
    EXPECT_THAT(browser.paths(true), testing::ElementsAreArray(expected));
    EXPECT_THAT(browser.paths(false), testing::ElementsAreArray(expected));
    for (const Bytes& path : expected) ASSERT_EQ(browser.snapshot.pathOf(browser.snapshot.resolve(path).id), path);

    std::string whole;
    std::string parts;
    const auto entries = [](ByteView text) {
      text.remove_prefix(text.find('\n') + 1);
      return std::string(text.substr(0, text.rfind("end\t")));
    };
    listById(browser.snapshot, KeyRange{}, [&](ByteView text) { whole += text; });
    for (size_t i = 0; i < 7; ++i) {
      std::string part;
      listById(browser.snapshot, idPart(browser.snapshot, i, 7), [&](ByteView text) { part += text; });
      parts += entries(part);
    }
    EXPECT_TRUE(parts == entries(whole));
    EXPECT_THAT(whole, testing::EndsWith("end\t6061\t6060\n"));
  });
}

TEST(Browse, AnyRangeOfASparseFileReadsRight) {
  simulate([] {
    MemorySite site(1, {});
    const ObjectId id = site.filesystem.make({kRoot, "large"}, FileType::kRegular, true);
    Browser browser(site);
    const MemoryFilesystem::Object& object = *site.filesystem.find(id);
    const Contents contents = MemoryFilesystem::contents(id, object.version, object.attributes.size);
    Bytes whole(object.attributes.size, '\0');
    overlay(contents, 0, whole);
    const ObjectRecord record = browser.snapshot.requireRecord(id);
    std::vector<uint64_t> offsets{0, kChunkBytes - 1, kChunkBytes, 2 * kChunkBytes + 1, whole.size()};
    for (const Span& span : contents.spans) offsets.insert(offsets.end(), {span.offset, span.offset + span.size - 1});
    for (const uint64_t offset : offsets) {
      for (const uint64_t size : {uint64_t{1}, kChunkBytes + 7, UINT64_MAX}) {
        EXPECT_TRUE(readRange(browser.snapshot, browser.contents, id, record, {offset, size}) ==
                    whole.substr(std::min(offset, whole.size()), size))
            << offset << " " << size;
      }
    }
  });
}

std::vector<std::string> differences(Browser& before, Browser& after, const Table& candidates) {
  std::vector<std::string> lines;
  TableReader reader(after.cache, candidates);
  diffSnapshots(before.snapshot, after.snapshot, after.contents, reader, {}, [&](const Difference& difference) {
    lines.push_back(fmt::format("{} {}", differenceName(difference.kind), difference.path));
  });
  std::ranges::sort(lines);
  return lines;
}

TEST(Browse, UnsharedSegmentsShowEveryDifference) {
  size_t found = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    simulate([&] {
      MemorySite site(seed, {.names = 8, .large_share = 0.05, .page_entries = 8});
      for (int i = 0; i < 200; ++i) site.filesystem.change(kGrowingMix);
      Browser before(site);
      for (int i = 0; i < 30; ++i) site.filesystem.change(kEvenMix);
      Browser after(site);
      Table all = before.snapshot.snapshot().tables.at(kObjectsTable);
      for (const Segment& segment : after.snapshot.snapshot().tables.at(kObjectsTable)) all.push_back(segment);
      const auto lines =
          differences(before, after, unsharedObjects(before.snapshot.snapshot(), after.snapshot.snapshot()));
      EXPECT_EQ(lines, differences(before, after, all)) << seed;
      EXPECT_THAT(differences(after, after, all), ElementsAre());
      found += lines.size();
    });
  }
  EXPECT_GT(found, 100);
}

}  // namespace
}  // namespace sheaf
