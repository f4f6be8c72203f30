# What moves into a directory that cannot be listed counts as deleted

**Found by** a tester of nights. This was open where ids cannot be opened; [elsewhere the run asks](../../survivors.md). A plain user's backup cannot list one directory, and a saved project moves into it. The `partial` night lists that directory, and has no copy of the project.

**Why there is no proof.** Without opening by id, the run sees the same after `mv project closed/` as after `rm -r project; touch closed/other`. So it must keep both or neither, for as long as the directory stays closed.

**What lost.** Keeping such directories for three nights, as an unproved night does (`backup/keep/kept.h`), only delays the loss. Its price is that on any site with one unreadable directory, every restore brings back the trees that were deleted in the last three days.

**Test.** `KeptSubtree.StaysIfItHasMovedIntoADirectoryThatCannotBeListed`, which expects the failure.

**Later.** Such files now wait in [`~lost`](../../lost.md), and that expected failure has gone.
