# An import of old history reopened files in a shared mount

**Found by** a tester of the mount's [first fix](../tests/a-shared-mount-judged-by-the-wrong-file.md).

| How it showed | Cause | Fix |
|---|---|---|
| After `backup --time` of last year's view, any user read files that had been closed or deleted since, in every snapshot. | "Later" went by the sequence alone, so the import was the newest, and vouched as of the day on which it was made. | If `--time` or a view has dated the newest before an earlier one, that one keeps its say too. The import vouches as of its own date. |
| A running mount served a retired source after the 31 days. A restarted one refused. | Guards were kept until a newer snapshot came, which for such a source is never. | Guards carry their expiry. |

Ordering all snapshots by time was not taken. After a clock has gone back, the truly newest snapshot would lose its say.
The first fix moved only imports to their dates, and had that very fault: a tester's nightly `--time $(date +%F)` closed nothing after a backup at noon.
Since guards only add up, both are now heard. The cost is that what an import lacks is left to its owners until the next backup.
The dates of `restore` already asked whether a snapshot is dated by itself. Both now ask `browse/dating.h`.

**Tests.** The last three of `test_shared_mount_ids.py`, each seen to fail before the fix.
