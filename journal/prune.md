# Prune shrinks each pack in place, and takes no lock

**The problem.** Small files share blocks, so after some months nearly every block is partly dead. Space must come back
without rewriting a catalog of billions of rows, beside running backups and restores, after any crash, and on a full disk.

Survivors have since been joined again, and the limit is now for the whole repository: [the pack table](pack-table.md).

## Where the forwarding table goes

The first plan was to move live blocks into new packs, and write a forwarding table for each old one. Working it through,
before any code:

| | Gather into new packs | **A smaller copy of the same pack** |
|---|---|---|
| A second prune | Forwards the forwards: chains, or tables that are rewritten | Replaces the copy; offsets stay the original ones |
| Marking | Must follow the tables | Needs only the catalog |
| Two prunes at once | Need a lock | Agree on which copy is the later |
| Number of objects | Falls | Stays: thin packs are not joined |

Only the second was built. The forwarding table is inside each thinned block. Simply zeroing the dead bytes would have
needed no table at all, but a marking bug would then restore zeros and not fail.

A reader pays a failed request and a listing for each moved pack. The cost in objects is accepted: a pack that keeps one
small file stays one small object.

## What is live

Counting every row of every kept segment is cheap, but the base layer holds replaced rows until it is rewritten, which
may be never. Scanning each snapshot is exact, and costs 42 scans for 42 snapshots. So segments are grouped by the set of
snapshots that hold them and read once, and a row is live if it wins in some snapshot.

A pack is rewritten when over 15% of it is unused, which bounds the packs at 1.18 times their live bytes. With 20 million
`tiny` files and two nights of 1%, that rewrote 5 packs and left 23.7 MiB of 1.5 GB; a limit of 0 rewrote 457 more.

## Why there is no lock

A lock needs room on the disk, and someone to break it. Instead, nothing that was dead once can come alive: a run refers
only to its own objects and to its source's newest snapshot, which is never forgotten. `upkeep/prune.h` has the rules. The
checkpoints live outside the repository, so a full disk does not stop it.

That opened one hole: a stopped prune, resumed after the repository was put back from a copy, would delete by the wrong
list. A resume now compares the snapshots first.

A seeded test runs three prunes, a forget, a check, a reader and backups at once, and stalls any store call for up to 3 s.
It passed 3,000 seeds. The unit tests caught three planted bugs: ignoring live runs, deleting a copy before its successor
is stored, and marking rows that have lost. What they and reading found in the real code:

- `check` blamed a whole block when a prune had removed only a forgotten snapshot's bytes from it.
- A snapshot that the store listed, and then failed to find, was taken as just forgotten. Prune would have deleted its
  data. Now only a tombstone means that, and a gap in the sequence stops prune too. That missed a gap at the
  sequence's end ([short listings](short-listings.md)).
- The listing was one task, which the engine would have replaced as stuck on a large S3 store.

## Partial snapshots

Counting only complete snapshots, and dropping the other partial ones, would let one complete night erase months in which
a single file was unreadable. So a partial snapshot also stays for a period that has no complete one.

## A year

`bench/year.py` was run twice; the last section has the second run. The first compared nights 359 to
365 with nights 2 to 8, and missed: 1.97 times the time for each file, where the target is 1.5. Those nights were
eighteen minutes apart on a shared machine whose load had gone from about 60 to over 150. The late ones also made 1.74
times the calls to the source, which we put down to files that changed lately being looked at again: with a night every
three seconds, "lately" spans many nights. Neither says anything of the repository's age.

So the second run lets a young repository back up the same nights, turn about with the old one, and found 1.16. That
comparison leans the other way: the young one's full backup has just met all the lately changed files, so it made 3.3
times the calls. At this size a night is also mostly fixed cost, about 0.6 s. The stored bytes, which depend on neither,
were 1.14 times the young one's, with one merge among the seven nights. Both runs were made when "lately" meant 30 s
([it is now two days](reading-from-simfs.md#what-rests-on-a-clock)). A year at millions of files has not been played.

## A comparison that flattered

`bench/year.py` first compared the last nights with a young repository on the same source, and the old one came out at 0.67 of the
time. The young one made 19 times the requests: its log registration was new, so it looked again at every file changed in the last two
days, and the whole played year lies within those. Now a twin site plays its own first nights, turn about with the last ones.

That showed 1.29 times the time, and 1.89 times the requests. The surplus had grown for 200 nights and then stood at 3,000. It was
the same two days again: in a trial each night of 2,000 changes left 60 more requests for all later ones, and one backup with its clock
three days on took them to 0. The benchmark now lets those days pass before the nights that it compares, and shows 0.99.

## A year of nights, as release 0.2.0 measured it

All were taken on a 32-core AMD EPYC virtual machine that other work kept at a load of 40 to 90, with a directory
repository, in one run.

`bench/year.py` plays 365 uneven nights on 100,000 `small` files. It keeps 30 daily and 12 monthly snapshots, and kills
`forget --prune` and `check` at random: 188 times in this run. Turn about with the last seven nights, a twin site plays its
first seven after a full backup, with 1% changed in each. Before those, one backup runs with its clock three days on: without
that, files that are watched for two days after a change never age, and the requests come to 1.9 times the twin's.

| After a year | |
|---|---|
| Kept snapshots that pass the judge | 40 of 40 |
| A late night's time, CPU, requests and stored bytes, over an early one's | 1.15, 0.96, 0.99, 0.76 |
| The repository's size over its live data | 1.07 |
| The rate of restoring the newest snapshot, over that of a fresh full backup | 0.73 (three pairs: 0.56 to 1.44) |
| `versions` | 0.14 s |

Live data is every version of every file in a kept snapshot, at the compression of the first backup.

The time of each command, at 10,000 and 20 million files, is in [browse.md](../docs/browse.md).
