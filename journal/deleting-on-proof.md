# Prune deletes only on proof

**The problem.** Four ways made prune delete live packs and exit 0: a stale handle that ended a listing of the ledger early, a cached
failed lookup, an etcd member that came back empty, and a store that was put back while prune waited. A fifth took a later copy of a pack
on the strength of its header. The ledgers have since been mended too, but all five share a root: prune acted on what it had not seen.

## Which runs are dead

| Option | Why not, or why |
|---|---|
| Ask the ledger twice | A cache gives the same wrong answer twice |
| `abort` writes a marker, and only marked runs are dead | A lost ledger, and all that format 1 left, would leak for ever |
| A marker for each run that names its ledger key | The marker's own absence proves nothing |
| **One ledger key with the name of every run** | An answer for that key and for each name is complete by construction. It is written once for each source. |

That does not cover a run on another ledger, as after `rebuild-ledger --ledger NEW`. So prune also writes `abandoned/RUN` and then looks
for the run's manifest, while a run writes its manifest and then looks for that key. One of the two sees the other. Looking after the
entry in `snapshots/`, as first planned, would have failed a snapshot that was already published.

A wrong guess: that a run which is listed as a snapshot needs no pin. Once the simulator's ledger hid runs from prune, 19 of 100,000 seeds
lost the stage records of a run that had published but not closed. Heads are now pinned whenever the ledger's answer is incomplete, and
10,000 seeds pass.

## At the time of deleting

A token written after marking would be the cheapest witness of the store's state, but needs room, and prune must work on a full disk. So each
batch lists the snapshots again, and needs every tombstone that marking relied on. Twins opened a gap in that: the two listings are not one
moment, and a sweep that puts the store back before each call found it. An entry beside a tombstone now makes prune read the tombstone itself.
A deletion that is already on its way cannot be guarded.

Each copy that replaces another is read back. That doubles what compaction reads.

## Forgetting

- **Holds** are objects beside the entry, and outweigh a tombstone, so no lock is needed. A hold is written and then looks for a tombstone.
  It carries the entry's contents, since a racing forget may remove the entry.
- **A clock that fell back** cannot be told from one that ran ahead before, or from `--time`. Ordering by sequence alone would let one
  snapshot from the future age all others. So the policy keeps what either reading keeps.
- **A lost filesystem's** last snapshot stays by a rule, not by a hold that the backup places: the rule also covers what 0.2.0 wrote.
- **Removing a source** marks its head in the ledger first. Prune drops that head only if it saw the mark before it saw that no backup is open.

## Check

It was quadratic in snapshots, since each had a stage that carried the list of all. Audits of up to 5,000 changed rows now run in the
lead, and can only acquit. For 60 and 240 small snapshots it writes 18 and 64 KiB. A resumed check is followed by a quick one that reads
what the newer snapshots added. Starting again, or finishing and then reading everything again, would never end where reading takes longer than a day.
