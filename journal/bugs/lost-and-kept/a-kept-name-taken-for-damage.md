# A kept name was taken for damage

**The problem.** Seed 50132 of `./dev mounts --cold` called a sound ext4 damaged. A directory had been moved into one that could not be listed, so the night kept it at its old name. The next night found the old parent
with the same ctime and without that name, which is how a [short listing](../short-nights/listings-cut-short.md) shows. The note stays until the directory changes, so every later night was `partial`.

**The mend.** A name that no listing gave is no evidence. Kept files were already known by their old records, but a kept directory has a current one. It is now known by its note.
`test_a_name_that_was_only_kept_shows_no_damage` builds the scene.

Seed 50296 was the oracle's fault. A night that is cut before it comes to a directory carries the last night's line that it had moved. That is no error, and the oracle now excuses exactly such a carried line.

**XFS exchanges names without a trace.** Seed 16 accused a sound XFS. Two files had been exchanged, and one of the names was then removed. The file that once had it lived on with its old ctime, which was taken to prove that
it had lost no name. But `xfs_cross_rename` dates the two objects only if one is a directory that changes its parent. So on XFS a ctime is no such proof. The directory's own ctime still counts there.
