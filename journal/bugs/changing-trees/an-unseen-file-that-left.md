# An unseen file that left was kept as it was

**The problem.** One seed in about 4,000 of `simulate tape` had stale contents in a `complete` night. Tape had nothing to do with it. A rescan could not list a directory, so all below it was marked as unseen, with a file that had changed.
On the next night that file left the source, just before its directory was listed. It had lived when the night began, so it was given its name back, with the old bytes and no line in `skipped`.

**The cause.** What departs unseen is read by its id. For a file, that rule also asked for a record marked `old`. But only directories are marked below one that cannot be listed, and their files' records stay as they are.

**The mend.** The condition is gone. A file with no name left cannot tell where it lay, so on a night that has any unseen directory, each file that departs costs one more request.

Prints that asked the catalog changed the seed's course and hid the fault. `Unseen.WhatLeavesJustBeforeItTurnsUpIsNotKeptAsItWas` builds the scene, and failed at 4 of its 40 moments.
