# A shared mount kept open what had moved, where ids go by path

**Found by** a tester of the operator's tools, on bindfs. After `mv project private/` and a backup, every user could still read the project in older snapshots.

**Cause.** An id that the next snapshot lacked counted as a deletion, which keeps the last permissions. Where an id stands for a path, a rename looks just the same.

**Fix.** What has gone from a source whose ids go by path, or whose next snapshot has other ids, is for its owner alone. So is what may have been replaced, by the rule that already served other sources.

The same tester found a second way, on any filesystem: a file moves into a directory and is deleted, and the directory is closed later. The new directories were taken as they were at the file's last
sighting. Now they also count as they were seen last.

**Cost.** On sshfs, SMB and most FUSE mounts, only its owner and root can copy a deleted file out of a shared mount.

**Tests.** `test_without_lasting_ids_what_moves_into_a_closed_directory_is_closed` and `test_the_directory_that_a_file_was_deleted_from_is_closed_later` failed before.
