# A night that waited for its sweep published old checks, and lost files when it went back

**Found by** three testers of 0.7.0, apart from each other: one played nights on simfs, one reviewed the changes since 0.6.0, and one ran storms on a cluster.

| How it showed | Cause |
|---|---|
| 20 files that were counted as saved had no contents, after their data server died | Any finding made the run put back its tables from before the late records. The second reading failed. |
| `lost` was 6 for 3 files | Going back left the counters as they were. |
| `complete` over a pack that had gone, or over damage that `check` had reported | Both were checked before the wait for the sweep, which is most of a night. |
| A power cut in the wait went unnoticed, and later nights lacked a directory | A cut from after the crash replaced the last one, unchecked. |
| A dead data server gave an error for each unchanged file, and the night had no snapshot | Each file without an answer was a finding, and was reviewed. |
| The next evening's command first sat out yesterday's sweep | The wait did not count as a run's last stages. |

**Fix.** Going back is deleted; [the decision](../../a-second-backup-for-misses.md) has the options.

- The wait comes before the checks of packs and damage. A report that has come since the audit sends the run through the audit again.
- A new cut becomes the last one only if the logs still lead on from the one before, in the same lives. Otherwise the share stays due.
- The snapshot names the stretches that have findings left. The same command starts a second run, which reviews only those. With under an eighth of the night left it does not: the summary has `missed_changes_left`, and the exit code is 4.
- An object whose server is silent is no finding. Its stretch stays due, also where the share is a stage.
- A run that is taken up after its `--stop-at` gives its sweep up. One that was stopped in the wait is closed as at a deadline.

**Costs.** A night with a miss makes two snapshots, and sweeps the stretches with misses twice. The check of the packs and the fold no longer overlap the sweep, and a night whose sweep the deadline cuts does not fold. Each night lists the reports of damage once more. A single file that hangs for ever is no longer named by the rolling rescan: its stretch becomes late, and the snapshots unproved.

**Left.** A run that is stopped between the check of the packs and its publication, in the fold for instance, does not check again when it is resumed. The next night does.

**Wrong guess:** that the second run needs no parameter, since it follows at once. After a night of six hours a quarter of a day's share is due again, and taking it would also have shrunk the next night's.

**Tests.** `Stages.NothingWaitsBetweenTheLastChecksAndThePublication`; `FaultAtEachStep.*`, which puts a lost pack, a report, a power cut or a dead server after each stage of a night in turn; `Rolling.TheSecondBackup*`, `WithoutASecondBackup*`, `FilesOfASilentServer*` and `ARunThatGoesOnAfterItsNight*`; `test_rolling_rescan.py`. The seeded nights and the simulator make the second run too.

**Checks that were changed.** The older tests of `Rolling` ask for a miss after the second run. The simulator's `forget` may have overlooked two new snapshots, and not only one. The storms expect exit code 4 with `missed_changes_left`.
