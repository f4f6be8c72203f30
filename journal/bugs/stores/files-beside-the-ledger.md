# Files beside a ledger were left out of every backup

**Found by** a tester of sources. A repository in S3 needs a ledger that every machine can reach, and the obvious place is the source itself:
`init --ledger /lustre/admin`. From then on all of `/lustre/admin` was missing from `complete` snapshots, and nothing was listed.

**Cause.** The ledger lives in `DIR/ID`, and so `init` rightly accepts a directory with other files. But the backup left out `DIR`.

**Fix.** It leaves out `DIR/ID`. That changes the run's rules, so the next night is a rescan, and saves the files by itself.

**Test:** `test_files_beside_a_ledger_in_the_source_are_saved`.
