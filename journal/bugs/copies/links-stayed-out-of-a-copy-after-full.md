# Links and empty entries stayed out of a copy after `--full`

**Found by** a tester of sifted pulls.

**How it showed.** A copy had erased a project that the source still had. After `--full` the files arrived again, but no symbolic link, empty file or empty directory did. A restore from the copy lacked them, and exited with 0.

**Cause.** What has no contents is known by its rows, and `--full` writes no row anew that is equal.

**Fix.** Each snapshot notes when the last full backup started. [The pull](../../sifted-pulls.md#what-counts-as-erased) takes what such a backup has seen since the erasure.

**Cost.** A time in each snapshot's entry. While a directory cannot be read, such entries below it are left out again.

**Tests.** `test_a_full_backup_brings_back_all_that_only_the_copy_has_erased`, `test_a_full_backup_brings_back_nothing_that_it_could_not_see`.
