# A cut rescan left entries in a gone directory

**Found by** `simulate nights`, seeds 9921382 and 10015827: a snapshot had a [blind place](../../blind-places.md), though nothing was unreadable. The audit had found that a directory "is gone but has entries". With no time for a new
walk, the seal dropped the entries, and listed an error at `~ID` in the root.

**The seed did not replay** at first. The [counts of requests](../../costs-by-stage.md) belong to the thread, so one seed's last ones went into the next one's first record, and changed the schedule. The simulator now drops them.

**The wrong guess** was that it takes `--full`, and directories that are removed. Printing each stage's rows showed the same in both seeds, and neither of those:

1. A directory is newly excluded. A walk by ids lists the directories below it all the same, and finds that a file has left one of them.
2. The night is cut, so the file may have moved to where the run has not looked. Tidying gives it its last place, since that directory has a name as the stage sees the catalog.
3. The same stage drops the excluded tree. It goes all the way down at once, to save a deep tree a stage for each level, and does not see the new name.

**Fix** (`keep/tidy.cpp`). While last places are given, a directory that is dropped on the way down is tidied once more in the next stage. That finds the new entry, and keeps it by the usual rule, below `NAME~ID`. It also covers
the other drop that goes down at once: that of a directory whose id has gone to a file. It costs a lookup for each dropped directory, in cut nights only.

Going down one level a stage would have mended it too. But the levels would then have to remember that they lie below an excluded directory, or all their entries would be kept.

**Test:** `MovedInACutNight.WhatLeavesANewlyExcludedTreeKeepsItsLastPlace` closes the night after each number of calls.
