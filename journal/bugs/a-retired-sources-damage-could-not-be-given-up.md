# A retired source's damage could not be given up

**Found by** a tester of upkeep. One flipped bit in the newest snapshot of a source that is no longer backed up kept `check` failing for good. Only `forget --all` removed it.

**Cause.** The newest snapshot always stayed, since backups build on it.

**Fix.** `forget ID --force` removes it once a check has found it damaged. The head is marked as removed, and the newest snapshot that is left stands for it: in `status` and `projects`, for the doubts, and for the guard against another filesystem.

**A wrong step.** The first fix only removed the head. A tester showed that the source then counted as new, so that a bare mount point was saved as `complete`.

**Not chosen.** Building on the snapshot before. Prune and copies rely on no backup using more of a pack than its predecessor did.

**Cost.** If the source is backed up after all, that night stores everything again.

**Test.** `test_the_damaged_newest_snapshot_of_a_retired_source_can_be_given_up`.
