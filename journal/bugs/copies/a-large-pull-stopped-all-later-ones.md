# After one large pull, every later `copy` failed

**Found by** a tester who replayed other backup programs' public mishaps. A repository with 150 nights got a second copy. Each `copy` after the first exited with 1, "a record is cut short or malformed", and left a hold in the origin. With 85 snapshots all was well, and with 95 it was not. New in 0.7.0.

**Cause.** A result of over 16 KiB goes to the store, and the run's record then has none. The tidying before a new run decoded the record's own field. No test had a copy whose result was that long.

**Fix** (`removeScratchOfEnded`). It loads the result from wherever it lies. No error of that tidying stops the new run, since prune removes the same objects, and may have removed the result. The next `copy` that succeeds releases the holds that the failed ones have left.

**Elsewhere.** `SHEAF_TEST_SMALL_RECORDS` sends all parameters and results to the store. We read each other use of those two fields, and ran the tests of copies, erasures and extracts with it.

**Cost.** One read for each `copy` after a large one.

**Tests.** `test_long_records.py`: a copy after one whose result is in the store, pruned or damaged, and each other command twice.
