# A restore exited with 0 over missing files, zeros and unread notes

**Found by** a tester of restores.

| How it showed | Cause | Fix |
|---|---|---|
| Killed as it ended, and repeated with half of the target deleted, it said `complete`. | A decided run was only closed. | Only the command under which the run was decided gives a verdict. The restore begins a new run with the same beginning, and `join` exits with 4. |
| After failed writes, a plain user's unreadable files stayed zeros. | A recent file that could not be read counted as whole. In the veil a name comes before the sync. | There it is replaced. |
| With the segment of its notes lost, a partial snapshot restored as `complete`. | The damage was thrown away, also where links were looked for. | It is a remark. So are a file that the inspection cannot read, and a directory that it may not enter although its saved mode allows that. |
| A late walker's write took a program's capability away. | The kernel drops privileges at any write. | A privileged file of up to 1 GiB gets its name as a copy, if there is room for one. |

To put privileges back after the late write could have lent them to bytes that a user had written since. Making such a file within one task was tried first. It loses the checkpoints under a cap, and needs all of its bundles back from tape at once.

Paths that were handed over are their users', and are not looked at again. The manual's second rule now says that their receipts vouch for them.

**Cost.** Large privileged programs are written twice. A restore that was killed as it ended compares all files again.

**Tests.** `test_restore_endings.py` and `verdicts_test.cpp`.
