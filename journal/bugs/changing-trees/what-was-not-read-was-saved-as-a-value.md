# What was not read was saved as a value

**Found by** a tester of mounted filesystems, and by one who held the code against Lustre's source.

| How it showed | Cause | Fix |
|---|---|---|
| A file with two names that shows the size 0 was saved empty. | A linked file left its capture before its size was checked. | It is checked first. Such a file is read each night, which also mends the older copies. |
| Under an overlay whose image was rebuilt, a directory kept its old ACL for good. | Its attributes were reused by an equal status. | They are read each time on an overlay, and where the ctime may be the mtime. |
| A file under a lease lost its project id for good. | What cannot be opened gave 0, and the unchanged file's record took that. | It keeps its last one. On tmpfs such a file is no longer called unchanged, since only its bytes tell. |
| A Lustre file that a client had cached was never saved (on the mock). | The cache adds a foreign mirror, which the parser refused. | That mirror is left out. Any other unknown layout is kept as bytes. |
| `chattr +i` and `+a` were dropped with exit 0. | Nothing looked at them. | Such an entry is listed as `lacks_attributes`, and its restore has a remark. No status vouches for it, so older snapshots' files are found too. |

On the way: a growing file kept the layout and project of its first capture, and an xattr that gave `EOVERFLOW` cost the contents.

**Not taken.** Restoring the two flags. They must be set after the last link, rename and check of a restore, and would then stop a second restore. A remark is enough for the promise.

**What it leaves.** A project id that is already lost comes back only with the file's next change, or with `--full`. Beneath an overlay the immutable flag is not listed, since EROFS shows it on every file.

**Tests.** `test_unread_attributes.py`, `Lustre.AClientsCacheMirrorIsLeftOut`, `Lustre.ALayoutOfAnUnknownKindIsKeptAsItIs`.
