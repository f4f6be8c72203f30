# A bad inode in the ledger or of `~drafts` stopped backups while `check` passed

**Found by** a tester of sources, who cleared single inodes of a repository with `debugfs`.

**Cause.** Every write goes through `~drafts`, and nothing can replace a name whose inode cannot be read. The ledger passed the kernel's error on bare, and `check` took it for a ledger that is out of reach, which is only a warning.

**Fix.** `~drafts-spare` stands in, with a warning. The ledger names the two ways on, `fsck` and a new ledger, and `check` reads all its keys and counts a bad medium as a problem.

To read such a key as a damaged value would let commands replace it, but cannot help where the inode is a folder's.

**Tests.** `test_an_unreadable_folder_of_drafts…`, `test_an_unreadable_inode_of_the_ledger…`.
