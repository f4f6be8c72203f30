# A retired source's damage could not be given up

**Found by** a tester of upkeep. One flipped bit in the newest snapshot of a source that is no longer backed up kept `check` failing for good. Only `forget --all` removed it.

**Cause.** The newest snapshot always stayed, since backups build on it.

**Fix.** `forget ID --force` removes it once a check has found it damaged, and [the one before stands for it](../changing-trees/a-removed-head-made-a-source-new.md).

The reports of damage stay. They name files of the newest snapshot alone, so if a check has also found the one before damaged, `forget` reports that one as a whole. The next check puts the true files in place of both.

**Two wrong steps.** The first fix only removed the head, and a bare mount point was then saved as `complete`. The second taught three readers to look further back, and removed the reports. It was undone, since all other readers still took the source for new.

**Tests.** `test_the_damaged_newest_snapshot_of_a_retired_source_can_be_given_up`, `test_damage_that_only_the_newest_had_mended_counts_again`.
