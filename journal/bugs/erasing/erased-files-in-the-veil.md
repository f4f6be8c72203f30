# Erased files came out of a stopped restore

**Found by** a tester of restores. A restore was stopped, its hold released, and a home erased. The same command then published that home, with exit 0.

**Cause.** It began a new run, but took the hidden tree over, which was named by the snapshot's id alone. `join` went on with the old run.

**Fix.** The tree's name has the edition. Each process checks the edition before it reads the snapshot, and the lead does again before it moves a tree into sight.

**Cost.** One listing of the source's snapshots in each process. What was in sight before the erasure stays, as in any finished restore.

**Test.** `test_erased_files_do_not_come_out_of_the_veil`.
