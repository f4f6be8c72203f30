# Compare-and-swap in a directory

`link(2)` to the next version's number fails if that name exists, also across the clients of a shared filesystem. That
is a compare-and-swap until old versions are removed: a job that was paused before its link then finds the name free,
and believes that it still owns its shard. Keeping all versions is no answer, at two lead renewals a second.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
|---|---|
| `flock` or a lock file | A paused holder blocks the takeover that is meant to replace it. Breaking the lock by age rests on a clock. |
| Link, then look for a higher version | A writer that really won, and was then overtaken, can't tell itself from one that re-created a name. |
| Link into a directory named after the expected version, and remove that | A call that has resolved the path can land between the directory's emptying and its removal. |
| **Take away the link's source** | Chosen. |

A writer makes its draft first, and then checks the version. A winner removes all drafts up to its version, and only
then old versions. So a paused writer either sees the newer version or has nothing left to link. The test pauses a
writer exactly at its `link` call, and lets others overtake it by one to four versions.

A removed key leaves nothing behind, and yet its versions must not repeat. So a key starts at a random 62-bit number,
and comes into being by renaming a filled directory, which fails where one exists.

A value can be read between its link and the directory's sync. The draft stays until that sync, so a reader who sees it
syncs first; other reads cost no sync.

## Cost

On ext4 on a shared virtual machine, one run: 2.2 ms for a swap (two syncs), 1.9 ms to create a key, 0.11 ms for a read,
and 23 ms to list 1,000 keys. One flat directory would list faster, but each swap would have to read all of it twice.
