# The oracle of mounts knew only tonight's failures

**Found by** repeating CI's 96 seeds of `tests/mounts` on a crowded machine. Seed 81 failed once in three rounds, and then once in 160 runs of its own: "partial, with errors though nothing failed".

**What happened.** Night 0 could not list a directory. Night 1 began a rescan, and its deadline came before it reached the place. Then a directory above was renamed. Night 2 finished the rescan, and could not find the place by its path.
It kept what it had, listed the parent as not found and the root as unproved, and still listed the old error. All of that is true: the stored listing is the one that failed. Nothing was lost.
It takes two deadlines that fall in the right stages, so it depends on the machine's speed.

The first guess was an error in the rescan's own first night. The oracle would have refused that too, but a mend for it alone would not have covered the trace.

**The fix** is in the oracle. It remembers which listed errors go back to a night in which calls really failed. A rescan that goes on may repeat just those. One from before the rescan excuses no missing file.
`test_oracle.py` has both cases, and shows that an invented error, a further one, or one in a new rescan is still a fault. The message now names the errors that it objects to.
