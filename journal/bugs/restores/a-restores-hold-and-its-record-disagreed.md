# A restore lost its snapshot while it was open, or kept it long after

**Found by** a tester of the operator's tools.

| What happened | Cause | Fix |
|---|---|---|
| A restore met a quota and exited with 4. The weekend's `forget` removed its snapshot, and the same command then said `complete` with 3 of 20 files. Or a second restore replaced users' new work. | Its run ends, and the hold went with that, since nobody might ever repeat the command | The hold stays, also a small restore's, and the message says how to release it. |
| The same loss, for a small restore without `--overwrite` on a full target | Its brief hold went whatever the outcome | It leaves one that lapses after a day. |
| Three weeks after a small restore was interrupted, `restore latest` gave the old snapshot, with exit 0 | The record in the target had no age | After a day without a hold, the command finishes the old restore, exits with 3, and says that the same command now restores the latest. It also exits with 3 if the old snapshot is gone. |

**A wrong guess.** At first such a record was dropped, and `latest` restored. A tester of that fix repeated a stopped restore after a weekend, and got the backup of its own half-restored target, with exit 0.
The two histories look the same, so neither snapshot may be called complete. A refusal would have stood until somebody deleted the record.

**A second tester** found four rests.

| What happened | Cause | Fix |
|---|---|---|
| A large restore that was given up by `hold --release` went on weeks later, with exit 0. If its snapshot had gone, every repeat failed. | Only a restore without a run was doubted | The same rule holds with a run. One whose snapshot is gone starts anew. |
| One more stop made a stale record good again | The new attempt's hold made the restore look open, and the doubt lived in its process | The doubt is noted in the target first. A tester of that found that the note outlived an `abort`; the next beginning now removes it. |
| A second stop after a day left no hold, though `sheaf hold` listed one | A hold is written once, and a lapsed one had its key | Each stop replaces it. Lapsed holds are not listed. |
| "The same command again restores the latest" was false without `--overwrite` | That repeat keeps the old files | The message names the option. |

A restore with checkpoints that cannot write to its repository has no hold. It notes that in the target, and then its record never gets old.

**Cost.** A snapshot stays until the restore is repeated or `hold --release` is given. Such a restore has no run, so `status` at first omitted it. It now reads the holds of each source too, at one more listing (`test_a_restore_that_a_quota_has_stopped_holds_its_snapshot`).

**Tests.** `test_restore_lapses.py`. All but its last test, which guards the other side, failed before.
