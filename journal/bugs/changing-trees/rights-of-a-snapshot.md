# `trusted.` attributes were never saved

**Found by** testers of mounts and of short nights.

**How it showed.** After a plain user's snapshot, root's first night was cut short, or a mount was away. What it had not seen never got its attributes, not by
`--rescan` either. A plain user's `--full` dropped them all.

**Cause.** A snapshot recorded its run's rights, also for what it only kept. `--full` had no record to take the attributes from.

**Fix.** A snapshot claims more rights than its base only after a rescan that has seen everything. `--full` [keeps its base](../short-nights/full-on-short-nights.md).
The first night after an upgrade from 0.3.0 reads all attributes, whatever that snapshot claims.

**Cost.** While something stays hidden, each rescan reads all attributes, and a list is not followed.

**Test.** `Unseen.ASnapshotClaimsNoRightsThatWhatItKeepsWasNotReadWith`.
