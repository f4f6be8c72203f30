#include <gtest/gtest.h>

#include "backup/catchup/logs.h"
#include "base/driver.h"
#include "support/memory_site.h"

namespace sheaf {
namespace {

// A replaced lead may go on copying beside its successor, and after the walk has ended.
void copyInRivalry(uint64_t seed) {
  MemorySite site(seed, {});
  MemoryFilesystem& fs = site.filesystem;
  const std::unique_ptr<Source> source = makeMemorySource(fs);
  SegmentCache cache(*site.store, site.repository.sealer());
  Services services{randomName(), site.repository.sealer(), cache};
  WindDownSource closing(*source);
  BackupContext context(site.repository, closing, services, site.parameters);
  source->changeLog()->enroll(site.parameters.reader);
  Logs logs(context, {.logs = source->changeLog()->logs(), .reader = context.parameters.reader});
  LogCopies copies(context, logs, "epoch", *logs.cut());
  fs.before_call = [&](std::string_view) {
    sleepFor(1ms * (fs.random() % 2000));
    fs.change(kEvenMix);
  };

  Group copiers;
  for (int i = 0; i < 3; ++i) copiers.spawn([&] { copies.follow(1, {}); });
  sleepFor(100s + 1s * (seed % 20));
  const LogCopies::Copied copied = copies.stop();
  sleepFor(100s);

  std::vector<std::map<uint64_t, ObjectId>> found(fs.logs.size());
  for (const Stretch& stretch : copied.stretches) {
    uint64_t index = stretch.from;
    ASSERT_TRUE(logs.read(stretch, [&](const std::vector<Change>& changes) {
      for (const Change& change : changes) EXPECT_TRUE(found[stretch.log].emplace(index++, change.id).second);
    }));
  }
  uint64_t cleared = 0;
  for (size_t log = 0; log < fs.logs.size(); ++log) {
    cleared += fs.logs[log].readers.at(site.parameters.reader);
    EXPECT_LE(fs.logs[log].readers.at(site.parameters.reader), copied.end[log].index);
    EXPECT_EQ(found[log].size(), copied.end[log].index);
    for (const auto& [index, id] : found[log]) EXPECT_EQ(id, fs.logs[log].records.at(index).id);
  }
  EXPECT_GT(cleared, 0);
}

TEST(LogCopies, RivalCopiersLeaveEachClearedRecordOnce) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    runFibers(*makeVirtualDriver(seed), [&] { copyInRivalry(seed); });
  }
}

}  // namespace
}  // namespace sheaf
