#include "engine/uploader.h"

#include <gtest/gtest.h>

#include "base/driver.h"
#include "repository/pack.h"
#include "store/forwarding.h"

namespace sheaf {
namespace {

// A store that takes a second for each put, and a host that nothing asks for.
class Surroundings : public Store, public Host {
 public:
  void put(const std::string& /*key*/, ByteView /*bytes*/) override {
    most_puts = std::max(most_puts, ++puts_);
    sleepFor(1s);
    --puts_;
  }
  Bytes get(const std::string& /*key*/) override { return {}; }
  Bytes getRange(const std::string& /*key*/, uint64_t /*offset*/, uint64_t /*size*/) override { return {}; }
  uint64_t size(const std::string& /*key*/) override { return 0; }
  void list(const std::string& /*folder*/, const std::function<void(const Entry&)>& /*visit*/) override {}
  void remove(const std::vector<std::string>& /*keys*/) override {}
  size_t requestCostBytes() const override { return 0; }

  std::unique_ptr<Process> startWalker() override { return nullptr; }
  Network& network() override { return tcpNetwork(); }
  void notify(const Notice& /*notice*/) override {}

  size_t most_puts = 0;

 private:
  size_t puts_ = 0;
};

// Each put may hold a thread, and 1,000 jobs on one machine once used up its process ids.
TEST(Uploader, HasFewerPutsUnderWayForFewerWalkers) {
  for (const auto& [walkers, puts] : std::map<size_t, size_t>{{1, 12}, {8, 96}, {32, 96}}) {
    runFibers(*makeVirtualDriver(1), [&] {
      Surroundings surroundings;
      Reachability reachability(surroundings);
      Uploader uploader(surroundings, reachability, walkers);
      for (int i = 0; i < 200; ++i) uploader.add({std::to_string(i), Bytes("x")});
      EXPECT_TRUE(uploader.awaitDurable(uploader.mark()));
      EXPECT_EQ(surroundings.most_puts, puts);
    });
  }
}

TEST(Uploader, HoldsNoMoreThanASlowLinkCarriesInAMinute) {
  struct SlowLink final : Surroundings {
    void put(const std::string& /*key*/, ByteView bytes) override {
      const Budget::Lease turn = link.take();
      sleepFor(static_cast<int64_t>(bytes.size() / kMiB) * 1s);
    }
    Budget link{1};
  };
  runFibers(*makeVirtualDriver(1), [&] {
    SlowLink surroundings;
    Reachability reachability(surroundings);
    Uploader uploader(surroundings, reachability, 8);
    for (int i = 0; i < 100; ++i) uploader.add({std::to_string(i), Bytes(kMiB, 'x')});
    const Instant began = now();
    EXPECT_TRUE(uploader.awaitDurable(uploader.mark()));
    const int64_t seconds = (now() - began) / 1s;
    EXPECT_LE(seconds, 60);
  });
}

// Each connection carries 90 MB/s, and all share one link.
class FarStore : public ForwardingStore {
 public:
  FarStore(Store& inner, double link_rate) : ForwardingStore(inner), link_rate_(link_rate) {}

  std::unique_ptr<Upload> begin(const std::string& key) override { return std::make_unique<FarUpload>(*this, key); }

  size_t most_parts = 0;
  size_t aborts = 0;
  std::optional<size_t> dropped_part;

 private:
  struct FarUpload final : Upload {
    FarUpload(FarStore& store, std::string key) : store(store), key(std::move(key)) {}
    void append(ByteView /*part*/) override { ADD_FAILURE(); }
    size_t evenPartBytes() const override { return kMiB; }
    void putPart(size_t number, std::span<const ByteView> pieces) override {
      store.most_parts = std::max(store.most_parts, ++store.parts_);
      const absl::Cleanup leave = [this] { --store.parts_; };
      const double rate = std::min(90e6, store.link_rate_ / static_cast<double>(store.parts_));
      sleepFor(static_cast<int64_t>(1e6 * kMiB / rate) * 1us + (randomNumber() % 1000) * 1us);
      if (store.dropped_part == number) fail(Fault::kNotFound, "dropped");
      for (const ByteView piece : pieces) parts[number] += piece;
    }
    void commit() override {
      Bytes whole;
      for (const auto& [number, part] : parts) {
        EXPECT_EQ(whole.size(), number * kMiB);
        whole += part;
      }
      store.put(key, whole);
    }
    void abort() override { ++store.aborts; }

    FarStore& store;
    std::string key;
    std::map<size_t, Bytes> parts;
  };

  double link_rate_;
  size_t parts_ = 0;
};

// Returns whether they have arrived.
bool sendPacks(FarStore& store) {
  Surroundings surroundings;
  Reachability reachability(surroundings);
  Uploader uploader(store, reachability, 1);
  Sealer sealer{{Bytes(32, 'k')}};
  Bytes all;
  for (uint32_t number = 0; number < 16; ++number) {
    PackBuilder builder(sealer, {1, 1, number});
    const Bytes block(5 * kMiB + number, static_cast<char>(number));
    builder.addSealed({.stored_size = static_cast<uint32_t>(block.size())}, block);
    Buffer pack = builder.finish();
    all += pack;
    uploader.addPack({packKey(builder.pack()), std::move(pack)}, "0000000000000001");
  }
  uploader.closeBundles(sealer, 1);
  const bool arrived = uploader.awaitDurable(uploader.mark());
  Bytes stored;
  store.list("packs/", [&](const Store::Entry& bundle) { stored += store.get(bundle.key); });
  EXPECT_TRUE(stored == (arrived ? all : ""));
  sleepFor(1s);
  return arrived;
}

// Each bundle has a rest that is too small for a part, and their packs together exceed the uploader's memory.
TEST(Uploader, GivesEachWalkerABundleForTapeAndHoldsNoneUp) {
  runFibers(*makeVirtualDriver(1), [&] {
    constexpr uint64_t kWalkers = 40;
    const std::unique_ptr<Store> memory = makeMemoryStore();
    FarStore store(*memory, 1e10);
    Surroundings surroundings;
    Reachability reachability(surroundings);
    Uploader uploader(store, reachability, kWalkers);
    Sealer sealer{{Bytes(32, 'k')}};
    std::multiset<size_t> hashes;
    for (uint64_t walker = 0; walker <= kWalkers; ++walker) {
      PackBuilder builder(sealer, {1, walker, walker < kWalkers ? 1U << 31 : 0});
      const Bytes block(5 * kMiB, static_cast<char>(walker));
      builder.addSealed({.stored_size = static_cast<uint32_t>(block.size())}, block);
      Buffer pack = builder.finish();
      if (holdsChunks(builder.pack())) hashes.insert(std::hash<ByteView>()(pack));
      uploader.addPack({packKey(builder.pack()), std::move(pack)}, "0000000000000001", /*is_cold=*/true);
    }
    EXPECT_TRUE(uploader.wantsMoreForTape());
    uploader.closeBundles(sealer, 1);
    ASSERT_TRUE(uploader.awaitDurable(uploader.mark()));
    std::multiset<size_t> stored;
    store.list("large/",
               [&](const Store::Entry& bundle) { stored.insert(std::hash<ByteView>()(store.get(bundle.key))); });
    EXPECT_EQ(stored, hashes);
  });
}

TEST(Uploader, SendsMorePartsAtOnceOnlyWhileThatRaisesTheRate) {
  for (const auto& [link_rate, least, most] : {std::tuple(1e10, 28U, 28U), std::tuple(1e8, 3U, 9U)}) {
    runFibers(*makeVirtualDriver(1), [&] {
      const std::unique_ptr<Store> memory = makeMemoryStore();
      FarStore store(*memory, link_rate);
      EXPECT_TRUE(sendPacks(store));
      EXPECT_GE(store.most_parts, least);
      EXPECT_LE(store.most_parts, most);
    });
  }
}

TEST(Uploader, AbortsABundleOfWhichAPartIsDropped) {
  runFibers(*makeVirtualDriver(1), [&] {
    const std::unique_ptr<Store> memory = makeMemoryStore();
    FarStore store(*memory, 1e10);
    store.dropped_part = 20;
    EXPECT_FALSE(sendPacks(store));
    EXPECT_EQ(store.aborts, 1U);
  });
}

}  // namespace
}  // namespace sheaf
