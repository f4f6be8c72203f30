# An open file that was excluded for a while kept an old version

**Found by** seed 4500624 of the simulator's `nights`, the only failure among 4,500 new ones: a `complete` snapshot had stale contents.

**Cause.** Where the log may lack the opens of old handles, as on Lustre, each night checks every file that has a name. A new exclude rule took this file's name by its directory's old path. The directory had moved, so the name came back when the rules were applied again, which is after that check. The file kept the record of the night before, though it had been written since.

**Fix.** A known file that has no name is read when a lookup gives it one, by the rule that following has for one that left between the cuts (`hasMissedTheCheck`).

**Test.** `OpenWriters.NorIsOneThatIsExcludedWhileAllFilesAreChecked`.
