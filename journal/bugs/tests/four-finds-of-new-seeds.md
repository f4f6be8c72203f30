# Four bugs that new seeds found in 0.7.0

## The guard passed over a record that had turned old

**Found by** 2 of 2,000 seeds of `Churn.KeepsThemWithLustresLogs`. A file was written behind a private directory, and read. A second reading in the same night failed, since the file was gone by then. That marked the record as old, and the guard took every old record for an earlier night's. So the private bytes showed at the open path.

**Fix.** The guard judges an old record like any other, by the log and by its times. It leaves that record's note alone: a first trial wrote `busy` over it, which turned an error into a `complete` night.

**Wrong guess.** Both files lay below directories that moved between the cuts, so the search for the private directory was suspected first. Printing that search added calls, which dealt one seed anew, and it passed. Both also passed after an unrelated change, so no seed is the test. That is `Guard.SoDoesOneWhoseSecondReadingFails`.

## The guard measured the run by two clocks

**Found by** 1 of 5,000 seeds of `simulate tape`. The run opened on one machine, and took its cuts on another, whose clock was 509 s further on. The guard subtracts the run's age from the log's time, so it took the run to be nine minutes old, not 35 s. A file that was written just before the run, and only closed during it, was `busy` in a `complete` snapshot.

**Fix** (`dateFirstCut`). The age is at most the time that the present lead has seen pass. After a takeover that is too little, which only leaves less room for a writer's slow clock.

**Not chosen.** An age of one second always: it leaves no such room in any run.

**Test.** `Guard.NorDoesOneAfterTheLeadsClockHasJumped`.

## A chgrp stopped a resume

**Found by** 1 of 300 seeds of `tests/mounts`. On a mount with whole seconds, an entry of the [sample of owners](../../all-machines-map-ids-alike.md) showed another group under the same ctime. The interrupted backup refused to go on, on the machine where it had begun.

**Fix.** A ctime of whole seconds that was under ten minutes old may hide a change of owner, as an mtime in its place may. The command gets the benefit of that doubt for one user, and for groups. A joiner does not.

**Test.** `test_a_chgrp_in_the_second_of_the_last_change_does_not_stop_a_resume`.

## A file that killed its walkers was called damaged

**Found by** seed 71002518 of `simulate nights`. Such a file had the errno that also marks a damaged copy, so `skipped` said that it "was found damaged in the repository". It now has `EOWNERDEAD`, and is `unreadable`. Notes that are already stored keep the wrong word.

In that seed the file was innocent: it waited for a server that was down while 37 walkers were killed. The simulator's oracle knows no salvage, so it objects to the entry under either word. A kill by the kernel for lack of memory and a kill by anybody else are the same signal, so we first thought that no rule tells the two apart, and about one seed of `nights` in 5,000 failed for this. But an innocent task is only exposed to so many kills if it waits, and it waits only in an outage. So a kill now counts against a task only while no call has been silent for 15 s. Asking for five times as many kills would only have made the failure rarer. The oracle is unchanged.

**Test.** `CatchUp.DoesNotBlameTheRepositoryForAFileThatKillsItsWalkers` and `JobTest.KillsCountAgainstATaskUnlessAServerIsDown`.
