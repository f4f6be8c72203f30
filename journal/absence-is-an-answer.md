# Absence is an answer, and must come from the server

**The problem.** Prune deletes what nothing refers to, so "there is no such run" is the most dangerous thing that a store or a ledger
can say. A reading against the references of NFS, S3 and etcd found five ways in which 0.2.0 said it, or "stored", without having been told so.
Each was then shown with a stand-in, and each ended in a `complete` snapshot that did not restore, or a restore that called sound data damaged.

| It heard | It believed | Now |
|---|---|---|
| `ESTALE` while listing the ledger | No run is open | The path is opened again, and the listing goes on from its place. Five in a row are an outage. |
| A cached `ENOENT` | The same, for a minute | Only a lookup in a directory that was just opened counts |
| A member of etcd that had lost its disk | The same | Endpoints vote on the cluster's id |
| Status 200 and a web page | The upload is stored | It needs an ETag and no body; reads need an ETag |
| Status 200 with a `Content-Range` | This is the whole object | The header decides |

## Choices

- **Requiring `lookupcache=positive`** would have been less code, but a default must be safe. Opening every directory on every access costs a
  GETATTR for each on NFS. So the first try is one system call, and only a failure walks the path name by name. That walk also checks who owns
  each link, and is the fallback where `openat2` is filtered.
- **Pinning the first cluster id that answers** was the first version. It is safe, since the ledger's owner is checked through the same pin. But one
  command in three then failed, with the advice to rebuild the ledger. The vote costs one read for each endpoint, once a process, and ends at a majority.
- **A ledger key whose file is lost** was an outage for ever. As an error it would also have stopped `rebuild-ledger`, which lists the keys. It now reads as
  present and empty, which every reader finds damaged and can swap.
- **Sharing** follows the set-group-ID bit, and not the group's write bit alone, which a umask of 002 sets on any directory that a user makes. The second
  account is refused by the owner that a new file really got, since some filesystems show one owner for everything.
- **A server that knows no CRC32C** gets a setting, and no detection: a checksum that an error message can switch off protects nothing.
- **A backup without the right to delete.** Tolerating the refusal at each of its seven removals would have been forgotten at the eighth. The job tells
  its store once.

## A silent name server

Giving up a request made libcurl wait for its resolver's thread, on the one thread of all fibers: 0.6 s became 84 s. Destroying connections on the pool
was the plan, but that only moves the wait to the process's exit. `CURLOPT_QUICK_EXIT` detaches the resolver instead, and is one line.
