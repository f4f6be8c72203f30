# The stages of a backup as one table

**The problem.** Nobody could say in which order a backup's stages ran. A list of seven chores came before every step, each firing if some table had rows. Five booleans
remembered where in that list the run was. The catch-up was a second machine of 17 states in three functions, and the seal set the phase backwards from another file.

**What was built.** `backup/stages.cpp` has one row for each stage, and `engine/stage_table.h` carries rows out. A run stores the id of its row.

| Choice | The other way | Why |
|---|---|---|
| Each row names the chores that follow it | One list before every row, as before | The flags were all answers to "may this chore run yet?". With chores on the rows, `flattening`, `mend_before_drops` and `may_leave_unseen` became three rows. |
| Jumps are data: a condition and an id | A function that returns the next id | Ids stay in the one file, and a test checks that each names a row. |
| A drained table is read as `inputOf(id)`, which the driver drops | A second constant for each | Six constants went, with the code that rotated them. |
| The driver notes the counters when a row begins | A field for each use | The catch-up had used one field for four different counters. |

`spreading` and `shallow` were no program counters, but one setting of the rounds with three values. They are an enum now.

A row's inputs are now merged in one stage, where the catalog and the scratch tables used to take one each. The seeded tests passed unchanged at the first run.

**The seal can fail without ending the run.** An audit that found a defect used to end the run for good, and weeks of a first backup with it. Now the run walks again, twice
at most, and takes the stored contents along, but for those of the faulty objects. The seeded tests count a failed seal as a failure, so that this hides no bug.

**Lost packs.** A pack that was acknowledged and then lost gave a `complete` snapshot that did not restore.

| Way to notice | Cost | Verdict |
|---|---|---|
| The audit looks for each row's pack | The audit goes by id, so every walker would ask for nearly every pack | No |
| The audit writes each pack into a table, and one more stage looks for each once | One request for each pack, and one stage | Taken |
| Carry that table from night to night, and look for all | A night would cost what exists. After a prune it names packs that are rightly gone. | No |
| Look for the packs of one random stretch of the catalog | 4,096 rows and 64 packs at most | Taken, for the older packs |

The sample finds a store that was put back from an older disk, and any loss in a small repository. One lost pack among millions of old ones is for `check` to find.
Once any is missing, the whole catalog is searched, and a rescan stores those files again. Reading them by id would be cheaper, but not every source can.

## Against 0.2.0, side by side

`bench/run.py full churn --scale 0.5 --no-judge`, 10 million tiny files, three runs of each in turn on an idle machine of 32 cores. Seconds.

| | 0.2.0 | Now |
|---|---|---|
| Full | 9.5, 9.7, 10.0 | 9.9, 9.9, 10.0 |
| Under churn | 12, 12, 12 | 12.1, 11.4, 11.8 |
| No change | 0.18, 0.19, 0.21 | 0.46, 0.42, 0.50 |
| 1% changed | 0.86, 0.82, 0.91 | 1.17, 1.18, 1.19 |
| Rescan | 6.0, 5.9, 5.9 | 6.8, 7.1, 7.2 |

The full run is level and the others are slower. Both nights lose the same 0.3 s, which fits the dearer hashing of the password, but that was not
measured apart. The rescan's loss has not been traced.
