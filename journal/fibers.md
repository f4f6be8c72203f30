# Fibers, not coroutines or threads

**The problem.** A walker needs a thousand or more requests in flight, at about 30 µs of CPU a file for everything. The
same code must run on a fake clock, so that a failure replays from its seed. The first plan was Asio or liburing.

| Option | For | Against |
|---|---|---|
| A thread for each request | Straight code | A thousand threads a walker; the kernel's schedule cannot be replayed |
| Asio with C++20 coroutines | A kept library | Every function that may wait changes type, down to a table cursor's `next()`; its timers and reactor are hard to replace with a seeded clock |
| Boost.Fiber | A kept library; straight code | It sleeps on the real clock, and has no cancellation, which a simulated kill needs |
| **Boost.Context, and a scheduler of 300 lines** | Straight code; one seam (`base/driver.h`) for the clock, randomness and blocking | Ours to maintain |

Only the last was built, so this is a choice by argument and not by measurement. What decided it was the catalog: a merge
cursor over segments in S3 is an ordinary iterator with fibers, and a tower of awaitables without.

What it took:

- **Exceptions in flight belong to a stack.** The C++ runtime keeps them for each thread, so a fiber that waits inside a
  `catch`, or in a destructor during unwinding, would rethrow another's. Each switch swaps the two words of
  `__cxa_eh_globals`; `EachFiberKeepsItsOwnCaughtException` tests it.
- **Cancellation is an exception at every wait,** and a `Group` cancels and joins in its destructor. A timeout, a killed
  simulated process and a dropped shard are then the same thing. A notification beats a cancellation, or `notifyOne()`
  could be lost.
- Stacks start at 61 different offsets, so that their hot tops do not share cache sets. This was not measured apart.

The same reasoning chose a record encoding of our own (`base/codec.h`, over Boost.PFR) to Protobuf. Rows need varints
and big-endian keys anyway; walking an aggregate's fields added 60 lines, and no generated types beside the real ones.

## What a fiber costs when there are a thousand

A walker's profile was led by cache misses on waking fibers: each capture in flight had a stack, on a page of its own.
Prefetching the next fiber's stack while the present one runs took a full run of 4 million files from 66.9 to 57.7 CPU
seconds, on a machine under load. The larger cure was fewer fibers: see the waves in [speed-limits.md](speed-limits.md).
