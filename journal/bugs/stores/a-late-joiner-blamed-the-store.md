# A late joiner blamed the store

**Found by** storm 9101, on S3 and etcd: `join` exited with 1, and said that an object under `parameters/` was missing from the store.

**Cause.** The machine had found the open run, and was then cut off for some seconds. Meanwhile that run ended, and the next one of its name removed its parameters, as each does. Nothing was lost.

**Fix.** If the parameters are gone and the ledger has another run of that name, `join` says that the run has ended, and exits with 4. It does the same for any run whose result it can no longer read.

**Test.** `test_late_joiner.py` holds the joiner at its first line of output, by a full pipe.
