# Erased files came back, and pulls that brought none were refused

**Found by** testers of vaults and of mounts, and a reader of this journal.

| How it showed | Cause | Fix |
|---|---|---|
| A running mount served them | Its caches went by the snapshot's id | They go by its edition. An open file that stays goes on in the new one. |
| `check --repair --from` stored them again | It took whole blocks | `PackMerger` keeps only what is in use |
| A pull undid a vault's erasure | Any receipt of the origin for that path counted, however old | It must have searched the snapshots in which the copy found the files. And the copy's head may not have more names in the origin. |
| One hold in the origin stopped all pulls | Any held snapshot counted | Only one that has the files, and is due or the copy's head |
| A vault refused a repository that was made from it | Each receipt was judged for ever | It is judged until one pull has passed it, and not against an origin that got the erased edition by a later copy |

**Left.** A copy with a longer history may erase a live file that the origin cannot tie to the path. Pulls are then refused until the origin erases that too, or bring it back if the origin has forgotten the copy's head.
Storing it under a new pack would let the pulls go on, and undo the erasure. The right cure is a pull that filters each catalog, which was not built.
The kernel's cached pages were [mended later](erased-pages-in-the-kernel.md).

**Cost.** A mount that is in use lists the snapshots every five seconds.

**Tests.** `test_erase_reach.py`, and `test_a_running_mount_serves_nothing_that_has_been_erased`.
