// What every ledger must do. tests/system/stores/test_backends.py runs this on etcd, through SHEAF_TEST_LEDGER.

#include <set>

#include "base/retry.h"
#include "ledger/ledger.h"
#include "store/fixtures.h"

namespace sheaf {
namespace {

using Version = Ledger::Version;
constexpr Version kAbsent = Ledger::kAbsent;

class LedgerContract : public testing::TestWithParam<std::string> {
 protected:
  std::unique_ptr<Ledger> open(const std::string& scope) const {
    const char* server = std::getenv("SHEAF_TEST_LEDGER");
    return GetParam() == "memory" ? makeMemoryLedger() : openLedger(server != nullptr ? server : scratch_.path, scope);
  }

  ScratchPath scratch_;
  std::string scope_ = randomName();
  std::unique_ptr<Ledger> ledger_ = open(scope_);
};

TEST_P(LedgerContract, SwapsOnlyFromTheCurrentVersion) {
  runFibers([&] {
    EXPECT_EQ(ledger_->get("a").version, kAbsent);
    EXPECT_FALSE(ledger_->swap("a", 5, ""));
    const Version first = ledger_->swap("a", kAbsent, "one").value();
    EXPECT_FALSE(ledger_->swap("a", kAbsent, "other"));
    const Version second = ledger_->swap("a", first, "two").value();
    EXPECT_FALSE(ledger_->swap("a", first, "other"));
    const Version third = ledger_->swap("a", second, "three").value();
    EXPECT_FALSE(ledger_->swap("a", first, "other"));
    EXPECT_FALSE(ledger_->swap("a", third + 1, "other"));
    EXPECT_EQ(ledger_->get("a").bytes, "three");
    EXPECT_EQ(ledger_->get("a").version, third);
  });
}

TEST_P(LedgerContract, DecidesARepeatedSwapTheSameWay) {
  runFibers([&] {
    const Version first = ledger_->swap("a", kAbsent, "one").value();
    EXPECT_EQ(ledger_->swap("a", kAbsent, "one"), first);
    const Version second = ledger_->swap("a", first, "two").value();
    EXPECT_EQ(ledger_->swap("a", first, "two"), second);
    EXPECT_EQ(ledger_->get("a").version, second);
  });
}

TEST_P(LedgerContract, KeepsAnyBytes) {
  runFibers([&] {
    Version version = kAbsent;
    for (const size_t size : {0, 1, 2, 3, 4, 500'000}) {
      const Bytes bytes = randomBytes(size) + Bytes(size % 3, '\0');
      version = ledger_->swap("a", version, bytes).value();
      EXPECT_TRUE(ledger_->get("a").bytes == bytes) << size;
    }
  });
}

TEST_P(LedgerContract, NeverRepeatsAVersionOfARemovedKey) {
  runFibers([&] {
    std::set<Version> seen;
    for (int life = 0; life < 5; ++life) {
      const Version first = ledger_->swap("a/b", kAbsent, "one").value();
      for (const Version old : seen) EXPECT_FALSE(ledger_->swap("a/b", old, "late"));
      const Version second = ledger_->swap("a/b", first, "two").value();
      EXPECT_TRUE(seen.insert(first).second && seen.insert(second).second);
      ledger_->remove("a/b");
      ledger_->remove("a/b");
      EXPECT_FALSE(ledger_->swap("a/b", second, "late"));
      EXPECT_EQ(ledger_->get("a/b").version, kAbsent);
    }
  });
}

TEST_P(LedgerContract, ListsOneFolderOfOneScope) {
  runFibers([&] {
    for (const char* key : {"a", "a/x", "a/x/y", "a.b/z", "a0/z"}) ledger_->swap(key, kAbsent, key).value();
    const auto values = ledger_->list("a/");
    ASSERT_EQ(values.size(), 2);
    EXPECT_EQ(values.at("a/x/y").bytes, "a/x/y");
    EXPECT_EQ(values.at("a/x").version, ledger_->get("a/x").version);
    EXPECT_EQ(ledger_->list("").size(), 5);
    EXPECT_TRUE(ledger_->list("b/").empty());
    EXPECT_TRUE(open(scope_.substr(0, 8))->list("").empty());
  });
}

TEST_P(LedgerContract, ListsMoreThanAPage) {
  constexpr size_t kKeys = 2100;
  runFibers([&] {
    parallelFor(kKeys, 64, [&](size_t i) { ledger_->swap(fmt::format("shards/{}", i), kAbsent, "x").value(); });
    EXPECT_EQ(ledger_->list("shards/").size(), kKeys);
  });
}

TEST_P(LedgerContract, HasOneWinnerForEachVersion) {
  runFibers([&] {
    std::set<Version> replaced;
    parallelFor(8, 8, [&](size_t) {
      for (int i = 0; i < 40; ++i) {
        const Version seen = persist([&] { return ledger_->get("a").version; });
        yield();
        const Bytes mine = randomName();
        if (persist([&] { return ledger_->swap("a", seen, mine); })) EXPECT_TRUE(replaced.insert(seen).second);
      }
    });
    EXPECT_GE(replaced.size(), 30);
  });
}

INSTANTIATE_TEST_SUITE_P(, LedgerContract, testing::ValuesIn(kindsToTest("SHEAF_TEST_LEDGER")),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace sheaf
