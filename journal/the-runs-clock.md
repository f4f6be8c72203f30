# The run's clock

**Found by** a tester of the cluster core, with a joiner whose clock was a year behind.

**How it showed.** The joiner became the lead and dated the night. `forget --keep-within 30d` then dropped a snapshot that was minutes old.

**The cause.** The seal and the catch-up read the clock of whichever job led.

**The fix.** Only the jobs of a driving command read their own clock for this. Every status and order carries the run's time, and each stage
stores it. A joiner counts on from the latest that it has heard, by its monotonic clock. Clamping to the run's start was the first idea, but it
leaves a clock that is ahead free to date a snapshot into the future.

**What it costs.** A `join` that finishes a stopped run alone cannot know how long the run stood still, so it dates the snapshot that much too
early, though never before the run's start.

**Test.** `test_a_joiners_clock_does_not_date_the_snapshot`.
