# Two directories changed places in a night that lacked their records

**Found by** seed 368 of `Churn.KeepsThemWithLustresLogs`, when a new row in the table of stages dealt the seeds anew. The audit found directories that the root does not reach. Nothing wrong was published, but the run began again as a rescan, with little time left.

**Cause.** One lookup saw B in A, and a later one A in B. The catch-up breaks such cycles by the late records, and this night had left its logs behind. Tidying breaks them too, but passed over every directory that had got a new name.

**Fix.** In a run that misses records, tidying also follows each renamed directory to the root. Those in a cycle go to `~lost`, until the next night reads where they are. That costs such a night a lookup for each moved object.

**Test:** `Gaps.TwoDirectoriesThatChangePlacesWithoutRecordsCloseNoCycle`.

**Seed 98** failed at the same time, and that was the check's fault. A short night had left its `--rescan` to the next, as it should, and the trial took that walk for a false gap.
