# Each sifted pull left the erased names in the copy

**Found by** a tester of the operator's tools, who searched every stored byte after a pull.

**How it showed.** A vault had erased 300 files, and pruned. After each nightly pull, their names were in `segments/` until the next prune. A `lock` could have kept them.

**Cause.** The filter's tables have the names that it has chosen, and lie in the run's folder. The pull removed only the catalogs that it had sifted. The tests had so few names that the tables stayed in the run's state.

**Fix.** The pull removes all of its segments that are no copies, but for the tables of its last stage, which have no such names.

**Not chosen.** Digests as the tables' keys. The rewriting reads them in the order of the names, and the catalogs between two passes and the tasks' ranges have names too.

**A run that never concludes** kept them until the next prune, if it was aborted or replaced. One that was resumed did not. Now `abort` removes them, and so does each pull for the run before, also if that had run out of its ten seconds. Segments that are copies stay, since a run that is given up may have published some. A run of an older release is left to prune, since its copies may have other names.

**Left.** The ledger knows only the last run, so a pull that is killed just as it replaces one leaves that one's to the next prune. A bucket that keeps versions keeps these too, and there `erase` never exits with 0.

**Tests.** `test_the_tables_of_a_pull_keep_no_erased_name`, `test_a_pull_that_is_given_up_keeps_no_erased_name`.
