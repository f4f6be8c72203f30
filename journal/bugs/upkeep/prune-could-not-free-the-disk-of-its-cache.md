# `prune` could not free the disk that held its cache

**Found by** a tester of stress, on a machine with one filesystem.

**How it showed.** On the full disk `prune` exited with 4 each time, and freed nothing.

**Cause.** Its checkpoints lie in the cache, and the reserve serves only the store.

**Fix.** A prune whose scratch has no room goes on in memory, as that of a small repository always does. Releasing the reserve would not do: its 448 KiB hold the tables of no large prune.

`check` and `verify` do the same. At first the run stayed open in the scratch, and a tester saw the next check resume it and miss new rot. It is now given up once the one in memory has ended, and not before, since that may not fit.

**Cost.** Such a run cannot be resumed, and uses one core. With over 512 MiB of tables it stops, and asks for `--scratch` on another disk.

**Test.** `test_full_cache.py`.
