# Limits without a fix

A fault may be called a [limit](../docs/limits.md) if two histories answer every call alike, and need different results. For 0.7.0 somebody who had written none of these proofs checked each, by reasoning and against the code.
One proof was wrong, and is mended here. Several others hold only for the calls that Sheaf can afford. Those are listed apart, and [count as bugs](the-manual-of-0.7.0-against-itself.md#limits-that-are-bugs) where they lose data, answer wrongly, leak or never end. The row on unread names is newer than that check.

## Private bytes at an open path

**The first proof did not hold.** It had one directory, in which a temporary file came and went in one history, and which was closed and opened again in the other. But a new name moves the mtime, and `chmod` does not. And a backup could look at that directory between two equal looks at the file, and so see the bytes and the open mode together.

**It holds with two directories.** Take `P/D/f`. Temporary files keep coming and going in both.

- **A:** both are 0755 throughout. Somebody keeps running `chmod 755` on them.
- **B:** at every moment one of them is 0700. Each is 0755 whenever the backup looks at it.

No call reads both at once. Their times move in both histories, and Lustre's log does not say which mode was set. In A `f` is public and untouched, so it must be saved with those modes. In B nobody else could ever read it.
So no live scan keeps both promises. A view does. [The one guard](true-rights-and-one-guard.md) acts on what a scan does see.

## No call can tell

| Limit | One history | The other |
|---|---|---|
| [A joiner's owners](all-machines-map-ids-alike.md) | It finishes alone, and a file is 2077's. | The file is 1042's, and its mount maps that. |
| [A clone takes the ledger](bugs/filesystems/a-copy-at-the-same-path.md) | The server has restarted. | It was swapped for its clone. The loser is refused, so nothing is lost. |
| [A stalled writer](bugs/filesystems/changes-with-no-trace.md) | It has finished, and keeps the file open. | It has paused halfway. A writer that has closed the file could be told apart. |
| Names that damage hides | They were deleted. | The directory has lost them, and has also changed. |
| [A server that is down without errors](bugs/engine/names-behind-a-dead-server.md) | Files were deleted, and a brick's size has varied a little. | A small brick is away, and each directory that lacks names has changed. |
| [A wholly replaced root](bugs/filesystems/a-server-that-loses-its-disk.md) | Users replaced all its names, and put its time back. | The server has lost its mount. Sheaf refuses, which is safe in both. |
| [A pull's guess](sifted-pulls.md#guesses) | A secret was written just before the erasure. | New work came just after it. Only two clocks that need not agree could tell. |
| [`lock` without a password](bugs/copies/lock-took-any-deletion-for-a-prune.md) | A prune deleted a bundle. | An attacker did. |
| [A late walker](late-walkers.md) | It is dead. | It is paused between its check and its call. Nobody can revoke its descriptor. |
| A class that recalls on reading | The class of that name is online. | It is tape. Only a read tells, and that is the recall. |
| A write through a replaced file's descriptor | None came. | It came after the last check. |
| A change before a restore's first look | It is older damage. | It is new work, stamped by a slow clock. |
| [A disk that is away](../tests/store/unreadable_test.cpp) | It comes back after Sheaf has given up. | It is lost. |
| [An unread name that changes hands](bugs/lost-and-kept/an-unread-name-that-changed-hands.md), where ids go by path | A saved file was renamed over it, and written. | That file was deleted, and the unread one written. |
| A moved file, where ids go by path | `mv` | `cp -p` and `rm` |
| Slow scrambling of a vault's origin | Users rewrite that share of their files. | Ransomware does. |

## A call could tell, at too high a price

| Limit | What would tell | Why not |
|---|---|---|
| [A move beneath a mount](what-moves-beneath-a-mount-has-left.md) | For a plain user without a log, nothing. Root could walk all that is covered. | It would on each night with a deletion. A move out of the root has the same result. That includes a renamed file beneath a new mount of a file, which 0.6.0 kept. |
| [A change that leaves the status](bugs/filesystems/changes-with-no-trace.md) | Reading the file | That is `--full` each night. |
| [A listed link that came and went](bugs/changing-trees/an-excluded-link-that-tells-no-file.md) | The status of every file | Each list with a temporary file would be a rescan. The rolling rescan finds it. |
| [A ledger that was put back, beside a listing that lags](bugs/changing-trees/readers-during-a-servers-trouble.md) | Waiting out the lag | 30 s for every reader |
| [A restore's hold beside an erasure](bugs/erasing/an-erasure-changed-a-held-snapshot.md) | The same, as `hold` does | 30 s for every restore on S3. Without it one fails aloud, and only what was to be erased goes. |
| [A large file is `kept` after a kill](bugs/restores/a-write-and-a-kill-at-one-rename.md) | Reading each old file before it is linked | 79 s against 0.1 s in one trial. The answer is safe, and a repetition mends it. |
| A bundle that is a hole, or on tape | Reading it | That would recall it. |
| [An excluded name that was erased](bugs/erasing/erased-names-outside-the-tree.md) is recorded again | The receipt's digest knows the path, though not whether a newcomer has it now. | An erasure would become a standing rule for all later backups. The name is new input, like a file that still exists. |

## No proof, and no wrong answer

These are missing features. Each is refused, remarked, or only costs time.

| Limit | What Sheaf does |
|---|---|
| An open run of an older release | It refuses, and leaves the run whole. To resume it takes a second copy of the old code. |
| A listing, a deep path, a file on tmpfs or an image that outlasts a night | The night is `incomplete`. |
| Hard links without lasting ids | They are separate files, with a remark. |
| A marker or a move that comes during the backup | The files were included at some moment of it, and are listed as `not_excluded`. |

A Lustre file's metadata server is not saved, and gets no remark. [That too is a choice](restore-on-lustre.md).
