#include <gtest/gtest.h>

#include <filesystem>

#include "engine/uploader.h"
#include "repository/pack.h"
#include "table/buffered_sink.h"

namespace sheaf {
namespace {

class BundleTest : public testing::Test, public Host {
 protected:
  std::unique_ptr<Process> startWalker() override { return nullptr; }
  Network& network() override { return tcpNetwork(); }
  void notify(const Notice& /*notice*/) override { ++warnings_; }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  void addPack(Uploader& uploader, size_t blocks) {
    PackBuilder pack(sealer_, {1, 1, static_cast<uint32_t>(packs_.size())});
    for (size_t i = 0; i < blocks; ++i) pack.add(randomBytes(kMiB + 1));
    packs_.emplace_back(pack.finish());
    uploader.addPack({packKey(pack.pack()), packs_.back()}, "0000000000000001");
  }

  size_t count(const std::string& folder) {
    size_t objects = 0;
    store_->list(folder, [&](const Store::Entry&) { ++objects; });
    return objects;
  }

  std::filesystem::path folder_ = std::filesystem::temp_directory_path() / ("bundles-" + randomName());
  std::unique_ptr<Store> store_ = openStore(folder_);
  Sealer sealer_{{Bytes(32, 'k')}};
  Reachability reachability_{*this};
  std::vector<Bytes> packs_;
  size_t warnings_ = 0;
};

TEST_F(BundleTest, PacksOfAllSizesLieWhereTheirRowsSay) {
  runFibers([&] {
    Uploader uploader(*store_, reachability_, 1);
    for (const size_t blocks : {1, 6, 2, 3, 7, 1}) addPack(uploader, blocks);
    BufferedSink sink;
    const Table rows = uploader.closeBundles(sealer_, 1).drain(sealer_, sink);
    ASSERT_TRUE(uploader.awaitDurable(uploader.mark()));
    EXPECT_EQ(count("packs/"), 1U);
    sink.storeIn(*store_);

    SegmentCache cache(*store_, sealer_);
    TableReader table(cache, rows);
    for (uint32_t number = 0; number < packs_.size(); ++number) {
      const auto place = decode<PackPlace>(table.get(packRowKey({1, 1, number})).value());
      EXPECT_EQ(store_->get(place.bundle).size(), place.bundle_size);
      EXPECT_TRUE(store_->getRange(place.bundle, place.offset, packs_[number].size()) == packs_[number]);
    }
  });
}

TEST_F(BundleTest, OneWhoseDraftIsLostIsNeverCalledDurable) {
  runFibers([&] {
    Uploader uploader(*store_, reachability_, 1);
    addPack(uploader, 6);
    const auto hasDraft = [&] {
      std::error_code error;
      const std::filesystem::recursive_directory_iterator files(folder_, error);
      return std::any_of(begin(files), end(files), [](const auto& entry) { return entry.is_regular_file(); });
    };
    while (!hasDraft()) sleepFor(1ms);
    std::filesystem::remove_all(folder_ / "~drafts");
    uploader.closeBundles(sealer_, 1);
    EXPECT_FALSE(uploader.awaitDurable(uploader.mark()));
    EXPECT_EQ(warnings_, 1U);
    EXPECT_EQ(count("packs/"), 0U);

    uploader.discard();
    addPack(uploader, 1);
    uploader.closeBundles(sealer_, 1);
    EXPECT_TRUE(uploader.awaitDurable(uploader.mark()));
    EXPECT_EQ(count("packs/"), 1U);
  });
}

}  // namespace
}  // namespace sheaf
