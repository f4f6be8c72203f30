# A name that a short night had set aside was never looked at

**Found by** seeds 3 and 5 of the trial of mounts, in about one run of four: a quiet night after a short one was `complete` without an untouched file.

**Cause.** A night with a deadline sets aside the small files that an earlier night left unread, and lists their directory again later. That listing chose its entries by the catalog as it then was.
If the owed file had been renamed, and met under its new name meanwhile, it had two places and no longer counted as small. The new file under its old name was skipped both times.

**Fix.** A name whose inode number is another's is not set aside. The later listing also takes an owed name whose file has been met or read since.

**Test.** Those two seeds, which failed 2 of 8 runs before and none of 36 after. `SetAside.ANameIsLookedAtThoughItsOwedFileTurnsUpElsewhere` is the directed one.
