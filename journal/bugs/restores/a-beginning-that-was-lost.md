# A stopped restore lost its beginning, and the same command undid edits

**How it showed.** `--overwrite` spares what is later than the restore's beginning, and that time was missing in three cases. A small restore below a TARGET that cannot be written had no record.
Any restore had none between the record's removal and its exit: with its output on `/dev/full` it told no verdict, and the same command then replaced an edit, with exit 0.
And a restore that `join` had ended on another machine left nothing for the command that was given again to resume it.

**Cause.** Each place of that time belonged to the work, and went with it. The user goes by the verdict, which comes later.

**Fix.** One rule (`runner/restore_beginning.h`): no name is replaced before the beginning is in the user's cache, and it stays until the verdict has been written out.
A note that nobody removes costs one exit 3, after which it is gone. So the fear of a stale record, [which had spoken against this](../../the-record-leaves-last.md), was too great.

| Other option | Why not |
|---|---|
| A hold in the repository, as runs with checkpoints have | Users who restore their own files often cannot write there. One that does not lapse keeps a snapshot for ever. |
| An xattr on the root | It needs the same right as the record, and shows in every comparison |
| Refuse `--overwrite` without a cache | A full or read-only home is when restores are needed. It is refused only if the target takes no record either. |

Where the target's clock cannot be read, the restore now also waits for a tick. Before, an edit in the first second looked old on Lustre.

## A directory that is moved into place

Its files keep their old ctimes, so they were replaced. A rename does move the directory's own ctime and the parent's mtime. Where both are later than the beginning, nothing below is replaced.

The restore moves both itself, so a resumed one would keep all that is left to do. It therefore notes where it has found each directory, before it changes anything there.
That costs one empty file for each directory that was there before. The parent's ctime was tried first, but the staging directory moves the root's, and a restore in order that of each parent which it hands over.

That rule stopped short of TARGET itself. The beginning was noted for one directory, so another that was moved to its path, or came with a directory above it, made the same command a new restore.
It replaced a user's only copy, and exited 0. The cache now also notes which directory had the path, for each machine, and nothing in another is replaced until the restore has ended.

## `damaged` for what was only not served

`check` had learnt to [tell the two apart](../upkeep/check-claimed-more-than-it-saw.md), but `restore` and `dump` went by the error's fault alone, which is the same. A restore now says `unread`, and neither
notes suspects or advises a repair. A store that refuses a read, or has archived the object, stops the command with its own message, as before.

**Tests.** `test_restore_after_a_stop.py`, `meanwhile_test.cpp` and `test_failing_stores.py`.
