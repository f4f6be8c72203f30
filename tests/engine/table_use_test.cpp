#include "engine/table_use.h"

#include <gmock/gmock.h>

#include "base/driver.h"
#include "base/fiber.h"
#include "store/store.h"

namespace sheaf {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr TableId kDeclared = 3;
constexpr TableId kOther = 4;
constexpr TableId kOfTheBase = 5;
constexpr uint64_t kBaseStamp = 10;

// Runs a task of a row that declares only kDeclared.
void runTask(const std::function<void(SegmentCache&, const Tables&, Step&)>& task) {
  const std::unique_ptr<Store> store = makeMemoryStore();
  Sealer sealer{{Bytes(32, 'k')}};
  SegmentCache cache(*store, sealer);
  // A segment without keys is never fetched, and is reported all the same.
  const auto table = [](std::string object, uint64_t stamp) {
    return Table{{.object = std::move(object), .min_stamp = stamp, .max_stamp = stamp}};
  };
  const Tables tables{{kDeclared, table("a", kBaseStamp + 1)},
                      {kOther, table("b", kBaseStamp + 1)},
                      {kOfTheBase, table("c", kBaseStamp)}};
  TableUse use({"row", {kDeclared}, {kDeclared}}, tables, kBaseStamp, cache);
  Step step(kBaseStamp + 2);
  use.check(step, [&] { task(cache, tables, step); });
}

void read(TableId id) {
  runTask([&](SegmentCache& cache, const Tables& tables, Step&) { TableReader(cache, tables.at(id)).get("key"); });
}

void write(TableId id) {
  runTask([&](SegmentCache&, const Tables&, Step& step) { step.put(id, "key", "value"); });
}

TEST(TableUse, FailsATaskThatUsesATableWhichItsRowDoesNotDeclare) {
  runFibers(*makeVirtualDriver(1), [] {
    EXPECT_NO_THROW(read(kDeclared));
    EXPECT_NO_THROW(read(kOfTheBase));
    EXPECT_NO_THROW(write(kDeclared));
    EXPECT_THAT([] { read(kOther); }, ThrowsMessage<Error>(HasSubstr("reads table 4")));
    EXPECT_THAT([] { write(kOfTheBase); }, ThrowsMessage<Error>(HasSubstr("writes table 5")));
  });
}

}  // namespace
}  // namespace sheaf
