# A mount that was away lost its last version when its parent was replaced

**Found by** a tester of fixes, once. A crossed mount was away, and the directory above it had been replaced by a copy. The snapshot had an empty directory there, and listed nothing.

**Cause.** The source notices a missing mount by the id that was saved under the name, and a new parent has no saved names. They were looked up by path only where all ids were new.

**Fix** (`backup/walk/observe.cpp`). They are looked up below any new directory. The empty mount point is `hidden`, and [inherits the entries of its path](../lost-and-kept/last-entries.md) before the seal.

**Why not the saved id.** The old parent may only have been renamed, with the mount in it, and the walk cannot know that yet. One id would then be both hidden and read. So the mount point gets a new id of the same mount. If the old one turns up,
nothing is inherited, and the empty directory is listed for one night.

**What a tester of the fix found.** An empty file at such a path was taken for the mount point, and left out. Only a directory is now.

**Tests.** `test_a_mount_that_is_away_while_its_parent_is_replaced_by_a_copy`, `test_an_empty_file_at_the_former_path_of_a_mount`.
