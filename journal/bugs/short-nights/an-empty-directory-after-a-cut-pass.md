# A directory was stored empty after a cut pass

**What showed.** Seed 720138 of `tests/mounts`, once among 300 new ones. Four replays passed. On tmpfs without a log, a rescan of two nights ended `partial` and unproved. It had an empty directory with no line of its own. Its saved files were in `~lost`, so no copy was lost.

**Cause.** A directory that leaves its path between its lookup and its listing loses its entries, and is owed a listing by the passes. If a deadline comes first, all that is left of that debt is a `slipped` note on its name (`runReport`). A night that goes on with the rescan has no passes. For that note it listed the parent, taking only names that are new or unread, and dropped the note. So the directory stayed empty, even if it was back in its place. Release 0.6.0 has the same code.

A second way led there, in no release. The seal drops a `slipped` note if the name is in use and a pass has found its directory unchanged. That is so when something further up had moved and come back. The next night then knew of no debt at all.

**Fix.** `findOwed` also owes a listing to the directory that has a `slipped` name. It is then listed, or gets an `unproved` line if it is not found. The seal keeps the note for as long as the listing is owed.

**Options not taken.**
- To compare the numbers in the parent's listing was the first guess. It finds a replaced directory, but not one that has come back.
- To hand the directory on as not looked at (`oweLook`) needs no note. But it keeps open a rescan whose walk has ended, so one removed directory could cost the next night its new rescan.

**Why it was hard to repeat.** About 10,000 pairs of nights in memory had passed, and so did 5,850 more. The second night goes on only if it has a deadline too, and if the first has left something, such as another directory to walk. Otherwise a new rescan mends all. With both, two of the calls at which the directory can move show it.

**Test.** `MovedInACutNight.ADirectoryThatDodgedItsListingDoesNotPassForAnEmptyOne` failed for a replaced directory, for one that came back by day, and for one that came back for the passes. The last needs both halves of the fix.
