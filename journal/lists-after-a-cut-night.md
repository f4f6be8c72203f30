# After a cut night, a site may never follow a list again

**Found by** a tester of sources. This is open. One large drop cut a night from a list. The next night was a rescan, which took several nights and ended with no token, and so the next was one too. Nothing false is claimed: those nights are `incomplete`.

**Cause** (`backup/list/following.cpp`). A list is not followed from an `incomplete` snapshot, and a rescan of several nights keeps no token, since it lacks what the lists of those nights named.

**Why the refusal cannot just be lifted.** A hint that a cut night has not resolved is left as a pending name near the root, so the next night would rescan all below that. A night from a list keeps no place, so it would start there anew each night,
and never end. A mend must carry the hints themselves, and gather the lists of all nights of a rescan. It was not built.

**Test.** `ChangeList.OneIsFollowedAfterANightThatWasCut`, which expects the failure.
