# A mount that came on an empty directory was stored as `name~id`

**Found by** a tester of mounts. With `--cross-mounts`, a mount came on an empty directory after the walk. The night was `complete`, the path was empty, and the mount's files lay beside it under `name~id`, which was listed.

**Cause.** Of two directories that need one name, the first that was met wins.

**Fix** (`backup/relist/settle.cpp`). A mount's top wins against a directory with no entries, which is then the one that is stored as `name~id` and listed, for one night.
To drop that directory lost: a subdirectory that left it before the mount came stays where it was first met, and would go with it.

**Test:** `test_a_mount_that_comes_on_an_empty_directory_after_the_walk_has_its_name`.
