#include "simfs/generator/generator.h"

#include <gtest/gtest.h>
#include <zstd.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "store/fixtures.h"

namespace sheaf::simfs {
namespace {

Shape tarnwick(uint64_t files, Sizes sizes = Sizes::kSmall) { return {3, 5, 4, files, sizes, files / 30, 3}; }

std::vector<uint64_t> sortedSizes(Sizes kind) {
  const Generator generator(tarnwick(1'000'000, kind));
  std::vector<uint64_t> sizes;
  for (uint64_t number = generator.directories(); number < generator.names(); ++number) {
    sizes.push_back(generator.size(generator.entry(number).id));
  }
  std::ranges::sort(sizes);
  return sizes;
}

double shareBelow(const std::vector<uint64_t>& sorted, uint64_t size) {
  return static_cast<double>(std::ranges::lower_bound(sorted, size) - sorted.begin()) / sorted.size();
}

TEST(Generator, EveryNameIsTheChildOfExactlyOneDirectory) {
  std::vector<Shape> shapes{tarnwick(0),    tarnwick(1),   tarnwick(31), tarnwick(5000),
                            tarnwick(5000), tarnwick(900), tarnwick(700)};
  shapes[4].directory_files = shapes[4].fanout = 1;
  shapes[5].big_directory_files = 900;
  shapes[6].name_bytes = 255;
  for (const Shape& shape : shapes) {
    const Generator generator(shape);
    std::set<uint64_t> seen{0};
    std::map<Id, uint32_t> links;
    for (uint64_t number = 0; number < generator.directories(); ++number) {
      const Id directory = generator.entry(number).id;
      for (uint64_t index = 0; index < generator.childCount(directory); ++index) {
        const uint64_t child = generator.child(directory, index);
        const Name name = generator.name(child);
        ASSERT_TRUE(seen.insert(child).second);
        ASSERT_EQ(name.parent, directory);
        ASSERT_EQ(generator.lookUp(directory, name.name), child);
        ASSERT_FALSE(generator.lookUp(directory, name.name + "x"));
        ASSERT_TRUE(shape.name_bytes == 0 || name.name.size() == 255 || name.name == "big");
        ++links[name.entry.id];
      }
    }
    EXPECT_EQ(seen.size(), generator.names());
    for (const auto& [id, count] : links) ASSERT_EQ(generator.attributes(id).links, count);
  }
}

TEST(Generator, TenBillionFilesAreFoundByNumber) {
  const Generator generator(tarnwick(10'000'000'000));
  for (uint64_t number = 1; number < generator.names(); number += 1'000'003) {
    const Name name = generator.name(number);
    ASSERT_EQ(generator.lookUp(name.parent, name.name), number);
    ASSERT_TRUE(generator.holds(name.entry.id));
  }
  const Id big = generator.entry(*generator.lookUp(generator.root(), "big")).id;
  EXPECT_EQ(generator.childCount(big), 333'333'333);
  const Generator::Listing listing(generator, big, 1);
  Bytes name;
  for (uint64_t rank = 0; rank < listing.size(); rank += 99'991) {
    listing.at(rank, name);
    ASSERT_EQ(listing.rankOf(*generator.childIndex(big, name)), rank);
    ASSERT_EQ(listing.firstRankFrom(listing.cookie(rank)), rank);
    ASSERT_EQ(listing.firstRankFrom(listing.cookie(rank) + 1), rank + 1);
  }
}

TEST(Generator, MostDirectoriesHoldTenAndEveryKindOfObjectOccurs) {
  const Generator generator(tarnwick(100'000));
  uint64_t tens = 0;
  std::set<FileType> types;
  std::set<size_t> extents;
  std::set<Bytes> xattrs;
  for (uint64_t number = 0; number < generator.names(); ++number) {
    const Entry entry = generator.entry(number);
    const Attributes attributes = generator.attributes(entry.id);
    tens += entry.type == FileType::kDirectory && generator.childCount(entry.id) == 10 ? 1 : 0;
    types.insert(attributes.type);
    extents.insert(attributes.layout.extents.size());
    for (const Xattr& xattr : attributes.xattrs) xattrs.insert(xattr.name);
  }
  EXPECT_GT(tens, generator.directories() * 6 / 10);
  EXPECT_EQ(types.size(), 7);
  EXPECT_EQ(extents, (std::set<size_t>{0, 1, 3}));
  EXPECT_EQ(xattrs, (std::set<Bytes>{Bytes(kAccessAcl), "user.provenance"}));
}

TEST(Generator, SizesAreAsDocumented) {
  const auto real = sortedSizes(Sizes::kReal);
  EXPECT_NEAR(shareBelow(real, 64 * kKiB), 0.90, 0.005);
  EXPECT_NEAR(std::accumulate(real.begin(), real.end(), 0.0) / real.size(), 2.5e6, 0.25e6);
  const auto small = sortedSizes(Sizes::kSmall);
  EXPECT_NEAR(shareBelow(small, 4 * kKiB), 0.50, 0.005);
  EXPECT_NEAR(shareBelow(small, 64 * kKiB), 0.95, 0.005);
  EXPECT_EQ(small.back(), kMiB);
  const auto tiny = sortedSizes(Sizes::kTiny);
  EXPECT_EQ(tiny.front(), 0);
  EXPECT_EQ(tiny.back(), 256);
}

TEST(Generator, ContentsAreUniqueAndCompressByHalf) {
  const Generator generator(tarnwick(400));
  Bytes all;
  std::set<Bytes> starts;
  for (uint64_t number = generator.directories(); number < generator.directories() + 300; ++number) {
    const Id id = generator.entry(number).id;
    const Bytes bytes(generator.contents(id, {0, UINT64_MAX}).bytes);
    ASSERT_EQ(bytes.size(), generator.size(id));
    if (bytes.size() < 200) continue;
    ASSERT_EQ(generator.contents(id, {37, 131}).bytes, bytes.substr(37, 131));
    ASSERT_TRUE(starts.insert(bytes.substr(0, 8)).second);
    all += bytes;
  }
  Bytes packed(ZSTD_compressBound(all.size()), '\0');
  const size_t size = ZSTD_compress(packed.data(), packed.size(), all.data(), all.size(), 1);
  EXPECT_NEAR(static_cast<double>(all.size()) / size, 2.0, 0.25);
}

TEST(Generator, AShapeThatMakesNoSenseIsRefused) {
  EXPECT_EQ(faultOf([] { Generator({.metadata_servers = 0}); }), Fault::kUsage);
  EXPECT_EQ(faultOf([] { Generator({.files = 5, .big_directory_files = 6}); }), Fault::kUsage);
  EXPECT_EQ(faultOf([] { Generator({.files = UINT64_MAX}); }), Fault::kUsage);
}

}  // namespace
}  // namespace sheaf::simfs
