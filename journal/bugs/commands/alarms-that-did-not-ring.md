# Alarms did not ring, and one rang for ever

**Who found it.** A tester who played an administrator's month with 0.7.0, by the manual alone. No data was lost. 0.6.0 had all of it.

| How it showed | The cause | The mend |
|---|---|---|
| Eight nights in a row did not save a busy database, and its project was `proved`. | A night on which the file was pending began its count of skips anew. | A pending note carries the count on. Only saving the file ends it. |
| A home that was deleted before a stopped night was never named. | The finding was dated by the run's start, and so was too old when it was published. | It is dated by the seal, unless `--time` dates the snapshot. |
| Nor was one that a new filesystem lacked. | A run on a new filesystem has no base to compare with. | It compares with the former snapshot, by paths. |
| No alert fired for a group that was never saved, or a file that was always skipped. | No rule read the projects' states. | `SheafProjectIncomplete` does. |
| One backup by hand failed every later morning check. | Every source of the repository counted as a nightly one. | If the configuration names sources, only those count. The others have the gauge `sheaf_source_unscheduled`, which quiets the alerts on ages. |
| The drill compared nothing in a crossed mount, and passed. | It opened the source without the snapshot's `--cross-mounts`. | It takes that from the snapshot. |

**Wrong guess.** The new filesystem's case seemed to be a lookup under the wrong root id. Mending only that changed nothing.

**Not chosen.** Leaving unscheduled sources out of the metrics. A log that such a source holds back still matters.

**The cost.** The seal looks up each pending file in the last snapshot's notes.

**The tests.** `test_alarms_and_counts.py`, and `LackingProjects` in `backup_test`.
