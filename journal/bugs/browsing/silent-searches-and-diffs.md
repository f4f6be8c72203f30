# `find --deleted` and `diff` were silent where they could not tell

**Found by** a tester of the operator's tools.

- `find --deleted PATH` printed nothing and exited 0 for a mistyped path, or one above the source. That reads as "nothing was deleted". It now fails if no snapshot has the path, as `versions` does.
- `diff A B` said "no differences" though B could not read the files that had changed. It compares catalogs, and B's has the kept versions. That answer is true of the snapshots, so it stays; `diff` now says that B is not
  `complete`, and which command lists what it lacks.

**Tests.** `test_a_search_below_a_path_that_was_never_saved_fails` and `test_a_diff_says_that_a_snapshot_lacks_something` failed before.

The same tester saw `explain` call a file "backed up" that `check` had just named as damaged. It now reads those pieces of the file that lie in packs which a check has named.
A first mend asked the source's list of damaged files. A tester of the fixes showed it wrong both ways: that is the next backup's to-do list, which lacks deleted files, and which a repair does not clear.
`test_explain_tells_of_damage_that_a_check_has_found` failed before.
