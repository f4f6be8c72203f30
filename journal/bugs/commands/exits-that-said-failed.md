# Commands that had only been stopped said that they had failed

**Found by** a tester of the cluster core, in storms of faults.

| Exit code 1 came when | Cause | Fix |
|---|---|---|
| The deadline of a running `backup` came during `abort --keep` | That deadline stops every job of the run, also those that are closing it | `abort --keep` starts its jobs again. The deadline binds only the command that gave it. |
| The cache was removed under a `check`, `prune` or restore | A job found no record of its run, and took that for another run in its place | After a failure the command looks whether the scratch has lost a part of the run. Then it says so, and exits 4. The same command begins anew. |
| A restore's target was not mounted as a walker started | The walker found no directory, or another one, and that was a plain failure | It is a fault of its own, after which a run can be resumed: exit 4 |

The walker could wait for its target instead, as it does for a mount below it. But it would wait for ever for a target that has been deleted.

**A wrong guess.** The first test of `abort --keep` paused only the driver's walkers, and passed without the fix: the run closed before the deadline.

**Tests.** `test_exit_codes.py`, and `test_a_target_that_is_away_as_a_walker_starts_can_be_resumed`.
