# A recorder on a busy filesystem

**Found.** Once, a backup of a few files as root did not end in 300 s, while others made and removed trees on the same filesystem. No trace was kept. The catch-up's loops all have limits, but the recorder had two that were nearly without:

| Cause | Scene, beside 20 files on tmpfs | Before | After |
|---|---|---|---|
| A drain ended only when a read found no event, or after 256 MiB. With many writers there always is one, and each request waits for a drain or two. | Eight programs make and remove files | 6.9 s | 2.0 s |
| Each rename of a directory looked at all queued directories, and opened each whose place was unknown. The command's end waited for that. | One program renames directories, and changes the mode of others | 8.5 s | 0.7 s |

These are single runs on a crowded machine. We did not reach 300 s, so that this was the cause is likely, and not proved. On a busy disk each of those opens may wait.

**Fix.** A short read ends a drain, since the kernel has then given all that was queued. Queued directories have indexes. One read may cost 2,048 opens, and more is a gap. A recorder that is told to stop does so after the read at hand.

**Test.** `Watching.RenamesThatWouldEachProbeManyDirectoriesAreAGap`.
