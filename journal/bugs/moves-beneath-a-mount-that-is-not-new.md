# What moves beneath a mount that is made again loses its last copy

**Open. Found by** a tester of the rule for new mounts. A disk is unmounted, a folder is moved into its bare mount point, and the disk is mounted again, all between two nights. Or a file is renamed, and another is bound over it. The backup takes that for a deletion, and `forget` removes the last copy of a file that still exists.

**Cause,** by reading. `mayHideMoves` passes over a name that was a mount the night before, and over all but directories.

**No fix was tried.** Root can look beneath any mount on a night that has dropped something. But stray files lie beneath many mount points for years, so it must also tell whether that directory has changed since the last night. A plain user cannot look, and would have to go by the mount's id.

**Test.** `test_what_moves_beneath_any_mount_keeps_a_copy` is expected to fail.
