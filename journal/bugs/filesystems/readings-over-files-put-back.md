# A stopped check went on over files that were put back

**Found by** a tester of upkeep. A `check --read-data` was stopped, the repository's files were replaced from a mirror in the same directory, and the
resumed check passed without reading them.

**Cause.** A run knew its repository by the path and the directory's birth, and both were unchanged.

**Fix.** It also goes by the ctime of `config`, which no copy keeps. A `chmod` of that file costs a stopped run its progress. Single objects that are
put back beside the same `config` are like any change behind a reading: the next check reads them.

The same sign would not do for the ledger's test for a copy, where a `chgrp -R` would then stop backups.

**Test.** `test_a_mirror_does_not_resume_the_reading_of_its_original`.
