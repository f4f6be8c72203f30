# Reading Lustre's change logs from a client

**The problem.** The catch-up wants to register, to ask for a log's end, and to be told of gaps. A Lustre client can do none of these. It can read from an index to the
end, and clear up to an index for a user whose id it knows. A read from a cleared index just starts later. With no user registered, the index stands still.

| Need | What is done | What else was weighed |
|---|---|---|
| The log is the one that was read last night | The record before each position is kept, and its hash compared. After a crash, indexes are used again. | Clearing all that was read leaves nothing to compare. |
| The user is still registered | A clear up to the record before the first that can be read. It frees nothing, and fails with ENOENT if the user is gone. | Clearing index 0 means everything, and races with new records. |
| An empty log | Refused, with the command that makes two records | A client cannot learn an empty log's index, and until the first record, every clear fails alike with or without a user. |
| Records that are numbered before they are written | A cut waits for every hole below the highest index that it saw | A model showed that stopping at a hole loses files (612 of 3,000 seeds), and so does passing it (4). Waiting for a log with no hole starves. |
| A hole that stays | A gap. A new reader refuses the log while the hole is under an hour old, and then passes it. | The model remembers each such hole for ever, in case it fills. That takes a lasting record, for a server thread that stalls for an hour inside one transaction. |
| A seek scans up to a whole log file | One task at a time reads a log, 32,768 records each, and the stream is kept open for the next | Copying the log into the store first would add a write and a read, for parallel parsing that is faster than the server anyway. A long walk still copies. |

So a night read its records twice: the lead to find the end, and then the tasks. [It now reads them once](long-logs.md).

## Migrations

`lfs migrate -m` changes FIDs, one object at a time. The model moves every row from the old FID to the new, and repeats each call that met a dead FID. Here that would touch
a dozen tables, and every place where the walk meets something gone. Taking a migration as a departure and an arrival needs almost nothing, and the model shows it wrong
only after the first cut. So a late migration makes the catch-up take new cuts. The price is that a migration which goes on through twelve such tries makes one snapshot `partial`.

The seeded test found three holes in that, each in a few of 5,000 seeds:

- A rename can be late in one log, while the migration that followed it is early in another. The old id was then settled at its old place, beside the new one.
- A failed lookup marks its old row as doubted among the late marks, which new cuts threw away.
- After giving up, a directory can be under both ids of its parent. The seal now leaves it one name.

One seed in 100,000 found a fourth. A directory migrated outside the tree, and was then met under its new id, while the late records of its entries had the old one.

The real Lustre showed two more things. A file with several links does get a new FID if another link is on the target, and only one of its names is logged. Looking up all of
the old id's names covers that. And a night ended `partial`, with EIO for one file, after `lfs migrate` of its data and then of its inode. The first guess was a
race, and code was added to take such an error back. But `wc` on that client failed too, until its caches were dropped, and the other client read the file. So the verdict was
right, and the code went again.
