// What a snapshot keeps for the next backup is stored by position, and release 0.3.0 takes a further field for damage.

#include <gtest/gtest.h>

#include "backup/run/handover.h"

namespace sheaf {
namespace {

TEST(ResumeRecord, HasTheFieldsThatRelease030Reads) {
  Snapshot snapshot;
  writeHandover({}, snapshot);
  EXPECT_EQ(snapshot.resume.front(), 7);
  EXPECT_EQ(encode(LogsResume{}).front(), 3);
}

}  // namespace
}  // namespace sheaf
