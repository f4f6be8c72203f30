# An import of old history reopened files in a shared mount

**Found by** a tester of the mount's [first fix](a-shared-mount-judged-by-the-wrong-file.md).

| How it showed | Cause | Fix |
|---|---|---|
| After `backup --time` of last year's view, any user read files that had been closed or deleted since, in every snapshot. | "Later" went by the sequence alone, so the import was the newest, and vouched as of the day on which it was made. | A snapshot that `--time` or a view has dated goes before those with later contents, and vouches as of its own date. |
| A running mount served a retired source after the 31 days. A restarted one refused. | Guards were kept until a newer snapshot came, which for such a source is never. | Guards carry their expiry. |

Ordering all snapshots by time was not taken. After a clock has gone back, the truly newest snapshot would lose its say.
For the same reason an import passes only those whose date the clock had reached when it was made.
The dates of `restore` already asked whether a snapshot is dated by itself. Both now ask `browse/dating.h`.

**Tests.** The last two of `test_shared_mount_ids.py`, each seen to fail before the fix.
