# Resumed nights ended too soon, and lost directories passed for whole

**How it was known.** `tests/mounts/seeds.py --seed 9200093` failed 5 times of 6, and 9200169 once (and then not in 46 tries). In both, a night went on with an earlier night's
rescan, was stopped, and was resumed without `--stop-at`. It ended unproved, and lacked untouched files.

**Two wrong guesses.** One was that only the oracle was wrong, since it judged by one night. Most of the files were indeed newer than the snapshot's time. But one was older, and its directory
was saved as empty. The other was a regression, since 0.4.0 passed 16 times of 16. Its faults fall elsewhere, and none of those runs had a night that went on. Its code has the first two causes too.

| Cause | Mend |
|---|---|
| The run that takes the day's changes needed a third of a window, so a command without one never made it. On a still tree it exited 0 without a file made before it began. After a log was lost in the catch-up it exited 4 (seed 9400031, with `--faults deadline interrupt`). | No deadline is time enough, unless another command has closed the run. |
| A directory that left its path between its lookup and its listing was left to the passes, which such a night does not have. | It is listed as unproved. |
| A directory that had moved while names in it were pending got a note that the seal drops if the listing was whole. So those names left the list without being saved. | The same. |

In the last two the root was listed as unproved, so the verdict was right, but nothing said where to look.

**Options.** To give up the resumed run and begin at the root would lose what it had read. To mark a lost directory as unlisted would change what is kept below it, and what later nights owe; a note changes only the list.

**The oracle** now joins the records of all nights and days since the night of the snapshot's stated time. To excuse whatever an unproved snapshot lacks would have hidden the last two causes, and it was this rule
that found the third. A snapshot may be older than its night only after an incomplete one, without a log, and never as the last word of a command without a deadline. It must keep what earlier nights of
the rescan had gained. Few seeds get this far: 4 snapshots in 120 seeds, with both faults forced. With four nights to a seed, no log and less churn, one seed in three does.
Those runs showed three more things that are listed and lose nothing: a file that was carried off before it was read, the old copy under a pending name in a directory that moved, and
the surplus name of a pending file that was not found again. The oracle allows each only with its move and its line.

**Tests:** `LongLook.Lists*`; `test_a_command_without_a_deadline_*` in `test_long_rescans.py` and `test_lost_logs.py`; `*a_rescan_that_goes_on*` in `tests/mounts/test_oracle.py`.
