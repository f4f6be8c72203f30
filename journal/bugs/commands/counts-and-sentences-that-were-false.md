# Counts and sentences that were false

**Who found it.** Three testers of 0.7.0, on real processes: at the limits, in a cluster under faults, and by the manual. 0.6.0 had all of it.

| How it showed | The cause | The mend |
|---|---|---|
| `saved` was 300, where 19 files had the day's bytes. | Keeping the old copy of a pending file counted as saving it. | It no longer counts. |
| With a data server down, 478 files made 955 errors. | The rolling rescan listed both the name and the object. | It lists the object, which is what it came for. A dead server's files now only stay due, so this is left for other errors. |
| A dead metadata server was told as lack of time. | `skipped` dropped the errno of every pending note. | It keeps that one, and says that a server is down. |
| A joiner that woke after the next backup printed `ids: by-path` and no projects. | Without the run's result, an empty state's defaults were printed. | They come from the snapshot. `lost` and `missed_changes` are `null` then. |
| "At least 18 nights left" took one. | Entries and bytes were added up at a fixed rate. | It is the lesser of the two estimates, since nothing tells which limited the night. |
| `explain` called a file "newer or mistyped" that three snapshots had listed as busy. | It asked earlier snapshots only for a copy. | It asks for a note too. |
| Where hard links work only within a directory, as on older BeeGFS, `init` said only "Operation not permitted". | The message did not name the call. | It does. |
| The morning check could not lead to a damaged file. | Damage counts as unreadable, and `skipped` does not know of it. | It points to `sheaf check`. |

**The cost.** For one huge file that is limited by bytes, the least number of nights is now a weak 1.

**Not done.** Neither the summary nor `skipped` says *which* server is down. `sheaf metrics` tells which source.

**The tests.** `test_alarms_and_counts.py`, and `LackingProjects` and `Rolling` in `backup_test`.

**A second reading.** The tester's case for the doubled errors took a data server down, and can no longer set its scene, since such files now stay due. `Rolling.AFileThatItCannotReadIsOneError` reaches the same code by one file's error. At first it was less strict: the case counted in the summary, in `skipped`, in the projects' rows and in a restore, and the test only in the summary. Now it also wants a night from the log, one error in the project's row, and one note, of the object. `skipped` and a restore each make one line of a note; the test runs neither.
