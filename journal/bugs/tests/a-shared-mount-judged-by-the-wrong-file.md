# A shared mount judged a file by the wrong one

**Found by** a tester of access, after the mount had been made to [ask the newest snapshot](../../a-shared-mount-asks-the-newest.md).

| How it showed | Cause | Fix |
|---|---|---|
| After a restore onto a new disk, an extract opened files that had long been closed or deleted. | Its source counted as another one, and only by its newest snapshot, which was of another disk. | An extract's later snapshots are those of its source. Any other source counts once for each stretch between its full backups and changes of location. |
| On a crossed mount without lasting ids, and in a rebuilt image, a file was judged by whichever had its id now. | Only the root's kind of ids was asked. | The recorded lineage decides for each id. Otherwise path, size and times must agree. |
| A moved directory stayed open after a change to views, though its new home was closed. | A namesake gave only its own rights. | The whole way to it counts. |
| A damaged newest catalog gave root `EIO` in all sound snapshots. | The error came before the test for root. | Any damage leaves the object to its owner and root. |
| Anybody could confirm names, sizes and times in a directory that had gone. | Others may pass through it. | There they find only directories, their own files, and what is still open elsewhere. |
| A source that was no longer backed up kept its rights for ever. | No snapshot can tell of a change. | After 31 days it is left to its owners. |

**What it leaves.** The name of a subdirectory can still be confirmed, since somebody's own files may lie below it.

**Tests.** `test_shared_mount_ids.py`.
