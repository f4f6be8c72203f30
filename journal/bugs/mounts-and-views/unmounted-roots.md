# A directory that is not mounted

**Found.** Testers of the core, of upkeep, of stores and of restores each unmounted a store or a ledger for a moment. A
backup wrote into the bare mount point and exited 0; a prune compacted into it and deleted the only copy; a check and a
restore called sound files damaged; a ledger said that the run had ended.

**Cause.** Every call went by path. A missing root read as an empty store, and a write made it anew.

**Fix.** Each call opens the root once, proves it, and works through that descriptor. The proof is `config` or its twin
with the repository's id, and for a ledger its key `repository`. Otherwise the call throws `kUnavailable`. Only `init`,
a first `copy` and `rebuild-ledger` make roots; scratch directories are exempt. A mirror beneath the mount point has the
same id, so the root must also keep its birth time, or the command stops. The command hands that time to its jobs and
walkers. An overlay has none, since a tester showed that its first write makes the directory anew. An origin notes where
it was copied to, and `copy` refuses such a place while it is empty, until `init` has run there.

**What did not work, and what is left.** A look by path before the call misses an unmount and a remount within it. A
descriptor that is held for good blocks `umount`. Device numbers change with a remount. That the root exists proves
nothing, since 0.3.0 may have left a false one. An origin that cannot be written cannot note its copies, and says so.

**Cost.** One more `open`, `read` and `statx` in each call of a directory store.

**Tests.** `DirectoryStore.ARootThatDoesNotShowTheRepositoryIsUnreachable`, and `tests/system/repository/test_places.py`.
