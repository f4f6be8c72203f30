# Without hard links, a last write and a kill lost the write

**Cause.** A file that `--overwrite` replaces goes into limbo, by an exchange or a link, so that a write in the last instant survives a kill. On a target with neither, the walker only held the old file open over the rename, and copied it back if it had changed. A kill in between lost it.

**Fix.** There the old file is moved into limbo, as one that is removed, and then the new one is moved in. That deleted the copying back, and a call of `TargetObject`.

**The price.** The name is absent for a moment, or after a kill until the restore is repeated. Targets with exchanges or links, such as ext4, NFS and Lustre, keep their single rename.

**What remains.** An exported XFS refuses to move a file whose quota project differs from its directory's, even into limbo. Such a file is unlinked right after a last look. Lustre moves it, and changes its project (`mdd_rename`).

**Tests.** `test_without_links_the_write_is_kept` and `test_without_links_an_unwritten_file_is_replaced`.
