# A large file on sshfs never ends in short nights (open)

**Found by** a tester of short nights: a still file of 12 MiB on a FUSE mount, and nights that read 4 MiB. Each read its start again. It is listed as pending.

**Cause.** On an unknown filesystem a second reading must match the first, and `unfinishedOf` (`backup/walk/attempts.cpp`) lets a night go on from another's
chunks only if a version alone vouches for them.

**No fix was tried**, for lack of time. To let the first reading go on would not do, since the second must fit a night as well. The record of an unfinished file
needs the reading that it is in, and how far the second has come.

**Test:** `Unfinished.AFileThatMustBeReadTwiceIsSavedInTheEnd`, which expects the failure.
