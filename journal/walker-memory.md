# How much a walker has in flight

**The problem.** Hiding 2 ms of latency takes hundreds of captures in flight. Nothing tells a file's size, or that of its
xattrs, before it is captured, and a thousand files of 4 MiB are not 256 MiB.

**Width.** CPU of Sheaf's processes for a full run of 3 million `tiny` files, one run each, on a shared machine of 32 cores at a
load of 60:

| Captures in flight in a walker | 128 | 256 | 512 | 1,024 | 2,048 |
|---|---|---|---|---|---|
| µs a file | 24.5 | 21.4 | 19.2 | 19.9 | 21.3 |

The profile at 1,024 was led by switches between fibers, so we guessed that fewer would be cheaper. Below 512 it is dearer,
presumably because fewer requests share each system call. It stays at 1,024.

**Bytes.** Three rules, chosen by argument:

- A capture reads at most 64 KiB. A larger file costs a second open, and becomes a task that is weighed by its size. The
  engine starts no task while the store is behind, whereas it could not hold back a read inside a running one.
- A task reserves memory by what entries have lately cost. The estimate starts at 32 KiB, rises fast and falls slowly. A task
  that has spent twice its reservation hands the rest of its entries back.
- A directory's task weighs half the entries that directories have lately held. With a fixed weight, a tree of directories
  with one file each kept few requests in flight: each entry cost 1.55 times the even tree's CPU. Now it costs 1.15 times.
  The first figure is from 32 walkers and the second from 2, so only the ratios compare, and those loosely.

## Large xattrs

With 60 KiB of xattrs on each file a daemon reached 695 and 755 MiB, growing during the merges, although its queue holds 192 MiB.
Each direct write took a buffer aligned to 2 MiB from the heap, among objects of 4 to 8 MiB. With a mapping for each (b2af582) it is
340 MiB.

A walker reached 313 and 321 MiB. Stopping tasks at 24 MiB of rows in place of 40 gave 244 MiB, and reserving the row buffer in one
step 209 (0572442). But a later run gave 269. Sampled 20 times a second, about every third run showed one walker jump by 100 MiB in
an instant, near the walk's end.

| Guess | Trial, with 70,000 files | The walk's peaks, MiB |
|---|---|---|
| | As it was | 168, 192, 214 |
| A merge runs beside the walk | No early merges | 160, 209, 199, 163, 134 |
| Too many entries are in flight | Half the budget for entries (2aab4e8) | 231, 121, 132, 129, 153 |
| **Tasks that have started cannot be stopped** | Tasks weighed by their entries' bytes (0f747c8) | 130, 127, 140 |

The first two guesses were wrong. Printing the walker's state at each jump showed 50 to 70 tasks running and 64 MiB of rows. No task
*starts* at 24 MiB, but those tasks had started long before, and were queueing for the entries' budget. While the store was slow they
went on adding rows, until the buffer outgrew its 64 MiB and was copied into one of 128. Now a task's weight covers its bytes, so it
waits in the engine's queue, where it can be held back, and stolen.
