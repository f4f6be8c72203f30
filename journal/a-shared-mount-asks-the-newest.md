# A shared mount asks the newest snapshot

**Problem.** The manual promised that access which is taken away is gone after the next backup. In 0.4.0 every user could still read a file that
had been moved out of the source into a private place, or closed and deleted on one day. Three earlier entries
([1](shared-mount-access.md), [2](bugs/browsing/a-shared-mount-after-a-new-name.md), [3](bugs/browsing/a-shared-mount-without-ids.md)) had mended about twenty such leaks, one by one.
They had one cause: a file was open unless a chain of later sightings and successors showed it closed, and each leak was a gap in that chain.
These two leave no trace in any snapshot, so no chain can find them.

| Option | Result |
|---|---|
| Merge all sources' snapshots by time, and follow the chain through them | Not built. It mends a source that is renamed twice, and neither of the two above. |
| Ask the live filesystem | Not built. A mount must work where the source is not, and a deleted file has no rights to ask for. |
| Turn the burden round: others read only what the newest snapshot has, freshly seen, and allows | Chosen. Eleven functions went, with the search for successors, the matching of old exclude patterns and the numbering of copied snapshots. |

**Cost.** A colleague can no longer copy out another's deleted file, or the version before an editor's save. Its owner and root can. Fourteen tests demanded
that such files stay open to all; each now demands that the owner reads them and nobody else.

## What the first version missed

A matrix of seven fates, for a file and a directory each, under eight arrangements of sources and ids, holds both sides: others get exactly what was untouched,
and the owner gets all. Writing it, and reading the first version against it, showed four more gaps.

| Others could still read | Cause | Now |
|---|---|---|
| A whole source whose root had been deleted, moved away or replaced, though a source above it had run since | Two sources counted as one tree only if the outer had the inner root's id. Without it they were taken for two machines' disks. | The filesystem's name, which is part of each root's identity, decides. |
| The same for any nested sources on a filesystem without lasting ids | Those ids are hashes of the path below the root, so both roots have one id, and equal ids mean nothing. | Such sources are compared by path alone. |
| There, a file that was replaced by one with its mtime, and the listing of a replaced directory | Only files' mtimes were compared. | One test serves every case of other ids: path, type, ctime and mtime. |
| The target of a symbolic link in a directory that had gone | Such a directory may be passed through, and `readlink` asked no guard. | It asks. |

**A trap.** Two btrfs subvolumes have one filesystem name, and `/` and `/home` are often two sources. An outer source that turned back at a mount on the way covers nothing below it.

**Left.** A source that nothing covers any more keeps its last rights, since no snapshot can tell of a change. Whoever knows a name in a deleted directory can still see its status.

**Tests:** `tests/system/browse/test_shared_mount.py`.
