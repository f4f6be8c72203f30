# Each sifted pull left the erased names in the copy

**Found by** a tester of the operator's tools, who searched every stored byte after a pull.

**How it showed.** A vault had erased 300 files, and pruned. After each nightly pull, their names were in `segments/` until the next prune. A `lock` could have kept them.

**Cause.** The filter's tables have the names that it has chosen, and lie in the run's folder. The pull removed only the catalogs that it had sifted. The tests had so few names that the tables stayed in the run's state.

**Fix.** The pull removes all of its segments that are no copies, but for the tables of its last stage, which have no such names.

**Not chosen.** Digests as the tables' keys. The rewriting reads them in the order of the names, and the catalogs between two passes and the tasks' ranges have names too.

**Left.** A pull that is stopped, or that needs over ten seconds for the removal, leaves some to the next prune. A bucket that keeps versions keeps these too, and there `erase` never exits with 0.

**Test.** `test_the_tables_of_a_pull_keep_no_erased_name`.
