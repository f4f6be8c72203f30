// What every store must do. tests/system/stores/test_backends.py runs this on MinIO, through SHEAF_TEST_STORE.

#include <map>

#include "base/retry.h"
#include "store/fixtures.h"
#include "store/store.h"

namespace sheaf {
namespace {

using Sizes = std::map<std::string, uint64_t>;

class StoreContract : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    const char* server = std::getenv("SHEAF_TEST_STORE");
    store_ = GetParam() == "memory" ? makeMemoryStore()
                                    : openStore(server != nullptr ? server + ('/' + randomName()) : scratch_.path);
  }

  Sizes listed(const std::string& folder) {
    Sizes sizes;
    store_->list(folder, [&](const Store::Entry& entry) { EXPECT_TRUE(sizes.emplace(entry.key, entry.size).second); });
    return sizes;
  }

  // It begins anew if the parts are lost, as they are once one has had no answer. Only a spoiling proxy excuses that.
  void uploadTo(const std::string& key, const std::function<void(Upload&)>& add_parts) {
    const int most_losses = std::getenv("SHEAF_TEST_SPOILT") != nullptr ? 8 : 0;
    const auto write = [&] {
      const std::unique_ptr<Upload> upload = store_->begin(key);
      add_parts(*upload);
      upload->commit();
    };
    for (int losses = 0; !tolerate(Fault::kNotFound, write); ++losses) ASSERT_LT(losses, most_losses);
  }

  ScratchPath scratch_;
  std::unique_ptr<Store> store_;
};

TEST_P(StoreContract, PutIfAbsentLeavesWhatIsThere) {
  runFibers([&] {
    EXPECT_TRUE(store_->putIfAbsent("config", "first"));
    EXPECT_TRUE(store_->putIfAbsent("config", "first"));
    EXPECT_FALSE(store_->putIfAbsent("config", "second"));
    EXPECT_EQ(store_->get("config"), "first");
  });
}

TEST_P(StoreContract, TellsTheSizeOfAnObject) {
  runFibers([&] {
    for (const size_t size : {size_t{0}, size_t{1}, 3 * kMiB + 5}) {
      const std::string key = "packs/run/" + std::to_string(size);
      EXPECT_EQ(faultOf([&] { store_->size(key); }), Fault::kNotFound);
      store_->put(key, Bytes(size, 'x'));
      EXPECT_EQ(store_->size(key), size);
      EXPECT_EQ(store_->get(key).size(), size);
    }
  });
}

TEST_P(StoreContract, StartsEmpty) {
  runFibers([&] {
    EXPECT_EQ(faultOf([&] { store_->get("config"); }), Fault::kNotFound);
    EXPECT_EQ(faultOf([&] { store_->getRange("a/b", 0, 1); }), Fault::kNotFound);
    EXPECT_EQ(faultOf([&] { store_->getRange("a/b", 0, 0); }), Fault::kNotFound);
    EXPECT_EQ(listed(""), Sizes());
    EXPECT_EQ(listed("a/"), Sizes());
  });
}

TEST_P(StoreContract, ShowsAnUploadOnlyOnceItIsCommitted) {
  runFibers([&] {
    store_->put("config", "x");
    Bytes whole;
    uploadTo("packs/run/a", [&](Upload& upload) {
      whole.clear();
      for (const size_t size : {Upload::kLeastPartBytes + 1, Upload::kLeastPartBytes, size_t{3}}) {
        const Bytes part = randomBytes(size);
        upload.append(part);
        whole.resize(roundUp(whole.size(), upload.alignment()));
        whole += part;
      }
      EXPECT_EQ(listed("packs/"), Sizes());
    });
    EXPECT_TRUE(store_->get("packs/run/a") == whole);

    const std::unique_ptr<Upload> aborted = store_->begin("packs/run/b");
    aborted->append("x");
    aborted->abort();
    EXPECT_EQ(listed("packs/").size(), 1U);
  });
}

TEST_P(StoreContract, TakesEvenPartsInAnyOrderAndInPieces) {
  runFibers([&] {
    store_->put("config", "x");
    const size_t size = store_->begin("packs/run/a")->evenPartBytes();
    const Bytes whole = randomBytes(2 * size + 3 * kMiB);
    if (size == 0) store_->put("packs/run/a", whole);
    const auto putParts = [&](Upload& upload) {
      parallelFor(3, 3, [&](size_t i) {
        const ByteView part = ByteView(whole).substr((2 - i) * size, size);
        upload.putPart(2 - i, std::array{part.substr(0, 7), part.substr(7, kMiB), part.substr(kMiB + 7)});
      });
    };
    if (size > 0) uploadTo("packs/run/a", putParts);
    EXPECT_TRUE(store_->get("packs/run/a") == whole);
    for (const size_t offset : {size_t{5}, whole.size() - 2 * kMiB})
      EXPECT_TRUE(store_->getBulk("packs/run/a", offset, 2 * kMiB).view() == ByteView(whole).substr(offset, 2 * kMiB));
    EXPECT_EQ(faultOf([&] { store_->getBulk("packs/run/a", whole.size() - kMiB, 2 * kMiB); }), Fault::kDamaged);
    EXPECT_EQ(faultOf([&] { store_->getBulk("packs/run/b", 0, 2 * kMiB); }), Fault::kNotFound);
  });
}

TEST_P(StoreContract, ReturnsObjectsOfEverySize) {
  runFibers([&] {
    for (const size_t size : {size_t{0}, size_t{1}, 64 * kKiB, 8 * kMiB, 11 * kMiB + 4097}) {
      const Bytes bytes = randomBytes(size);
      const std::string key = fmt::format("packs/run/{}", size);
      store_->put(key, bytes);
      EXPECT_TRUE(store_->get(key) == bytes) << size;
      EXPECT_TRUE(store_->getRange(key, size / 3, size / 2) == bytes.substr(size / 3, size / 2)) << size;
    }
  });
}

TEST_P(StoreContract, BearsARepeatedPut) {
  runFibers([&] {
    store_->put("a", "same");
    store_->put("a", "same");
    EXPECT_EQ(listed(""), (Sizes{{"a", 4}}));
  });
}

TEST_P(StoreContract, PurgesOneObject) {
  runFibers([&] {
    for (const char* key : {"a", "a", "ab"}) store_->put(key, "same");
    EXPECT_TRUE(store_->purge("a"));
    EXPECT_EQ(listed(""), (Sizes{{"ab", 4}}));
  });
}

TEST_P(StoreContract, CallsAShortObjectDamaged) {
  runFibers([&] {
    store_->put("a", "0123456789");
    EXPECT_EQ(store_->getRange("a", 9, 1), "9");
    EXPECT_EQ(store_->getRange("a", 10, 0), "");
    using Range = std::pair<uint64_t, uint64_t>;
    for (const Range& range : {Range{9, 2}, {10, 1}, {99, 1}, {0, UINT64_MAX}, {UINT64_MAX, 2}, {1, 4 * kGiB}}) {
      EXPECT_EQ(faultOf([&] { store_->getRange("a", range.first, range.second); }), Fault::kDamaged) << range.first;
    }
  });
}

TEST_P(StoreContract, ListsOneFolderAtAnyDepth) {
  runFibers([&] {
    for (const char* key : {"a/x", "a/b/c/y", "a.b/z", "ab/z", "top"}) store_->put(key, key);
    EXPECT_EQ(listed("a/"), (Sizes{{"a/x", 3}, {"a/b/c/y", 7}}));
    EXPECT_EQ(listed("").size(), 5);
  });
}

TEST_P(StoreContract, ListsAndRemovesMoreThanAPage) {
  runFibers([&] {
    std::vector<std::string> keys(1100);
    parallelFor(keys.size(), 100, [&](size_t i) { store_->put(keys[i] = fmt::format("many/{}/{}", i % 3, i), "x"); });
    EXPECT_EQ(listed("many/").size(), keys.size());
    std::vector<std::string> paged;
    for (std::optional<std::string> after = "many/0/0"; after;) {
      after = store_->listSome("many/", *after, 1, [&](const Store::Entry& entry) { paged.push_back(entry.key); });
    }
    EXPECT_EQ(paged.size(), keys.size() - 1);
    EXPECT_EQ(std::set(paged.begin(), paged.end()).size(), paged.size());
    const std::string kept = std::exchange(keys[7], "many/never/written");
    store_->remove(keys);
    store_->remove({});
    EXPECT_EQ(listed(""), (Sizes{{kept, 1}}));
    EXPECT_EQ(faultOf([&] { store_->get(keys.back()); }), Fault::kNotFound);
  });
}

TEST_P(StoreContract, WritesIntoAFolderThatIsBeingEmptied) {
  runFibers([&] {
    parallelFor(4, 4, [&](size_t writer) {
      for (int i = 0; i < 25; ++i) {
        const std::string key = fmt::format("a/b/{}-{}", writer, i);
        store_->put(key, key);
        EXPECT_EQ(store_->get(key), key);
        store_->remove({key});
      }
    });
  });
}

TEST_P(StoreContract, EndsEveryWriteWhileOthersGoOn) {
  runFibers([&] {
    constexpr size_t kSlow = 4;
    Group writes;
    for (size_t i = 0; i < kSlow; ++i) writes.spawn([this, i] { store_->put(fmt::format("slow/{}", i), "x"); });
    for (int i = 0; writes.size() > 0 && i < 400; ++i) {
      sleepFor(50ms);
      store_->put(fmt::format("quick/{}", i), "x");
    }
    EXPECT_EQ(listed("slow/").size(), kSlow);
  });
}

TEST_P(StoreContract, RefusesKeysThatCouldLeaveIt) {
  runFibers([&] {
    for (const char* key : {"", "../a", "a/../b", "/a", "a//b", "a/", "A", "a?b", "a b"}) {
      EXPECT_EQ(faultOf([&] { store_->put(key, "x"); }), Fault::kDamaged) << key;
      EXPECT_EQ(faultOf([&] { store_->get(key); }), Fault::kDamaged) << key;
      EXPECT_EQ(faultOf([&] { store_->remove({key}); }), Fault::kDamaged) << key;
    }
  });
}

TEST_P(StoreContract, WorksOnAfterACancelledCall) {
  runFibers([&] {
    const Bytes bytes = randomBytes(16 * kMiB);
    within(1ms, [&] { store_->put("big", bytes); });
    store_->put("small", "x");
    EXPECT_EQ(store_->get("small"), "x");
    if (listed("").contains("big")) EXPECT_TRUE(store_->get("big") == bytes);
  });
}

INSTANTIATE_TEST_SUITE_P(, StoreContract, testing::ValuesIn(kindsToTest("SHEAF_TEST_STORE")),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace sheaf
