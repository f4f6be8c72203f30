# A file that moved without a record had no copy for a while

**A stated limit.** It breaks the assumption that every change of a name is logged.

**Found by** a storm, seed 81007. A `complete` snapshot had a living file under neither of its names, nor in `~lost`. The next rescan had it again.

**Cause.** If a move has no record, the snapshots keep the file under its old name. When the rolling rescan finds either name, the night becomes a whole rescan, and the file is never without a copy. But anything else that looks at the old name takes it for deleted, since the log is trusted.

| History | The next night, which is `complete` |
|---|---|
| `mv old/f new/f` without a record | has `old/f`. |
| `old` could not be listed last night. Then that move. This was the storm's. | lists `old` again, and drops `f`. |
| That move, and then a logged `rm -r old` | drops all of `old`. |
| That move, and then a new `old/f` | has only the new file. |

Older snapshots keep the file, and it is back once the rolling rescan gets to `new`.

| Mend | Why not |
|---|---|
| A saved name that such a listing finds gone counts as one that the log has missed | The records of a directory that was not listed may have been read on an earlier night, so plain deletions would start rescans. It covers only the second history. |
| Such a file goes to `~lost` | The same, and the snapshot could not be `complete`. |

**The storms' checker** excuses a file only if its move had no record, its old directory was skipped by a snapshot since the last `complete` one, and no night has yet said that it has looked at everything since the move. From then on the file must be at its new name. Its users make neither of the last two histories.

**Test:** `test_unlogged_moves.py`, whose second and third histories are expected to fail.
