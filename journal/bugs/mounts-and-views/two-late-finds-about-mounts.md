# A subvolume that a view lacks, and a mount at a moved directory's name

**Found by** testers of the fixes.

- After live nights, the first night from a btrfs view without `--cross-mounts` lists a nested subvolume and is `partial`, but does not keep its last copy.
- A directory is moved aside, and a disk is mounted at its name. The next snapshot is exact, but lists the name as hidden, so its restore exits with 3. The night after is clean.

**Fix.** The subvolume inherits its path's entries, like any mount point. The second note was written by the walk, which cannot know yet where the old directory is. The seal now drops it if that directory has a name in the snapshot.

**Tests.** `test_a_subvolume_that_the_first_view_lacks_keeps_its_copy_without_crossing` and `test_a_mount_at_the_name_of_a_directory_that_has_moved_hides_nothing`.
