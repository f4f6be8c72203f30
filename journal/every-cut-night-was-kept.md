# `forget` kept every night of a backlog

**Found by** a tester of the core, who made four cut nights from a log, with nothing moved or removed. `forget --keep-last 1` kept all four,
as "has what the next may lack". Nothing was lost, but the store grew through a backlog of weeks. 0.3.0 did not do this.

**Cause.** The change that brought rescans of several nights gave `SnapshotInfo::supersedes` a second writer, which cleared it, and turned the first from
`=` into `&=`. The field starts as false, so nothing ever set it. Every test asked only that it be false where something was dropped, and so passed for that reason alone.

**Fix.** One function decides: `mayLackLastCopies` in `closing/pending.cpp`. It is more careful than 0.3.0 in two ways. A night that has dropped something and has
errors, or is unproved, keeps its predecessor too, since what was dropped may lie behind the error. So does a night with no base, whose pending files have no copies.

**Tests.** `ShortNights.OneThatHasDroppedNothingSupersedesItsPredecessor` failed before. `EqualNights` and `Closing` check the other direction, which now means
something: 2,400 new seeds of the first passed.
