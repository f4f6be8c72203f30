# A cut night moved files out of their private directory

**Found by** a tester of short nights: a user sorted the files of a 0700 directory into a new tree and removed it. The night was cut before it came to them, and
had them as `name~id` in the 0755 parent, where a restore let everybody read them.

**Cause.** An object that keeps its last place climbed to the first directory that still had a path.

**Fix** (`backup/keep/last_places.cpp`). The directories on the way that have lost their names stay too, as pending, with their saved attributes.

**What failed.** Giving every directory on the way its last name marked names as seen gone that still stood, and a later night dropped them (seed 16618 of
`EqualNights`). And last places can form a cycle, if one of those directories has moved into another (seeds 575, 4074 and 6430 of `Closing`). At first the
object still climbed there, and lost its guards. Now the move that closes the cycle is undone: that directory gives up its new name, which is listed and looked up the next night, and the object waits for the next round of tidying.
The last snapshot is a tree, so each cycle has such a move, and the rounds end.

A tester of nights found the climb in plain use too: a private directory had moved, and its old parent was removed. For one round it then has two names, and only the first was followed. Any name that has a path now counts.

**Tests:** `LastPlace.WhatLeavesADirectoryThatHasMovedOutOfARemovedOneStaysInIt`, `LastPlace.WhatMovesBelowAPendingDirectoryIsKeptAndNotReadAgain`, `LastPlace.DirectoriesThatHaveMovedIntoOneAnotherStillGuardWhatIsKept`.
