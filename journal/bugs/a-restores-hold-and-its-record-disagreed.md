# A restore lost its snapshot while it was open, or kept it long after

**Found by** a tester of the operator's tools.

| What happened | Cause | Fix |
|---|---|---|
| A restore met a quota and exited with 4. The weekend's `forget` removed its snapshot, and the same command then said `complete` with 3 of 20 files. Or a second restore replaced users' new work. | Its run ends, and the hold went with that, since nobody might ever repeat the command | The hold stays, also a small restore's, and the message says how to release it. |
| The same loss, for a small restore without `--overwrite` on a full target | Its brief hold went whatever the outcome | It leaves one that lapses after a day. |
| Three weeks after a small restore was interrupted, `restore latest` gave the old snapshot, with exit 0 | The record in the target had no age | After a day the record names the snapshot only beside a live hold. Otherwise it counts as after `abort`, and the command says so. |

The old beginning still counts in the last case. A command that is repeated after a weekend must not replace what users have done since, and to keep too much costs only one more command.

A restore with checkpoints that cannot write to its repository has no hold. It notes that in the target, and then its record never gets old. Without that note, a lost scratch would have turned it to a backup of its own half-restored target.

**Cost.** A snapshot stays until the restore is repeated or `hold --release` is given. `sheaf hold` shows such a restore; `status` and `abort` do not, since it has no run.

**Tests.** `test_restore_lapses.py`. All but its last test, which guards the other side, failed before.
