# A crossed mount that went after a rename above it was not missed

**Found by** a tester of fixes. With `--cross-mounts`, a directory above a mount that had never been saved was renamed during the run, and the mount then went. The night was `complete` without its files.

**Cause.** The marks of the mounts that a run began with were kept by path.

**Fix** (`source/posix/crossings.cpp`). A mount point cannot be renamed, so marks are now found by their last name. Each also has the inode number and the birth of the directory that holds it.
A name fails if a mount of that name is now nowhere, and lay in this very directory.

**What lost.** The last name alone would fail every other `merged` or `data` when one container stops. A comparison of the tables at the seal cannot tell this from a mount that was removed with its mount point, which is a deletion.

**Hanging mounts.** No call is made on a server's mount or an overlay below the root. There all directories below the top count as one holder, so a namesake on the same mount can fail as well. That errs on the safe side, and is listed.

**Cost.** One status for each mount when a process opens the source.

**Tests.** `test_a_mount_that_was_never_saved_and_goes`, `test_mounts_that_move_or_go_with_their_directories_fail_no_namesake`.
