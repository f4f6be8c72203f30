# `~lost` gave files up after three days

**Found by** two testers, in scenes with `faketime`. A backup that was resumed after a month dated its misses by the day on which it had begun. One night whose clock was a year ahead ended every wait, and one that was 40 days behind made its own files a month old at once. In the first two, `forget` then removed the last copies and exited with 0.

**Cause.** Both ends of the wait were single readings of the clock, taken when a run began.

**Fix.** The wait begins when the night that missed the file is published, and no earlier than the last snapshot's time (`startOfWait`). It has passed only if that is so by the clock, by the last snapshot's time, and by the date of `--time`. The doubts that rescans end go by the same times.

**A wrong guess** was to take the date of `--time` for a second reading. A tester's script took it from the same fast clock, and `~lost` was emptied. A resumed run with that option also still began the wait at its date. Now the time that the run has taken is added.

**Not chosen.** To believe a step of up to a day and a half, which would keep the old count of nights, but not the promise of 30 days. To repair a date that lies ahead once two nights disagree with it: two nights with a slow clock look the same.

**Cost.** Files stay one night longer. What a night with a fast clock has missed, and the night after it, stays until that date. A clock that is ahead on two nights in a row is believed.

**Tests.** `Lost.WaitAMonthWhateverOneNightsClockSays` and `Lost.WaitAMonthFromTheEndOfANightThatStoodStill`. The tests and the oracle that require files to leave allow the one night more. So do four system tests with `--time`, of which `test_keep_lost_lengthens_the_wait_and_cannot_shorten_it` shows that a date is no witness. A second reader found that the oracle's checks against loss are as they were, so only these directed tests would see the bug return.
