# Erased names stayed in patterns, receipts and etcd

**Found by** a search of every stored byte after `erase` and `prune`, and a tester of the operator's tools.

| Where the name stayed | Cause | Fix |
|---|---|---|
| Each snapshot's exclude patterns, `--first`, `--projects` and classes | They counted as the administrator's own words, though the manual advised to exclude a leaver | The new edition has a blank for each that spells out an erased path, or the name of a top of what goes |
| The stub of an excluded name, with `--owner` | A stub has no owner | It goes if its name goes in any snapshot, or if its directory is the owner's |
| The record of the last backup or extract | Only some of its paths were cleared | All are |
| Receipts of restores in order | They were matched by the typed path, so not by owner, by another name, or below `SNAPSHOT:PATH` | A receipt notes its top, and stays only if a snapshot still has its path |
| etcd's old revisions and its log | A backup's parameters and last state, an extract's parameters, a failure's message and questions about owners were values there | With etcd they lie in the store, and the ledger has their keys. The last state drops its paths. |

**Tried in thought, and dropped.**
- Dropping a pattern, not blanking it. A later backup without that pattern would find the rules unchanged, follow the log, and never save what the pattern had left out.
- Compacting etcd. That takes history from its other users, and leaves the bytes in its log and free pages.
- The same indirection for a ledger in a directory. That one keeps no old values, and it can tell why a backup failed while the store is down.

**Cost.** With etcd, a backup stores one more object, and `status` has no message of a failure while the store is down. A pattern such as `core` is blanked by the erasure of one file of that name, and the next backup is then a rescan.
An erasure also removes receipts for paths that no snapshot has any more, and those that 0.5.0 wrote below a `SNAPSHOT:PATH`.

**Later patterns.** A backup that is given the pattern after the erasure records it again, with a stub. A repetition by owner left both, since nothing told whose they were, and a pull brought them into a copy that had erased. Now each erasure stores a keyed digest of its *tops*: the names that it took from directories which stayed. Repetitions and pulls take the stubs and patterns of those.
While the origin has such a pattern, each pull writes whole catalogs. So a pull takes a pattern that is not anchored only with its stub: `core` would cost that for good.

**Left.** The backup still records it. It compares its rules with the last ones, reads the old patterns to follow a log, and needs the stub when a directory moves. With a blank, every night would be a rescan. What 0.5.0 wrote to etcd stays until that is compacted.
A pattern that has only a part of a name stays, and so does a class's pattern from its first wildcard on.

**Tests.** `test_erased_names.py`.
