# A listing that was cut short was taken for deletions

**Found by** testers of failing disks and of sources. ext4 passes over a bad block of a directory and ends the listing with no error: 267 of 2,000 untouched files left a `complete`
snapshot. sshfs lists nothing in a directory that has lost its search permission.

**Cause.** A saved name that a whole listing lacked was removed on that listing's word.

**Fix.** `backup/walk/absences.cpp` asks twice more before a saved name goes, on every mounted source.

| Evidence | Result |
|---|---|
| A lookup of the name fails | No name of the directory goes, and it is listed as `unlisted` |
| A lookup finds the same object | The name stays. If the directory has not changed since the run began, it is `unlisted` too, as new names may be missing |
| On a disk: the directory has the ctime that it had when the last run listed it | No name goes, and it is `unlisted` until its ctime moves |

**A wrong guess.** A lookup alone was expected to do. On Linux 7.3, 266 of those 267 lookups say ENOENT. Only the one for the damaged entry itself fails, so the error now counts for
the whole directory, and the ctime is asked as well.

**Why the ctime counted only there,** until [a server that is down](../engine/names-behind-a-dead-server.md) showed that it must count everywhere. A Lustre directory's comes from its clients' clocks, and an image's comes again in the next build. And it proves something only if the last snapshot's names
came from a listing: a night from a log or a list, or one that was cut short, can hold a name that had gone.

**Two slips, found by a tester of the fix.** A name that a run had made up (`name~id`) counted as one that its directory must keep, so one mount during a run left every later night `partial`
(`test_a_name_that_a_run_has_made_up_is_not_missed`). And a device number was taken for a disk, though Lustre makes one up; that was found by reading, and has no test.

**Dropped.** ext4's `errors_count` in sysfs: the kernel raises it from a work queue, so the first damaged listing, which is the one that matters, can end before it moves.

**Left, and why.** If the directory has also changed, and every lookup says ENOENT, each call answers as it would after a true deletion. Names that were never saved leave nothing to compare with. The first of these proved wrong for root: see [listed-and-never-found.md](../../listed-and-never-found.md).

**New directories on sshfs**, found by a later tester, had no saved name to ask for.

- One that cannot be searched lists nothing. An empty listing of FUSE is now followed by a lookup of any name, and EACCES makes it `unlisted` (`test_a_new_directory_that_lists_nothing_since_it_cannot_be_searched_is_listed`).
- After a reconnect sshfs goes on with its old handle, which the new server has given to another directory. So a listing can end early or be another's, and is then cached. The first pass, which outlasts that cache,
  now lists every directory again, and such a run has one more pass (`CachedListings.*`). That costs each night there 21 s and a second listing. Two drops would have to hit one directory. A lock for one listing at a time would have been as
  good only against Sheaf's own listings.

**Costs.** One lookup for each saved name that has gone, and an open and a status for its directory. What lies below a removed directory costs nothing. After an `fsck` that has moved
files to `lost+found`, nights are `partial` until the directory is changed or touched.

**Tests:** `tests/system/sources/test_damaged_directories.py`.
