# An open file that left between the cuts kept an old version unlisted

**Found by** seed 7100889 of the simulator's `nights`, the only failure among 2,500 new ones: a `complete` snapshot had stale contents.

**Cause.** Where the log may lack the opens of old handles, as on Lustre, each night checks every file that has a name. A file that was removed, or left the root, between the two cuts has none at that time. It then got its name back, with the record of the night before, though it had been written since. A file that left later was checked, and a test covered only that.

**Fix.** Such a file is looked at when its departure is followed, like one that a long rescan has not come to. So it is read, or listed as `vanished`.

**Test.** `OpenWriters.NorIsOneThatIsRemovedOrLeavesTheRootAtAnyCall`.
