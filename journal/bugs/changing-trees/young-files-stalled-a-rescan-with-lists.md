# Young files stalled a long rescan that followed lists

**Found by** a tester of [the fix that made it follow them](../short-nights/lists-after-a-cut-night.md). On btrfs views, with 40 new files and nights that could read 12, the snapshot had the same 23 of 50 files for nine nights.

**Cause.** Each night began as any night from a list does, by reading again what the last had found young. In a view, the newest files can stay young, so one night's reading filled the next, and never overran it.

**Fix.** The nights of a long rescan follow only the lists. They hand on what is to be visited again, and leave the mounts that a view lacks to the rescan. The night after it takes both.
Bytes read had also counted as the gain of a cut night from a list. Now what is pending must shrink, or the next night is a rescan.

**Test.** `ShortListNights.YoungFilesWaitForTheEndOfALongRescan`.
It failed before. The tester's series is now `complete` on its ninth night, in three runs of three; before lists were followed after cut nights, it was on the seventh.
