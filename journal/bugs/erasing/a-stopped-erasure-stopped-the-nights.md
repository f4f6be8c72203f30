# A stopped erasure stopped the nights of keys that may not delete

**Found by** a tester's record of requests under faults.

**How it showed.** After `erase` was killed in its last step, each backup exited with 4: "erase-SOURCE must be finished first: AccessDenied".

**Cause.** A backup finishes a decided erasure, which removes the earlier entries. The tester also read that such a backup skipped the tidying of the `erase` command, so records could keep erased names under a finished receipt.

**Fix.** If the removal is denied, the run ends with its editions listed and its receipt unfinished, which asks for the command to be repeated. Whoever finishes an erasure also tidies, and warns if it cannot.

**Test.** `Erase.EndsItsRunWithKeysThatMayNotDeleteAndSaysThatItIsUnfinished`.
