# An erasure changes snapshots that others are using

**The problem.** Everything else rests on a snapshot never changing. Prune takes no lock, a night builds on the head, and a copy knows snapshots by their ids.

## The same id, in a later edition

| Option | Why not, or why |
|---|---|
| New snapshots, and tombstones for the old | The sequence would be out of order. A copy would pull them all as new, and its policy would then drop the old ones: it would erase on its origin's word. |
| Overwrite the entry | No key has two writers, and a lock takes that for an attack |
| **A further entry, whose key has an edition** | The highest counts, by the listing alone. A late writer of the old entry changes nothing, and a ledger from before the erasure shows as stale. |

## Who gives way

A backup and an erasure each open their run, and then look for the other. If the backup waited, one interrupted erasure would cost every night until somebody noticed. So the backup gives the erasure up, which is a swap in the ledger, and possible until it is decided. One that is decided has only entries left to write, and the backup's command finishes it.

The night after an erasure cannot follow the log, if the head has lost rows: a file that is still in the source would stay missing from snapshots that call themselves complete.

## Traps

- A backup's conclusion removes those of its own segments that its manifest does not name. Repeated by a paused lead after an erasure, that would be all of them, though a held snapshot may have inherited some. It now leaves later editions alone.
- A prune that read its roots before an erasure may write a bundle after the next prune has come and gone. So it looks for new erasures after each round, and marks the source again. A bundle without rows, as a dead one leaves, is always compacted.
- An extract breaks prune's rule that what no snapshot uses will never be used: a listing may show the tombstone of a snapshot, and not its extract. Prune reads the runs again after the snapshots.
- A run's parameters and result stay in the ledger. So the path goes in as keyed digests of its parts, and examples come out as ids.
- The first version took the ledger's head for its base if that had a later edition than the entry. A kill between the two, and a lost run, then made the same command find nothing, while readers still saw the file. The sweep of kills over every call found that, and also that no receipt was left if a prune came before the repetition. One is now stored before the first edition.
- A killed writer leaves a draft or an open upload, which is no object, and which stays for ten minutes or a day. An erasure drops them all, and a living writer starts that object again.
- The extract of a snapshot that a copy has pruned would add to a thinned pack, which a pull refuses as tampering. Such an extract is passed over.

A copy that has erased more than its origin at first refused all pulls. It now [sifts them](sifted-pulls.md).
