# A file that was renamed after the list was in no snapshot of that night

**Found by** a tester of lists: `look a`, then `mv a/result b/` before the run. A plain user's night was `complete` without the file.

**Cause.** The run saw the name gone from `a`, and nothing led it to `b`. An earlier mend kept what had left its place for one night, but without opening by id it could
keep only some directories, and knew nothing of what was not saved before.

**Fix.** After following the list, the run asks each directory of the last snapshot for its stamp (`relist/survey.cpp`). One that has changed is compared by names and inode numbers.
The last snapshot's stamps then stand for a walk's, and the passes and [the proof](../../one-instant.md) follow. The keeping for one night is gone.

**What I dropped.** Calling every such night unproved: a still tree could then never be `complete`. Letting the passes alone find the changes: they only add, so a renamed directory stayed at its old place.
Listing a changed directory as if the list had named it: that asks for the status of each entry, which in a huge directory undoes the list.

**Cost.** Two calls and one scratch row for each directory, and a listing of each that has changed. Nights from a view pay nothing. A busy tree can now end `partial`.

**Tests.** `ChangeList.WhatMovesAfterItWasMadeIsFoundAtOnce`, `ChangeList.WhatKeepsMovingDuringTheNightIsNotLostUnderComplete`, and
`test_a_file_that_is_renamed_after_the_list_is_in_the_snapshot`.
