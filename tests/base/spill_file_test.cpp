#include "base/spill_file.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "base/fiber.h"

namespace sheaf {
namespace {

TEST(SpillFile, GivesBackWhatWasWrittenAndRefusesWhatHasNoRoom) {
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const absl::Cleanup restore = [&] { setrlimit(RLIMIT_FSIZE, &usual); };
  const rlimit small{kMiB, usual.rlim_max};
  setrlimit(RLIMIT_FSIZE, &small);
  runFibers([] {
    const auto bytes = std::make_shared<const Bytes>(randomBytes(kMiB / 2));
    const std::unique_ptr<SpillFile> file = makeSpillFile();
    EXPECT_TRUE(file->write(0, bytes));
    EXPECT_TRUE(file->write(kMiB / 2, bytes));
    EXPECT_FALSE(file->write(kMiB, bytes));
    EXPECT_EQ(file->read(kMiB / 2 + 7, 100), bytes->substr(7, 100));
    EXPECT_EQ(file->read(kMiB - 1, 2), std::nullopt);
  });
}

}  // namespace
}  // namespace sheaf
