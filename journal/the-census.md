# The census: `--overwrite` goes by a first look

**The problem.** A restore told users' new work from damage by comparing a ctime with its beginning. That undid new work wherever the stamp lied: after a clock was set back, from a Lustre client whose clock lags, and on sshfs, which has no ctime. Tests showed the first and the last. Probes of servers' clocks cannot help with any of them.

**The rule.** Before it changes anything, the restore looks at each selected name of the target. It replaces only what is still as that look saw it. Stamps decide only about the time before the look.

| Option | Why not |
|---|---|
| Watch the target's clock for steps. | It misses a step and its undoing, every client's clock, and sshfs. |
| Carry the look in each task's row. | It is lost with the scratch, unknown to a restore with other options, and a later wave's files would wait unseen. |
| One note for each file that differs. | After ransomware that is a billion more inodes in the target. |
| One list for each directory. | A block for each directory, and no cheap way to find a name among 40 million. |
| **A hash table in the target.** | Chosen. |

An entry has 8 bytes of a hash of the directory's id and the name, 4 of the file's id, type, mode, owners, size and mtime, and 4 of its ctime. The scratch sorts the entries, and a stage writes them as files of 4 to 8 KiB. A free name has an entry too, or a second restore's census would vouch for what has come there.
A name without an entry is kept, so a look that failed replaces nothing. The exception is a directory that its own user must first open: stamps decide then.
Each attempt and each restore that shares the beginning reads all censuses, and any one of them can forbid.

Where a mount has no ctime, a move leaves only its new directory's mtime. So there the census vouches for no name of a directory that has changed since the beginning.

The census also notes which directories were in their places. Before, a kill in the middle of making a token, or the restore's own changes, could make an untouched tree look moved, and its damage stayed.

**What failed.** A tester filled the target. The page that did not fit left a temporary file, whose removal counted as room gained, so the task was tried for ever. A page now goes into the names of empty files if no data fits, and otherwise the restore stops as full.
The page also took the one free place of a test's quota. A census of up to seven entries is therefore always a name; a larger one needs its 16 bytes a name beside the largest file.

**Cost.** One more lookup and status for each selected name whose directory exists, a read of a page for each name that is to be replaced, three stages, and 16 bytes a name (48 for a directory) until the end. With `--in-order`, the first path waits for the look at all of them. An empty target needs none. It was not timed.

**No fix is possible** for two things.

- A change between the beginning and the look, with an old stamp. The target is then in the very state that it would have had if the change had come before the restore, in which case it must be replaced. Nothing has observed the state before.
- On sshfs, a change that keeps size, mode, owner and mtime. Every status is as before. Only reading all files at the first look could tell, and that look would then take as long as the restore.

**Tests.** `test_restore_hidden_writes.py`. Of its first 19 cases, 17 failed on the code before.

**What a second tester found.** [Writes close to the beginning or to a rename](bugs/restores/writes-close-to-a-restores-steps.md) were lost, and [a bind mount](bugs/restores/a-restore-behind-a-bind-mount.md) shared no beginning. And the pages take more than their 16 bytes a name in blocks: on ext4, 10,000 names did not fit into 400 KiB. So [a tight target now gets no census](bugs/restores/a-census-took-the-room-of-a-repair.md).
