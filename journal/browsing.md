# Walking or scanning a snapshot

**The problem.** Attributes are kept by id, and names by directory. A walk in name order opens two cursors for each directory
of ten files, each over all of a table's layers. In a large directory, each page of names touches records all over its range
of ids.

Figures are for 20 million `tiny` files after one night of churn, on a shared 32-core machine at a load of 30 to 100.

| Question | Way | CPU |
|---|---|---|
| `ls -lR`, first version | One thread walks | 96 s for about two thirds of the output |
| `find --name`, few matches | All cores scan the objects by id; paths come from backlinks | 10 s |
| `du`, first version | The same, with a lookup for each directory's path | 97 s |
| `du` | The paths of a batch are looked up together, level by level | 57 s |

So `find` and `du` scan, unless the subtree is small enough to walk. Their output is then in no order. `du` still spends
most of its time on paths, and is the slowest of the scans.

`ls` must keep its order, so threads walk stretches of the tree, and a sequencer prints them in turn. Two wrong guesses:

- **One limit on the text that waits.** Idle threads took stretches from far ahead, whose text filled the buffer and could not
  be printed. After that only one thread worked: 93 s of CPU in 60 s. The limit is now on what lies before a stretch.
- **Small caches for many threads.** With 16 MiB each, a subtree of 1.2 million entries took 29.5 s of CPU; with 96 MiB,
  11.6 s. A walk stands at one block of each layer for each metadata server at once.

It still costs 7 µs an entry, against 0.5 µs for a scan, and much of that is positioning a cursor in every layer.

**`diff`** reads no segment that both snapshots share, except to look up the ids found in the others. A renamed directory is
one line. A file saved by renaming a new one over it is shown as modified, since that is what its user did.

**`ls --by-id`** first printed with fmt, whose padded and octal fields were a fifth of its time. `std::to_chars` took it from
17.7 s of CPU to 14.5 s.

## Why queries are not on the engine

The engine gives work other machines, checkpoints and a resume, and returns a result at its end. `find`, `ls` and `dump` stream their
answer into a pipe. When one is killed, so is the reader, and no checkpoint can know how much of the output that has used: a resumed
run would repeat or drop lines, or continue an archive that `tar` has given up. Spooling the answer into tables first would hold back
the first line until the last. `du` has no stream, but takes seconds for 20 million files, so minutes for a billion, and starting it again is
cheap. So they run on threads, with a fixed memory for each. A large tree that must survive a crash is `restore`'s work, which
is on the engine, as is `diff` against a live tree.

## One archive from many threads

`dump` of a tree ran on one core, and 20 million files had not ended after 100 s. Members in the order of the store would be cheapest, but
`tar` sets a directory's mode and time when it leaves it, so the order stays that of the walk. The sequencer of `ls` now takes any work: a
stretch yields batches of 2 MiB, each of which a thread reads and renders with its own libarchive writer. A larger file is streamed when its
turn comes. The bytes are the same as before.

One run each on the 20 million files, at a load of 75 to 115, before and after:

| | Seconds | CPU | MiB |
|---|---|---|---|
| `du` | 2.6, 1.9 | 53, 41 | 960, 525 |
| `ls -R -0` | 5.7, 3.5 | 32, 36 | 680, 270 |
| `ls -lR` | 24, 24 | 167, 191 | 777, 439 |
| `dump` of 1.2 million entries | 15.6, 4.5 to 9.4 | 13, 28 | 342, 594 |

- Joining a whole stretch's records with one cursor was to make `ls -lR` several times cheaper. It only paid for caches of 16 MiB in place
  of 96: 44% of the time is still loading blocks, which neighbouring stretches load again on other threads.
- With one stretch for each subdirectory that was left, a walk fell into crumbs, and `ls -R` took 45 s, much of it in looking through them
  under the lock. Siblings are now grouped by the size of those that were walked, and short texts are joined.
- Small batches double `dump`'s CPU, as each opens blocks that its neighbours open too. That is worst in one huge directory,
  whose names say nothing of where the contents lie. Reading tiny files once for a whole stretch took 667,000 of them from 111 s of CPU to 29 s.
- One dump in four failed with "Can't allocate memory for Pathname" under `MALLOC_ARENA_MAX=4`. libarchive reads `errno` after a name
  that is not UTF-8, without having set it.
- An archive of all 20 million takes about 800 MiB from its first seconds on, and creeps to 960. Mapping large buffers singly saved a fifth
  of that for a quarter more CPU, and was dropped.

## On S3

All of this was tuned on a directory, where a miss costs 32 KiB. On S3 it costs 512 KiB, and `report` of 100 million files fetched 1 TB
for a catalog of 3.5 GB. Larger caches only move that cliff. A table of all directories, built in a first pass, would help paths but not
walks or contents. A local copy of what has been fetched, shared by the threads, helps all three. With MinIO on loopback and 20 million files:

| | Without | With |
|---|---|---|
| `du` | 168 GB in 301,000 requests, 37 s | 0.8 GB in 1,028, 3.9 s |
| `dump` of 1.2 million entries (without: only the catalog copied) | 6.1 GB in 18,900 requests, 17 s | 1.4 GB in 3,900, 5.3 s |

## The commands' times in release 0.2.0

`bench/commands.py` backs up simfs's `tarnwick` shape with `tiny` files into a directory, changes 1%, backs up again, and runs each command
once, with the repository in the page cache. The machine had 32 cores and was shared, at a load of 50 to 70, so the CPU time says more.
About 0.1 s of each goes to unlocking the repository. `big` holds a thirtieth of the files.

| Command | 10,000 files: seconds | 20 million: seconds | Its CPU | Its MiB |
|---|---|---|---|---|
| `mount`, then `ls -l` and `cat` in it | 0.2 | 0.1 |  | |
| `snapshots` | 0.1 | 0.1 | 0.1 | 47 |
| `key list` | 0.2 | 0.3 | 0.2 | 47 |
| `metrics` | 0.1 | 0.1 | 0.1 | 47 |
| `skipped latest` | 0.1 | 0.1 | 0.1 | 47 |
| `versions FILE` | 0.1 | 0.1 | 0.1 | 47 |
| `dump latest FILE` | 0.1 | 0.2 | 0.1 | 47 |
| `restore latest OUT --path FILE` | 0.4 | 0.4 | 0.1 | 47 |
| `ls latest DIRECTORY -l` | 0.1 | 0.1 | 0.1 | 47 |
| `ls latest big -l` | 0.1 | 1.4 | 3.4 | 285 |
| `find latest --name '*7.json'` | 0.1 | 1.4 | 12.1 | 337 |
| `find latest -l` | 0.1 | 5.2 | 40.2 | 473 |
| `du latest` | 0.1 | 2.0 | 33.9 | 471 |
| `du latest --by owner` | 0.3 | 4.4 | 38.4 | 487 |
| `report latest` | 0.2 | 3.3 | 30.2 | 465 |
| `diff FIRST latest` | 0.1 | 2.8 | 15.7 | 556 |
| `ls latest -R -0` | 0.1 | 3.7 | 27.6 | 302 |
| `ls latest -lR` | 0.2 | 21.1 | 121.0 | 445 |
| `ls latest --by-id` | 0.1 | 13.5 | 11.8 | 47 |
| `dump latest` | 0.3 | 67.0 | 416.5 | 964 |
| `check` | 0.2 | 4.0 |  | |
| `check --read-data` | 0.1 | 4.1 |  | |
| `forget --keep-last 1` | 0.1 | 0.1 | 0.1 | 47 |
| `prune` | 0.2 | 1.1 |  | |
| `prune --max-unused 0` | 0.1 | 2.5 |  | |
