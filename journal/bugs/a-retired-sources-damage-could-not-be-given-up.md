# A retired source's damage could not be given up

**Open. Found by** a tester of upkeep. One flipped bit in the newest snapshot of a source that is no longer backed up kept `check` failing for good. Only `forget --all` removed it.

**Cause.** The newest snapshot always stayed, since backups build on it.

**A fix that was undone.** `forget ID --force` removed it once a check had found it damaged. As for a lost manifest, the head is marked as removed, and the newest snapshot that is left stands for it: in `status` and `projects`, for the doubts, and for the guard against another filesystem.

**A wrong step.** The first fix only removed the head. A tester showed that the source then counted as new, so that a bare mount point was saved as `complete`.

**Not chosen.** Building on the snapshot before. Prune and copies rely on no backup using more of a pack than its predecessor did.

**Why it was undone.** A second tester found three faults that are worse than the bug. The next backup had no former snapshot, so it dropped files that a mount covered, under `complete`. A vault had nothing to compare its next pull with. And the reports of damage went too. All who read a removed head take the source for gone, and each must learn to ask for the newest that is left. The first two should still befall a head with a lost manifest, which may go as before.

**Test.** `test_the_damaged_newest_snapshot_of_a_retired_source_can_be_given_up` is expected to fail.
