# A project that moved during a cut night lost its files

**Found by** a tester of short nights, on ext4 with fanotify: one `mv` during the rescan, and the snapshot had 370 of 2,000 untouched files. The others were listed as pending.

**Cause.** The project dodged the walk, which dropped it. The catch-up met it as a new directory, and closed before it had read it back.

**Fix** (`backup/last_entries.cpp`). Such a directory inherits from itself, as one with a new id does from its path. It is known by having only rows of tonight. If not even its
new name was looked up, the old one is pending too, and inherits it there. Not dropping it until the catch-up ends would be wrong: the walk has not seen what changed in it.

**Cost.** The inherited files are read again by a later night. A directory that was deleted during the run can stay, as pending, if its name's lookup is put off.

**Test.** `MovedInACutNight.ADirectoryThatDodgesTheWalkKeepsItsFiles` closes after each number of calls. 33 of those lacked files before.
