# `forget` was quadratic in the configured sources again

**Found by** timing the released program. 50 sources took 0.85 s and 500 took 20 s. 250 sources read 125,000 records of runs, which is exactly 2n².

**Cause.** `admit` runs for each source. Two later fixes had each added a `listRuns` to it: one ends dead runs, and one settles ballots. Each backup paid 2n reads too.

**Why no test saw it.** The test compared the total reads for 4 and 16 sources, and allowed four times as many. The fixed cost hid the square: 481 and 1,897 reads, a ratio of 3.9.

**Fix.** `admit` reads by name the runs that can publish for the source: `copy`, its backup, and the erasures and extracts of its name and of each part before a dot. The extracts `site.long` are published by `extract-site` and `erase-site`. Missing one of those would be safe, but would make `admit` ballot against a healthy publisher. A damaged record of another source no longer hides this one's.

**Not chosen.** Reading all runs once for all sources would settle ballots by an old view of the ledger.

**Result.** 15 sources take 3,549 opens and 60 take 13,989. In the trial, 500 sources took 3.1 s.

**Test.** `test_forget_reads_no_more_for_each_configured_source_beside_many` now also compares what one more source costs among few and among many. That was 102 and 158 reads.
