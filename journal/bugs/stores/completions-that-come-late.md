# Three faults of sending a completion only once

**Found by** a tester of [that fix](a-second-completion-freed-a-bundle.md), with a proxy before MinIO. Release 0.5.0, which repeats completions, passed all three trials.

## No backup ended

Each completion took 6 s, and a balancer said 504 after 2 s. The writer looked for a fixed 1.5 s, and spent the key. After 153 s the bucket had 383 MB for a tree of 10 MB.

The writer now keeps a sample of the keys that it has spent. Before it spends another, it looks whether one of those has come after all. Each time that one has, it waits four times as
long, up to 30 minutes. The wait is a multiple of the time that the failed request took. Plain doubling after every failure would have made each prompt 503 ever dearer, though none of those ever lands.

**Cost.** Each job learns anew, and wastes a round of bundles for each step.

## A hold came back

A hold's first completion landed 12 s late, after a second upload had placed the hold and the restore had released it. The snapshot stayed held for good.

Before a key is removed, its undecided uploads are now aborted. That is the one moment at which an abort can do no harm, since nobody wants the bytes. A process knows its own.
For a hold that another has placed, it lists that key's uploads.

| Option | Why not |
|---|---|
| Abort the first upload when the second begins | It may land just then, and SeaweedFS would free the bytes of a live object. |
| Keep the restore's record, so that a later command clears the hold | It would mend neither a copy's hold nor a user's. |

**Cost.** Two listings for each hold that another process releases. Keys that may not list or abort uploads go without this guard.

## Erased bytes stayed in an upload

A killed copy, or one 503, left an upload with 29 MB of a file. `erase` and `prune` then exited with 0. Such an upload is spared for a day, since a prune or a repair on another machine
may be completing it, and no ledger shows those. So it cannot safely go sooner.

The prune that would end an erasure now looks at what is left. If a young upload has no object, the erasure stays open, and the exit code is 3. It is also 3, once, if uploads cannot be listed.

**Tests.** The last two of `test_completions.py`, and `test_no_prune_ends_an_erasure_while_an_upload_may_hold_its_bytes`.
