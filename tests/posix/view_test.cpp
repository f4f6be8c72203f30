#include "source/view.h"

#include <gtest/gtest.h>

#include "source/versions/view_ages.h"

namespace sheaf::posix {
namespace {

TEST(Views, WhatWasWrittenJustBeforeTheCommandIsNotDoubted) {
  runFibers([] {
    const Time written = wallClock();
    const View view = makeView({.make = "echo \"$SHEAF_SOURCE_PATH\""}, "/usr/include", "name");
    Status status{};
    status.stx_mode = S_IFREG;
    status.stx_ctime = {written.seconds, written.nanoseconds | 1U};
    Version version;
    ViewAges({.began = view.made, .ended = wallClock(), .watched = true}, /*is_of_server=*/false)
        .judge(status, {}, version);
    EXPECT_FALSE(version.written_in_view);
  });
}

TEST(Views, TheNewestFilesOfAServerAreYoungHoweverFarItIsBehind) {
  const Time now = wallClock();
  ViewAges ages({.began = now}, /*is_of_server=*/true);
  const auto isSettled = [&](Duration age, Duration stood_for) {
    Status status{};
    status.stx_mode = S_IFREG;
    status.stx_ctime = {now.seconds - age / 1s, 1};
    Version version;
    ages.judge(status, stood_for, version);
    return version.settled;
  };
  EXPECT_FALSE(isSettled(72h, {}));
  EXPECT_FALSE(isSettled(72h + 1min, {}));
  EXPECT_TRUE(isSettled(73h, {}));
  EXPECT_TRUE(isSettled(72h, 24h));
}

}  // namespace
}  // namespace sheaf::posix
