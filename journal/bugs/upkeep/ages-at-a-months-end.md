# A month before 31 March

**Found.** A tester of upkeep: `--keep-within 1m` on 31 March forgot the snapshots of 1 and 2 March.

**Cause.** `mktime` turns 31 February into 3 March.

**Fix.** The day is clamped to the month's length before days are taken off. An age of hours alone no longer goes
through the calendar, and the two hours at the end of summer time are two periods.

**Tests.** `Retention.AMonthBeforeAMonthsEndIsTheEndOfTheMonthBefore`.
