# The store chooses a snapshot's manifest

**The problem.** A swap of the head decided which manifest a snapshot has, and an entry in the store followed. A ledger can go back between the two, and then decides a second time. [A reported snapshot changed.](bugs/stores/a-late-entry-changed-a-snapshot.md)

| Option | Why, or why not |
|---|---|
| Ask the ledger again just before the entry | The pause can fall after that. |
| Order the entries by time | Clocks differ. |
| Order them by how many manifests the run had | This first looked best. But either lead may be the paused one, so with any fixed order the entry that counts can land last. |
| One key, written only if absent | Some stores ignore the condition, and MinIO [had 106 keys with two winners](ledger-not-in-s3.md) under faults. |
| **Paxos over empty objects** | Chosen. Each ballot has one writer, and needs no condition, no deletion and no block of a disk. |

**The rule.** Only a chosen manifest becomes a head or gets an entry, so all copies of the ledger and all late writes agree. `repository/ballots.h` has the steps.

**Deleting.** A chosen manifest must be whole, though the ledger may have forgotten it. A publisher stores its ballot, and only then asks the ledger whether its run is still decided. So if it gets to vote for its own manifest, the ballot is older than the loss, and whoever works with the old ledger finds it.
`admit` and prune then cast a higher ballot with no manifest of their own. It publishes what may have been chosen, or votes for nobody. Without that vote, a late one could be taken up by the next run, after its contents had been pruned.
They leave alone the ballots of a run that the ledger shows as decided, so a full disk is freed as before.

An edition is not published that way, since a backup may be building on the earlier one. Prune keeps it instead.

The ledger's word was not enough, since it can come back after a prune. So a publisher also [looks for its fence](bugs/engine/a-dead-run-came-back.md), and an erasure [for holds](bugs/erasing/an-erasure-changed-a-held-snapshot.md).

**Listings that lag.** To wait before each would add 30 s to every backup on S3. So the first publisher leaves an empty object under a fixed key, and only one who finds that waits. Two who both find none still meet at the head's swap.
What remains takes a listing that lacks a ballot of the last 30 s, at every member of the store, and within that time either a second loss of the ledger, or an `abort` and a prune.

**Wrong guesses.** I first balloted before looking at the list, to save a listing. A published run that an old ledger shows as open could then win the next number, which no other run could ever have had. A vote for a manifest that was damaged later would have done the same, so such a vote binds nobody. Both were seen by reading.

**Cost.** For each snapshot or edition: three empty objects until the next prune, one probe, four listings and four reads of the ledger. Each command that writes lists `ballots/` and the runs. On S3, a lead that takes over in the midst of a ballot waits 30 s.
