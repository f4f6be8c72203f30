# A cut full run leaves entries in a gone directory (open)

**Found by** `simulate nights`, seed 9921382: a snapshot had a [blind place](../blind-places.md), though nothing was unreadable.

**The seed did not replay.** It failed after any other seed in the same process, and passed alone. The [counts of requests](../costs-by-stage.md) belong to the thread, so one seed's last ones went into the next one's
first record, and changed its size and so the schedule. The simulator now drops them before each seed.

**What is known.** The night is a `--full` over an earlier snapshot, and is cut. The audit finds that a directory "is gone but has entries". With no time for a new walk, the seal salvages it: the entries are dropped, and
an error is listed at `~ID` in the root. The snapshot is `incomplete`, and the oracle finds no broken promise in it. Which step leaves those entries was not traced.

**Test:** `Simulator.ACutFullRunLeavesNoEntriesInAGoneDirectory` expects exactly this failure, which is checked after the oracle.
