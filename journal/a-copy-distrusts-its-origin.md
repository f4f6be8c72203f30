# A copy takes nothing that could change its past

**The problem.** The manual advised a pulled copy as the defence against root on a backup machine. A trial of 0.4.0 forged objects in the origin with the master key, and broke that in four ways.

| The origin | The copy then |
|---|---|
| Sealed other bytes under an old pack's name, and listed the old catalog as a new snapshot | Stored the pack a second time. Its *old* snapshot restored 15 of 30 files wrong with exit 0, `check --read-data` passed, and prune deleted the good pack. |
| Listed an old id under another source | Could not restore that id, which was now ambiguous |
| Sent five snapshots, each dated a second after a good one | Kept 0 of 5 good ones under `--keep-daily 5` |
| Named a mock etcd as its ledger | Sent it the puller's login |

The cause was one assumption: that what authenticates is true. `upkeep/copy/admission.h` now has all the rules, as decisions that do not know where a pack lies.

## Packs

| Rule | Outcome |
|---|---|
| Refuse a pull if the copy has any object of a needed pack's run | Not built. An aborted pull leaves such objects, so an honest origin is refused until a prune. It rests on a listing, which may be 30 s short, and misses a run that the copy has lost. |
| Store the pack only if it agrees with what is there | Not built. It needs both read, and says nothing of a lost pack. |
| Take a pack only if its run is a new snapshot's id | Unsound: the origin may give a new snapshot the id of a run that it forgot before the first pull. |
| **Store no pack that a snapshot of the copy uses** | Chosen. It is the promise itself, and leftovers are in no snapshot, so nobody honest is refused. |

The price is that a pull which brings something scans all of the copy's catalogs, as prune does, where it scanned only the heads. That was not measured at scale.
If a catalog cannot be read, a pack that the copy has any object of is written again from that object.

A pull used to mend the copy's lost packs by itself. That let the origin choose an old snapshot's bytes, and files under 2 KiB have no digest to show it. It now stops and names
`check --repair --from`, which an administrator runs on purpose, and which refuses blocks that fail a digest.

## Manifests and segments

The published id and source came from the origin's *manifest*, while the pull was planned by its *entry* and chosen by the entry's *key*. The key and the entry must now agree, and the manifest's own
account is dropped. An id must have 16 digits, since `ID0` makes `ID` an ambiguous prefix.

Segments looked safe, as they get new keys. But inlined ones were passed on with what the manifest said of their keys, and prune reads a segment that snapshots share only once, by the last description. A false range hides an old snapshot's rows from it.
The first fix made prune tell the descriptions apart. Seed 58 of the seeded test then still lost bytes of a kept snapshot. The pull now writes inlined rows anew too, which mended that seed, and prune is as it was.

## Dates

The plain rule is to clamp each date between the pull before and its own. Worked through on the trial it keeps 1 of 5: four good snapshots had old dates and came in the second pull, so they fall into one day.
Any history that is imported with `--time` would go the same way. Clamping only to the newest snapshot's date passes the trial, but not a flood that is dated just after that.

So a snapshot has two dates. One says which period it stands for, and cannot go back before the copy's newest. The other says which of a rule's periods it uses up, and cannot go back before the last pull.
Both are stored: derived from the neighbours, a backdated snapshot would displace one more good night at each `forget`. A choice by date passes over a backdated one too.

"The pull before" is the last that brought a snapshot of that source. To note empty pulls would take a new kind of object, and gains nothing: an origin that is silent for a week and then floods does what seven nights of junk do.

`--keep-last` was first left alone, since it goes by no date, and a flood of five then left 0 of 5. To count each pull as one and keep all of it would be unbounded, and would change `--keep-last 1`.
It now keeps the newest N as before, and also the N that are newest if a later pull counts only with its newest.

## The ledger

A pull asks no ledger of its origin at all. From S3 it waits out the listing lag instead, once.

## Checks

The trial's ten cases now restore 30 of 30 files, keep 4 of 5 good snapshots, and send no request to the mock. `HostileOrigin.*` has one test for each attack, and a seeded one that mixes them with kills, forgets and prunes.
