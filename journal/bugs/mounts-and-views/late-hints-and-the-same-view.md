# A second run on one view forced a rescan, or used up the hints

**Found by** a tester of [the mend for a view that is printed again](a-view-that-was-printed-again.md). With two runs for each view, and a rescan of several runs, none was `complete` again. And a view that was printed again during a long rescan still used up the lists' hints, so later `complete` nights lacked files.

**Cause.** That mend asked for a rescan where the hints could be kept. It also compared the view with the last snapshot's time, which in a long rescan is that of its beginning.

**Fix** (`keepLateHints`). A run whose view is no newer than the last run's hands that run's hints on with its own. So a long rescan that has missed a list can also be followed by another in the same night again.

**Left then.** A view that is newer than the last, but older than the end of the last list, still uses them up. No snapshot records that end. To compare with the last run's start would miss a view that is made during the listing; with its start or its end,
the hints would grow for ever where views always lag. A mend needs a stored time for each list's hints, and was not built.

**Tests.** `ShortListNights.AListWaitsForANewerViewAlsoInALongRescan`. `AListWaitsForAViewThatIsNewerThanItsEnd` expected the failure, and now passes.

**Later.** What was left open here is [mended](../../the-earliest-time-that-can-be-proved.md).
