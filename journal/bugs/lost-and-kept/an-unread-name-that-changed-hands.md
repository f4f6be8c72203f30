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

**Files that are written too.** Two more signs tell these from a write:

- A file that was written and then renamed over an unread name has a ctime after its mtime. So has each file that is saved by a rename, and one of those that no night can read would keep every snapshot. So it counts only if a saved file has gone from the same directory, or its name has a shorter one now, which a tester added. The lead looks through at most 16,384 of its names.
- A file that keeps being written does not shrink, as a rule. If its name now has a shorter one, as after the rotation of a log, the doubt passes on.

**A name with an old record.** A tester of tools then lost a file that was never written: it was renamed over a saved one, and a night later moved on, while a new file took the name. That name's record had the copy and the attributes of the replaced file, and the rule passed over such records. Nothing tells whether the file is still there. So if a name has come or gone in its directory, the doubt also takes in tonight's new unread files, but only those that have not been written. To take them all would let a chain of busy files hold a snapshot for ever. `OutlastARenameOverASavedFileAndThenARotation` failed before.

**What no rule can mend.** In each row both histories answer every call alike, since such a mount tells a file only by its path, size and times.

| One history | The other |
|---|---|
| The saved `a` is renamed over the unread `b`, and written there. | `a` is deleted, and `b` is written. |
| The saved `a` is written and renamed over the unread `b`. A new `a` gets at least its old size. | `a` and `b` are each saved by a rename. |
| The unread `log` is written, and renamed to `log.1`. A new `log` gets at least its old size. | `log` is written and closed, and a new `log.1` cannot be read. |

The right ones happen every night beside any busy file. To keep the copy for the left ones is to keep every snapshot, or one for ever. The same holds if both files have one size and mtime. Also left is a written file that comes from another directory, which only a user's every deletion would show. `OutlastARenameOverAnotherUnreadFileAfterAWrite` and `OutlastAMoveWhileTheyKeepBeingWrittenAndAnotherFileTakesTheName` each pass for the sign, and expect the failure without it.

**Tests.** `UnreadCopies.OutlastARenameOverAnotherUnreadFile` and `OutlastAMoveWhileAnotherFileTakesTheName`; four tests beside them count the snapshots that the plain cases keep. The last two of `test_blind_places.py` use a real mount.
