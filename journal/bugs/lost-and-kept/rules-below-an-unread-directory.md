# An excluded name was saved below a directory that had been unreadable

**Found by** seed 991 of the catch-up with Lustre's logs, once the guard's calls had dealt the seeds anew.

**Cause.** A directory that an earlier night could not read moved into a new one. The walk of that took it again, and so did not count it as known and moved. It did not enter its known subdirectories either, so the rules that
depend on the path were never applied below them. The snapshot had too much, and lacked nothing; the reverse was as possible.

**Fix** (`walk/write_names.cpp`). Any directory that the catalog has, and that such a walk gives a new name, counts as moved.

**Test.** `Churn.RareSeedsOfLustre`.
