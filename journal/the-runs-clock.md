# The run's clock

**Found by** a tester of the cluster core, with a joiner whose clock was a year behind.

**How it showed.** The joiner became the lead and dated the night. `forget --keep-within 30d` then dropped a snapshot that was minutes old.

**The cause.** The seal and the catch-up read the clock of whichever job led.

**The fix.** Only the jobs of a driving command read their own clock for this. Every status and order carries the run's time, and each stage
stores it. A joiner counts on from the latest that it has heard, by its monotonic clock. Clamping to the run's start was the first idea, but it
leaves a clock that is ahead free to date a snapshot into the future.

That alone was a regression, which a tester found: a `join` that finished a stopped run dated it before writes that it held, as the run's clock had
stood still. So a lead that has met no driver believes its own clock, if that is ahead of the run's by less than four days.

**What it costs.** Idle time and a clock that is ahead look alike. With no driver, a clock that is up to four days ahead dates the snapshot so, and a run that
stood still for longer is dated that much too early. A clock that is behind never counts.
Only a third clock could tell the two apart, and neither the ledger nor the store is trusted for one.
The case `+2d` of the first test below was expected to fail.

**Tests.** `test_a_joiners_clock_does_not_date_the_snapshot`, and `test_a_run_that_join_finishes_later_is_not_dated_before_that`.

**Later.** What was left open here is [mended](the-earliest-time-that-can-be-proved.md).
