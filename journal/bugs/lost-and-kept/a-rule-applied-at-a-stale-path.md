# A short night drops a file that is excluded only at its old path

**Who found it.** The simulator, in 1 of 600 further seeds of `simulate nights` (7045): "object 12 lives, and has lost its copy". It has not been tried on real processes.

**How it shows.** The rule is `/*/a`. During a backup, `/f` moves to `/d/c`, where its `a` is not excluded. That snapshot has `/f/a`, and lists `/f` as `not_excluded`. The next night runs out of time before it has applied the move. Its snapshot has no copy of the files in `a`, not even in `~lost`. It happens with and without a log. The earlier snapshot still has them, and the short one names it as a doubt. The next whole night saves them again.

**The cause.** A short night applies the rules to what it has not reached, by the path that the catalog has, which is stale. That alone loses nothing, since what a short night drops goes to `~lost`. But `~lost` applied the rules to the same stale path.

**The fix.** `~lost` applies the patterns only on a night when they are new. Under the same rules, whatever the last snapshot had was let in for a reason, and waits until a whole night has met it or proved it gone. That covers every stage that may drop it.

**What failed.** To spare only what lies in a directory that is listed as `not_excluded`. A night that is too short to drop the files does not hand that note on, and the night after it lost them.

**Cost.** If a night with new rules is too short to apply them all, and the next is short too, the rest of the newly excluded files wait in `~lost` until a night is whole.

**The test.** `UnsureRules.AShortNightKeepsTheCopyOfAFileThatHasMovedOutOfARulesReach`, with three short nights in a row.
