# A cut night kept new secrets at an old, public place

**Replaced** in 0.7.0 by [true rights and one guard](../../true-rights-and-one-guard.md). No entry is closed any more.

**Found by** a tester of short nights. A user moved a public file and a public directory into a new 0700 tree, and then wrote into them. The night was cut before it had
listed that tree. After a restore, others could read what she had written.

**Cause.** The catch-up reads objects by id before it looks up names. `LastPlaces` then gave the fresh records their old names.

**Fix** (`backup/keep/last_places.cpp`). What is given back a name loses the rights of group and others, and its access ACL: a directory always, since nothing cheap tells
whether something below it is new, and a file if it has changed. The next run reads the true attributes. Only where ids are opened.

Going back to the last snapshot's record would do for a file, but each cut night would read it again, and a directory would need its whole subtree put back.

At first a closed file was also marked old. A trial of cut nights on simfs then found such files under both names on the second night, since the count of links in an old record
proves nothing. It is now only unsettled.

**Cost.** A group cannot read a moved project in a restore of such a night. Without exact versions, a closed file is read once more.

**Later.** A night that had to close at once could read the object and not look up its old name, so that nothing was closed. To close every name whose lookup is put off would close many that stand.
[The guard](../../new-bytes-under-a-name-that-was-left.md) closes those whose object the log says has moved.

**Tests.** `MovedInACutNight.WhatIsWrittenAtANewPlaceIsClosedAtTheOld` and `AlsoIfNoTimeIsLeftToLookUpTheOldNames`.
The judge of simfs accepts such a mode only of what a run lists as not seen (`test_only_what_was_not_read_may_be_closed_to_others`).
