# A short night drops a file that is excluded only at its old path (open)

**Who found it.** The simulator, in 1 of 600 further seeds of `simulate nights` (7045): "object 12 lives, and has lost its copy". It has not been tried on real processes.

**How it shows.** The rule is `/*/a`. During a backup, `/f` moves to `/d/c`, where its `a` is not excluded. That snapshot has `/f/a`, and lists `/f` as `not_excluded`. The next night runs out of time before it has applied the move. Its snapshot has no copy of the files in `a`, not even in `~lost`. It happens with and without a log. The earlier snapshot still has them, and the short one names it as a doubt. The next whole night saves them again.

**The cause.** By inference from the snapshots, not from the code: the night applies the rules to the listed directory by the path that the catalog has, which is stale, and what is excluded gets no place in `~lost`.

**Not mended.** Nor has it been checked that `forget` keeps the earlier snapshot until a night has saved those files again.

**The test.** `UnsureRules.AShortNightKeepsTheCopyOfAFileThatHasMovedOutOfARulesReach`, which is expected to fail.
