# A night had no snapshot behind a slow link, or with a large backlog

**Found by** testers who played a site with 80 Mbit/s to S3, and a `chgrp -R` of a million files before a capped night of 60 s.

## The link

**Cause.** What waited for the store was bounded in bytes: 256 MiB for a job, and about 80 MiB for each walker. A quick source fills that at once, and four walkers' share took the link 35 s. The wind-down had 3 s.

**Fix.** With a deadline, a job holds no more than its link carries in a quarter of the time that is left. So the bound is far away for most of a night, and tightens by itself toward the end.

- `Uplink` measures the rate while a write is under way. The job tells each walker how many bytes it may make in all, and `Intake` holds back tasks, by what their kind has lately read.
- The first tasks are not known yet, and a link can turn slow. So a shard that still cannot be stored in half of the wind-down goes back to its last checkpoint, and its tasks leave those files pending.
- Without a deadline, the uploader holds what the link carries in 30 s, between 48 and 256 MiB.

| Option | Why not |
|---|---|
| Wind down earlier, by the time that the backlog needs | An order to wind down is never taken back, and an outage of the store makes that time endless. |
| Bound only the uploader | The walkers hold more than it does. |
| Hold all tasks, or narrow the width, near the end | A night with only names left would stand still. |
| Only go back to the last checkpoint | Each checkpoint waits for the whole backlog, so short nights would gain nothing. |

**A wrong guess.** The first rule for going back trusted the bytes that the store had taken. A store that takes parts at once, and needs its time at the commit, then looked quick. Time now counts too.

**Cost.** A link counts as slow until it is measured, so a night of seconds begins with a few small packs. What is dropped is read again the next night.

**Still open: the first burst.** If a whole night's link carries less than a job's first tasks read, some 50 MiB, no night saves a file. A tester had 16 Mbit/s, four walkers and nights of 20 s: three nights sent 108 MB, and their snapshots held no file. With `--max-rate 1M` they sent 27 MB and held 24 files. By the code, `Intake` expects nothing of a task until one has ended with bytes, so a new walker starts its whole width. No checkpoint commits before all that is stored, so the shard goes back, and the next night begins in the same way. No fix was built. A least expectation for each task would also hold back those that only list or look, and a link counts as slow until it is measured, so it could narrow any night with a deadline. A guess from the files' sizes avoids that, but a task does not tell the engine those. `Intake.ANewWalkersFirstTasksKeepNearItsLimit` is expected to fail. It shows the burst, and not the whole night.

## The backlog

**Cause.** The time for winding down followed only the files that were saved. A pending file costs a walker 25 to 47 µs.

**Fix.** As it plans, the lead counts the rows of the tables that hold known work. Each that is not yet saved adds 75 µs, shared among the walkers, since a third of the time goes to names. The night keeps a third for its work. The case now has a snapshot with 992,465 files pending.

**Cost.** A night that would just have finished such work can end `incomplete`. Dropping a large subtree, and writing `~lost` anew, are still not counted.

**Tests.** `Uploader.HoldsNoMoreThanASlowLinkCarriesInAMinute`, `Deadline.LeavesTimeToListWhatIsPendingAndAThirdOfTheNightToWork`, and the [seeded deadlines](seeded-deadlines.md).
