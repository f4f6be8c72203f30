# Through a mount of simfs, a power cut left directories without their owner or ACL

**Found by** a tester of [the mend for `simfs://`](what-the-mend-of-power-cuts-left.md).

**Causes.** The mount told of a server's new life only at `fsync`. Until then the mode, and the removal of the mark, built on an owner or an ACL that was lost. And the kernel takes a name without an object for free, while the server refused it to all but a new directory.

**Fix.** The mount remembers for each node in which life it got attributes that are not durable. In a later life it refuses further ones with EIO: for as long as the directory stays open, or else once. `fsync` fails as long, so the walker ends without a report. Its successor opens the directory anew, and finds the mark. A call that is waiting for the server as the new life shows is held back and judged again.

The server now counts a name without an object as free for any create, link or rename.

| Option | Why not |
|---|---|
| Refuse all changes after a cut, as the target for `simfs://` does | Other programs use the mount. |
| Refuse them to each process that has made one | FUSE tells only a thread's id, and a shell would be refused for ever. |
| Refuse once for each directory | The next step would land. And a successor would meet one such directory after another. |
| A sync between the steps of each directory | It would slow every restore down. |

**Trial.** 900 directories with owners and ACLs, and a real cut of one of 1 to 3 metadata servers in the stage `attributes`. Before, all 4 restores left 2 to 19 directories `inexact`. Afterwards all 4 were identical.

**Cost.** The mount keeps about 40 bytes for each such node. A create that finds its name taken looks at the holder, which may lie on another server.

**Tests.** `test_restore_lost_writes.py`: three failed before. The one for names could never have passed, since no file replaces a directory that has survived, and simfs drops a time's fraction. It now removes those directories and has whole seconds, and also compares the contents.
