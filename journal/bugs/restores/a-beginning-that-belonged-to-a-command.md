# A resumed or second restore undid newer work

**Found by** a tester of restores, and by a reader of the manual's limits.

| How it showed | Cause | Fix |
|---|---|---|
| Resumed with another cache, a restore overwrote a directory that had come to TARGET's path. | Only the cache said that the root had been another. | So do the open run and the hold. A small restore that overwrites now has such a hold, which lapses after a day. |
| `--path ann` undid an edit that was made while `--project ann` was open. | A beginning was shared by a digest of all options. | An open restore lists up to 64 paths that cover its work. Each place takes the earliest beginning, and the notes of the restore that gave it. |
| 20 of 20 edits were undone where the data servers' clocks were ten minutes behind. | All stamps were compared with one server's time. | A probe file on each server gives its offset. A network mount below TARGET is probed when it is entered. |
| A write just before the replacing rename was lost. | No rename has a condition. | On a local filesystem the two files are exchanged, and exchanged back if what came out has changed. |
| So was one through a second link, with the mtime put back. | The note had no ctime. | The ctime is noted once one name is left. To note it after each was tried: another walker may be moving a third name just then. |

**Options.** One beginning for the whole second restore would have kept damage in places where the first never was. The earliest of all servers' clocks would have kept ten minutes of damage on the others.

With 30 seeds, the seeded test found a hole in the first fix. A restore with other options did not notice another root on an overlay, where the root's id is its path. It now looks for the first restore's record there.

The test of clocks failed now and then, and that was a second hole. The beginning was read from a new directory, as if its own server had stamped it. That is done by the server of its name, and so is a move.

A tester of the fix found three more. Directories above a shared path were judged by the new beginning. Targets were compared as strings, so a second mount hid one from the other.
And a small restore of somebody who may only read the repository left no hold; its cache now stands in.

**Cost.** Up to five rounds of one file on each simfs server and a second of waiting, for each attempt. A few more requests to the store for a small restore that overwrites. Three more calls for each replaced file, and three more notes if it has other names.
An open restore of 0.5.0 must be given up with `abort`, and then keeps its beginning.

**A second round** took up what that had left.

| How it showed | Fix |
|---|---|
| A change was undone if its clock had been set back, or was a client's that lagged. | [The census](../../the-census.md). |
| So was a write through a third link that kept size and mtime. | The note has the file's digest, which no other walker's rename disturbs. A file of over 1 GiB, or one that cannot be read, has the ctime noted that each removal leaves. |
| A restore that was stopped just before its verdict was unknown to another machine. | Its hold goes only once the verdict is printed. |
| Two machines with nested targets at other mount points did not share a beginning. | Each looks for the other's record above and below its own target. One whose mount ends before it could see that record takes it to be there. |
| On a server, a write just before the rename was lost. | The file is kept open across the rename. If it has changed, it is copied back. |
| The seeded test, widened again: after another directory had come to an overlay's TARGET and the restore had been resumed, one with other options overwrote it. | A hold is written once, so only the record knew. The second restore now reads that too. |
| A tester's fuzzer: the restore linked a missing name to a file that was there, took the new ctime for a user's, and left that file's other names wrong. | The file is noted before it is linked too. |
| The probes of clocks stopped every overwriting restore to a simfs with one dead data server. | A server that does not answer is left out, and the census goes to the others. |
| A small restore's hold that had lapsed was never written again. | It is removed first. |
| Two of 60 new seeds: after a kill in its first moments, a restore took its own change of TARGET's ctime for a user's, and left TARGET's rights wrong. | The root is noted before its time is put back. |

A hard link would have kept the replaced file on simfs too. It was not built: it moves the ctime, so after each kill either some damage would stay or every replaced file would need a digest.

**Left.** simfs forgets an open file with its last name, so there a write in the instant before the rename is lost.
A file of over 1 GiB with several names goes by size and mtime alone if a kill falls between a rename and its note.

**No fix is possible** for a file that is *moved* to the name in that instant, on a server without `RENAME_EXCHANGE`. The only other way is to move the old file aside first. The name would then be missing for a moment, or after a kill until the restore is resumed, and a program that appends to it would start an empty file.

**Tests.** `test_restore_among_moves.py`, `test_restore_hidden_writes.py`, and the first test of `test_restore_seeded_users.py`.
