# A hard-linked repository on squashfs

**Found.** A tester of stores restored from two `cp -al` copies in a squashfs image: "cannot sync".

**Cause.** A listing syncs each folder in which a file has a second link, and squashfs has no `fsync`.

**Fix.** A listing lets `EINVAL` and `EROFS` pass.

**Tests.** `DirectoryStore.ListsLinkedFilesWhereNothingCanBeSynced`.
