# `forget` kept every night of a backlog

**Found by** a tester of the core, who made four cut nights from a log, with nothing moved or removed. `forget --keep-last 1` kept all four,
as "has what the next may lack". Nothing was lost, but the store grew through a backlog of weeks. 0.3.0 did not do this.

**Cause.** The change that brought rescans of several nights gave `SnapshotInfo::supersedes` a second writer, which cleared it, and turned the first from
`=` into `&=`. The field starts as false, so nothing ever set it. Every test asked only that it be false where something was dropped, and so passed for that reason alone.

**Fix.** One line of `closing/pending.cpp` decides: a cut night supersedes its predecessor if it has a base and has dropped nothing but what a log shows deleted.

**A first fix lost a last copy.** Like 0.3.0, it let a night supersede that had dropped something, as long as no names were pending. A tester of that fix moved
a large file between two btrfs subvolumes, and renamed one on a FUSE mount with ids by path. Either gives it a new id. The night listed every directory, dropped the old id,
and was cut with the new one pending and no copy; `forget --keep-last 1` then removed the only copy. So without a log, the nights of a backlog stay if
files are deleted on each. That costs space, until a night has nothing pending.

**So did the second.** With ids by path, `mv big big.1; echo new > big` drops no id at all. The same tester showed it. Such a night never supersedes.

**Tests.** `ShortNights.OneThatHasDroppedNothingSupersedesItsPredecessor` failed before the fix, and `ShortNights.AFileThatComesBackPendingUnderANewIdKeepsThePredecessor`
with the first one; `ShortNights.WithIdsByPathARotatedFileKeepsThePredecessor` with the second. `EqualNights` and `Closing` check that direction too, which now means something.
