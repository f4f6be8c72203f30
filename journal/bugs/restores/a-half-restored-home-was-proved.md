# A backup beside a restore gave a "proved" snapshot that locked a user out

**Found by** a tester of the operator's tools. The nightly backup saved a home that was being restored, with no file yet and as root's with mode 1700. The next day, `restore last-proved --overwrite` gave those rights to the finished home, and exited with 0.

**Cause.** Only the restore knew its mark on an unfinished directory, and only in the target.

**Fix.** The backup lists such a directory as `being_restored`, and looks at it again each night. That counts against its project, so `last-proved` passes over the snapshot. It finds the earlier ones by path, since the directory has a new id.
A restore gives such rights to no directory that is there, and calls the directory `inexact`. It goes by the saved mark, and so does the same with snapshots of 0.5.0.

**Not chosen.** A `partial` verdict: the snapshot is true to the disk, and one user's abandoned restore would fail every night. Saving the directory's earlier rights: it has a new id, and its predecessor may have gone many nights before.

**Without xattrs**, as on NFS 3, there is no mark, and mode 1700 alone may be a user's choice: to list all such would keep a sound project from ever being proved. So the backup looks for a restore's `.sheaf-*` directory above, and then saves the mark that the directory would have had (`source/posix/unmarked.h`). It looks again each night, since the record's going moves no ctime below. A rarer mode would have changed what every resumed restore goes by.
A user's own 1700 below an open restore is listed too, until that ends. Missed are a directory in a plain restore's last stage, when the record has gone, and a record among over 100,000 names.

**Cost.** One note for each unfinished directory.

**Test.** `test_a_home_that_was_saved_half_restored_is_not_proved_and_locks_nobody_out` failed before, and so did `test_without_xattrs_a_restores_record_tells_its_directories_from_a_users`.
