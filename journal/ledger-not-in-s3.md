# The ledger is not in the bucket

Takeover, steals and phases each need one compare-and-swap. The first idea was to make them S3 conditional writes,
so that a cluster would need nothing but a bucket.

## The test that ended it

Six virtual machines ran MinIO (2025-01-20, erasure code 4+2), and five of them etcd 3.4.23. Writers raced to create
one key, each through another server, while machines lost power (one, then all), were paused, and were split 2|4 and
3|3. Then every acknowledged write was read back. The machines were shared with other work.

| | Acknowledged | Keys with two winners | Acknowledged, then gone or overwritten |
|---|---|---|---|
| MinIO `If-None-Match: *`, no faults | 413 | 0 | 0 |
| The same, faults | 2,230 | 0 | 1 |
| The same, faults and the load of the next two rows | 1,178 | 106 | 106 |
| MinIO, one writer for each key, faults | 19,671 | | 0 |
| etcd transaction, faults | 12,854 | 0 | 0 |

Without faults the condition looks perfect, which is how such a design would have passed ordinary tests. A later
MinIO may do better, but a site's server is not ours to choose, and two winners mean two owners of a shard.

## What follows

- The store is asked only for what held: every key has one writer, so keys carry a random writer id.
- Compare-and-swap is a separate, small interface, on etcd or a directory. The cost is a second service for S3 sites.
  The store alone still restores every snapshot and rebuilds the ledger.
- etcd is reached through its JSON gateway, with the HTTP code of the S3 store, so there is no gRPC dependency. On
  loopback a swap took 1.6 ms, a read 1.0 ms, and a listing of 1,000 keys 18 ms (one member, one run, shared machine).
