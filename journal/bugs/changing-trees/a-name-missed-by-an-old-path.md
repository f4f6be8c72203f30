# A true name that was missed by an old path

**Found by** the oracle of the projects' grades, in one of 12,600 seasons. A file stayed at a name that it had left, and lacked its true one, in a project that was called saved. Its contents were in the snapshot, which was unproved.

**Cause.** A later night of a long rescan seeks each pending file under all of its names, by their paths in the catalog. A directory that has moved has two paths until arbitration, so the name that the night had just seen was sought by the old one, and missed.
So was the name that the file had left. Arbitration gives up missed names first, and took the true one since it came first.

**Fix** (`giveUpMissedNames` in `backup/relist/arbitrate.cpp`). A miss counts only against a name from an earlier night. One that was seen tonight is ranked as on any other night.

**Test:** `Projects.ANameThatWasSeenTonightOutweighsAMissByAnOldPath`. It is that season, so a change in the order of calls can take it past the scene.
