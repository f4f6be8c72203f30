# On NFSv4 an opened directory never kept its older rights

**Found by** a tester of access, on a mock of an NFSv4 mount. Owners deleted secrets from 0700 directories and opened those. After a short night, another user read all 9 that the snapshot had kept.

**Cause.** Such a mount shows an ACL for every object, and the comparison of rights assumes the worst of any. So no rights were ever wider than others. The restore drops the ACLs that only restate the mode before it compares, and the backup did not.

**Fix.** All of the backup's comparisons go through one function, which drops them.

**Test:** a third of the scenes of `PrivateBytes.AnOpenedDirectoryKeepsItsOlderRightsWhileOlderEntriesArePending`.

**Open.** If a change lets some in and shuts others out, as `chgrp` does, neither set of rights is the narrower, and the directory gets its new ones at once. The same holds for NFSv4 ACLs that name users. To keep the old ones would show today's files to those who were shut out. To hold those files back too would throw each night's reading below that directory away, so a project that needs several nights might never be saved. That was reasoned, and not built. `PrivateBytes.ADirectoryThatIsGivenToAnotherGroupShowsItNoOlderEntries` is expected to fail.
