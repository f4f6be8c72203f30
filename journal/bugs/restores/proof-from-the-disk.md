# Checks and drills that proved too little

**Found.** Testers of upkeep, of mishaps, of stress, of the field and of the tools. A check died after 780 damaged
packs. It and a drill passed on the page cache. A drill sampled 17 files of 2,000 that had 50 names each, compared
nothing for a view, and called a pruned snapshot damaged. A resumed quick check cleared damage that another had found.

**Cause.** Long parameters are not in the run's record. Reads were cached. The share came from a count of names. A
view's ids are not the source's.

**Fix.** The command keeps the parameters that it opened the run with. Reads that serve as proof, also prune's of its
copies, drop their pages first. A drill widens its default sample until it has about 1,000 pieces, compares a view's
files by size, mtime and ctime, and ends without a verdict if its snapshot was forgotten. A check that ends with
suspects unread is followed by a quick one.

**Cost.** A check of a small repository no longer runs from memory.

**Tests.** `test_proof_is_read_from_the_disk`, `test_a_drill_compares_a_snapshot_of_a_view_with_the_live_source`,
`test_a_resumed_check_reads_what_another_has_found_damaged_meanwhile`, and the tests of `Verify`.
