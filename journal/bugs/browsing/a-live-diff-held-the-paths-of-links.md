# A live `diff` took 4.9 GiB on a deep tree with hard links

**Found by** a tester of the fixes, with 8,000 files of two names each below 600 directories of 250-byte names. It had not ended after 100 s.

**Cause.** Each name of a linked file wrote two scratch rows, and each row had the whole path twice.

**Fix.** The rows have the name's place in the snapshot. The path is made only for a name that is reported.

**Test.** `test_a_live_diff_does_not_hold_the_paths_of_links` took 927 MiB before, and takes 51.
