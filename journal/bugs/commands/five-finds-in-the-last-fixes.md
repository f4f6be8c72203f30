# Five finds in the last fixes

**Found by** a trial of the fixes for resumed nights, alarms and a restore's lost mounts, on real processes. No release had the first three.

| How it showed | Cause | Mend | Test |
|---|---|---|---|
| A backup was killed while it filled `~lost`, and `check` found an old file damaged. `abort --keep` then published none of its 1,000 new files. | A run that can no longer be audited started over when it met damage, even without its source. | It starts over only if it has its source and is not winding down. | `test_abort_in_the_last_stages.py` |
| One user's dead FUSE mount in the target kept a restore from bringing back any file. | Every ENOTCONN counted as an outage, and this one never ends. | It is that entry's error again, as in 0.7.0. If the whole target has died, the sync before each report fails. | `test_restore_beside_a_dead_mount.py` |
| A late `join --wait` exited with 0, although one of two sources was `partial`. | An old run's verdict was dropped if any run followed. | Only a run of the same source replaces it. | `test_waiting_joiners.py` |
| One backup by hand fired `SheafCopyBehind` for ever. | That rule alone did not ask whether the source is scheduled. | It does. | `test_alerts.py` |
| After a short backup by hand has ended the night's run, `join --wait` leaves, though the night goes on. | It follows only a run that was old or ending when it joined. | The night's command notes in the ledger that another's deadline has cut its run, and a machine that finds this note waits. To wait after every cut run would have kept each machine for a minute past its deadline, and the run's deadline is removed with the run. It costs one read for each machine and run. | `test_waiting_joiners.py` |

**What the first mend gives up.** Such a run publishes what it has, and can be `complete` over the damage, as in 0.7.0. A verdict comes from the notes in the catalog, and those are closed by then. Dropping saved files is the worse of the two, since the next night finds the damage. It is among the known issues.

`TargetTrouble` now plants ETIMEDOUT where it had ENOTCONN.
