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

With 60 KiB of xattrs on each file, a walker holds 130 to 160 MiB during the walk. With 255-byte names its peak was 186 MiB.
