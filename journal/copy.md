# A copy shares the master key, and nothing else

**The problem.** A second repository must follow the first while both are pruned, with their own policies, and with no lock.

Copying objects under their own keys fails twice. Prune thins packs, so "already there" does not mean that the bytes are. And a prune of
the copy may have listed the leftovers of an aborted attempt as dead, pause, and delete them after the next attempt has written the same keys.

| Decision | The other way, and why not |
|---|---|
| The same master key | Another key means sealing every block and making every digest anew, at a backup's cost in CPU |
| Packs go under `moved/`, whose keys end in a random name | Bundles would need a second pack table for a run, and readers that try several places. The price is objects of at most 16 MiB, and a listing for each. |
| Segments are written anew, with a hash of the origin's key in their own | They are sealed to their keys. The hash lets the next copy find them in the head's manifest, with no further record. |
| What is present is what the copy's head uses, found by marking it | Going by which runs are new is cheaper, but wrong for a copy of a copy, whose list lacks the forgotten runs. Marking scans two catalogs each night. |
| The copy numbers its snapshots itself | The origin's numbers need tombstones for the gaps, and a kill between the head and those would show lost snapshots |
| Prune keeps everything while a copy is open | Pinning by run would need the list of runs in the ledger |

`Copy.IsSafeUnderKillsAndBesidePrunesOfBoth` kills and gives up copies while both sides forget and prune with stalls of seconds, and
then destroys the origin.

## Rate

1 GiB of random bytes, from one directory to another, with one job of four walkers, on a 32-core machine at a load of about 150. Three
runs in turn: the backup took 3.5, 3.7 and 3.3 s, and the first copy 3.9, 4.6 and 3.7 s, which includes making the repository and its key.
So a copy runs at about 0.9 of the backup's rate, and takes about 1.7 times the CPU. Most of the difference is in the kernel. It was not
profiled; the likely cause is that each pack is read into fresh memory, where a backup reuses its buffers.
