# An unread name changed hands, and `forget` took a last copy

**Found by** the author and the tester of [the rule for unread files](an-unread-file-that-was-renamed.md), where ids go by path.

| Scene | Why no snapshot stayed |
|---|---|
| A saved file is renamed over a name that was unread already, and cannot be read either. | The blind place was not new. |
| An unread file moves on, changed or into a closed directory, while a readable one takes its name. | That looked like the old file, read at last. |

**The difficulty.** Each looks like something that happens every night: a write to a busy file, and a job's output that is read once it is finished. To doubt those would keep every snapshot, or one for ever.

**Fix.** Both now count if a name has come or gone in that directory, and the file's times speak against a write.

- The first: size or mtime are new, and yet the mtime is older than the last backup. An old record does not have last night's attributes, so there the ctime must have moved since. The walk notes such names, since only it sees the present attributes (`markIfReplaced`).
- The second: the file had not been written since the doubt began, and its name now has another size or mtime. The doubt passes on as if the name had gone. A file that was written later cannot pass it on in this way, so no chain of busy files holds a snapshot.

**Cost.** No request to the source. One lookup in the last catalog for each unread file whose id does not last. One more snapshot can stay for a night. An unreadable file that is replaced each night by one with an old mtime keeps each snapshot, as a new unreadable file each night does already.

**Left.** A file that was written since the last backup and then takes an unread name, or is written as it moves on a second time. Nothing that such a mount shows tells that from the plain cases. The same holds if both files have one size and mtime. `OutlastARenameOverAnotherUnreadFileAfterAWrite` expects the failure.

**Tests.** `UnreadCopies.OutlastARenameOverAnotherUnreadFile` and `OutlastAMoveWhileAnotherFileTakesTheName`; two tests beside them count the snapshots that the plain cases keep. The last two of `test_blind_places.py` use a real mount.
