# A late rolling rescan is not `complete`

**The problem.** What a log or a list leaves out is said to be found within `--rescan-every`. But the share comes last in a night, and one that is cut leaves nothing pending. A review ran 8 short nights with a period of 10 s:
all were `complete` while the oldest look grew to 41 s, and no alert covered it.

**The rule.** If a run leaves an entry without a look for twice the period, it lists the root as unproved. To force a rescan was rejected, as that may not fit either. To put the share ahead of the day's changes would trade sure changes for rare ones.

Two things would have made nights `partial` that could do their work:

- A share was at most three nights' worth. Weekly runs with the default period, or one pause of 15 days, would be late with time to spare. A share now always covers what is late.
- A first run or a rescan may take weeks, and its looks are dated by its start. So lateness counts from the end of the first night after it that has nothing pending. To start the count again after any night with pending work would let a site
  that alternates never be late.

The metric says what the last run found, and is not worked out from the present time: between two weekly runs the oldest look passes 14 days without harm.

**Tests.** `ShortNights.ARollingRescanThatIsLate*` and `TheRollingRescanCountsFromTheEnd*`; `test_a_rolling_rescan_that_is_late_fires_until_a_night_has_time_for_it`.
