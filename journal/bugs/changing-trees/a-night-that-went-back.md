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

**A stop is a wait too.** The first fix left a hole, which its author named: a run that was stopped after the check of the packs, in the fold for instance, published a day later without another look. Now each new lead of such a run lists the reports and asks for every object that the snapshot needs. If anything is amiss, the run goes through the audit again. Once it has begun to fill `~lost` or to fold, it starts over instead, since going back from there is what brought the faults above. A first backup does neither, so it keeps its work. The lead asks alone, with one request for each of the run's own bundles; that was not timed at scale. Lives need no second look: the snapshot stores those that it was made in, and the next night compares. `FaultAtEachStep.ARunThatIsResumedAfterItsLastChecksMakesThemAgain` shows it.

**Left.** A run that can neither audit again nor start over, and a frozen lead, had [a later fix](a-pause-after-the-last-checks.md).

**Wrong guess:** that the second run needs no parameter, since it follows at once. After a night of six hours a quarter of a day's share is due again, and taking it would also have shrunk the next night's.

**Tests.** `Stages.NothingWaitsBetweenTheLastChecksAndThePublication`; `FaultAtEachStep.*`, which puts a lost pack, a report, a power cut or a dead server after each stage of a night in turn; `Rolling.TheSecondBackup*`, `WithoutASecondBackup*`, `FilesOfASilentServer*` and `ARunThatGoesOnAfterItsNight*`; `test_rolling_rescan.py`. The seeded nights and the simulator make the second run too.

**Checks that were changed.** The older tests of `Rolling` ask for a miss after the second run. The simulator's `forget` may have overlooked two new snapshots, and not only one. The storms expect exit code 4 with `missed_changes_left`.

**The second reading** of those found one loss of strictness. On a night with a miss, the tests of `Rolling` saw only the second run, so their bounds on requests and on files read no longer held the first. They now count both, and ask that the first is `complete` and from the log. The one second's slack in `oldest_review` is the second run's own start. `forget` is excused only for snapshots that were published while it ran. The storms still refuse exit code 0 for anything but a complete night, and now also with findings left.
