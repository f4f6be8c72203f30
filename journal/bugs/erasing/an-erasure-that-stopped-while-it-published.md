# An erasure that stopped while it published said that nothing was erased, or hung every pull

**Found by** a tester of the operator's tools.

**How it showed.** After a lost ledger, `erase` exited with 1 and "nothing was erased", with the files gone. After a kill, the next pull into that repository waited without end.

**Cause.** A run that the ledger lacks was taken for one that was given up. And only backups and extracts finished a decided erasure.

**Fix.** A failed erasure asks the store for its receipt, and exits with 4 if there is one. The first fix did so only for a run that had gone, and the test showed that a replaced ledger fails in another way. A pull first finishes each decided erasure.

**Cost.** On S3, an erasure that fails before it has published waits 30 s for the listing.

**Tests.** `test_an_erasure_that_loses_its_ledger_says_so_and_its_repetition_finds_the_other_names` and `test_a_pull_finishes_an_erasure_that_was_killed_while_it_published`.
