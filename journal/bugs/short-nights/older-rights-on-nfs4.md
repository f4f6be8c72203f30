# On NFSv4 an opened directory never kept its older rights

**Found by** a tester of access, on a mock of an NFSv4 mount. Owners deleted secrets from 0700 directories and opened those. After a short night, another user read all 9 that the snapshot had kept.

**Cause.** Such a mount shows an ACL for every object, and the comparison of rights assumes the worst of any. So no rights were ever wider than others. The restore drops the ACLs that only restate the mode before it compares, and the backup did not.

**Fix.** All of the backup's comparisons go through one function, which drops them.

**Test:** a third of the scenes of `PrivateBytes.AnOpenedDirectoryKeepsItsOlderRightsWhileOlderEntriesArePending`.

**Left then,** and [mended since](a-directory-given-to-another-group.md). If a change lets some in and shuts others out, as `chgrp` does, neither set of rights is the narrower, and the directory gets its new ones at once. The same holds for NFSv4 ACLs that name users. To keep the old ones would show today's files to those who were shut out. To hold those files back too would throw each night's reading below that directory away, so a project that needs several nights might never be saved. That was reasoned, and not built.

A second look found no sound fix either:

| Way | Why not |
|---|---|
| Keep the old rights if nothing newer lies below | A short night saves the day's changes first, so a project in use has both kinds. It would pass the test, and leave the leak. |
| Take the new rights, and move the older entries to `~lost` | Nothing leaks, and the work is kept. But one `chgrp` of a project's top would move all its files at the deadline, and the snapshot would lack them. |
| Give the directory only the rights that both sets share, in the backup or the restore | It is safe and cheap, but those are rights that it never had, which [was given up](../../true-rights-and-one-guard.md). |
