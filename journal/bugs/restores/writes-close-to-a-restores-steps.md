# `--overwrite` lost writes that came close to its beginning, or to a rename

**Found by** a tester of restores, on simfs. The last two rows are from reading for the same mistake, and from seed 1139 of `test_restore_seeded_users.py`.

| What was lost | Cause | Fix |
|---|---|---|
| On simfs, a write in the restore's first second or two | Stamps were whole seconds, and so were the measured offsets of the servers' clocks. The census came after the wait for a tick, and so saw the write as old. | Each simfs server now tells when it last changed its part of an object, in nanoseconds. One probe on each server is the beginning there. |
| On simfs, a write just before the rename | A replaced file could not be looked at any more | simfs exchanges two files, as ext4 does. The restore exchanges them back if the old one has other attributes or another data version. |
| A write during the last reading of a hard-linked file | No status followed the digest. And a file that was no original any more was still replaced if a status from before the digest equalled the one that it had been judged by. | The digest counts only if the ctime has stood still across it. What goes as an original must still be one at the rename. A data version stands in for the digest on simfs and Lustre. |
| After a kill, a write that kept size and mtime, to a hard-linked file of over 1 GiB or an unreadable one | Such a file had no digest, and its looks were believed until a note on its new ctime was there | A file of any size has a digest, which skips holes. An unreadable one is replaced only by that note, and waits 5 s for a walker that may be about to write it. |
| A write just before a file gave way to a directory | It was moved into the staging area and removed unseen | It is looked at there, and moved back. |
| Nothing, but a kill while the root was taken from its owner left its rights damaged, with exit 3 | The note on that change came after it | It comes before. So does the first note on the root before the record, for which seed 1398 showed the same in two runs of five. |

**Wrong guesses.** One more status after the digest had been tried before, and still lost writes. It did so again here, in a unit test, which led to the second cause in that row.

| Option for the first second | Why not |
|---|---|
| Count the beginning's second as later | Damage from just before the command would stay, so a script's plain repair would exit with 3. |
| Take the census without waiting for the tick | It reaches only a few names within that second. |
| Give all of simfs fine times | Backups would lose their hardest model, Lustre's whole seconds. |

**No fix is possible** for the first second on a filesystem that tells only whole seconds. A write just before the beginning and one just after leave the same state, and the first must be replaced.
Nor has any rename a condition: see [a-write-and-a-kill-at-one-rename.md](a-write-and-a-kill-at-one-rename.md).

**Cost.** On simfs, about ten more metadata requests for each replaced file, a few for each directory that is there, and one more record in its log. A rename now always journals its file, and a server keeps 16 bytes for each changed object.
Without data versions, a damaged hard-linked file of over 1 GiB is read once, within one task. None of this was timed, and the use of Lustre's data version has run only on the mock.

**Tests.** `test_restore_close_writes.py`; in `test_restore_hidden_writes.py`, the write just before the rename on simfs and the kill while the root is taken. `test_a_kill_right_after_the_record_*` stands for seed 1398, and fails each time if the record comes first. All but the control failed before, as did `RestoreMeanwhile.AWriteBehindAnyReadingOfALinkedFileIsKept`.
