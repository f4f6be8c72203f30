# Kept copies make `forget` see a sharp fall

**Found by** a checker of a record of nights under faults. With ids by path, a project that held most of the files was renamed before each of two unproved nights. Each kept the old path too, so the snapshots had 201, 402, 602 and then 202 files.
`forget` reported a sharp fall, and forgot nothing of that source until it was forced. Nothing is lost.

**Cause.** The guard in `upkeep/forget/forget.cpp` compares the snapshots' file counts, which include what is kept.

**No mend was built.** Each that was weighed lets the guard miss a true fall, or is large:

- Not to count unproved or cut snapshots, or their kept files. Without ids a move is a deletion and a creation, and after a true deletion the snapshot that keeps the files can be the only one left that shows the fall.
- To leave kept files out of the newest count too, so that the guard stops a night sooner. That seems sound, but needs a new stored count. A cut night keeps a subtree by its one name, and would have to walk it as it closes.

**Tests.** `KeptCounts.FilesThatHaveOnlyMovedShowNoFall` expects the failure. `FilesThatWereDeletedAndKeptStillShowAFall` is what a mend must keep.

**Later.** Nothing is kept at its old name since [`~lost`](../../lost.md), so the bug and those tests have gone.
