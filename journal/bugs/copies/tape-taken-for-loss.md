# An archived bundle was taken for lost, and a plain one for tape

**Found by** testers of other programs' mishaps and of outside services. The stores' habits were played by a proxy and a mock; no real Ceph or tape was tried.

| How it showed | Cause | Fix |
|---|---|---|
| A last copy was pruned, and nothing could be recalled | Ceph's cloud tier shows the size 0, which counted as "cut short" | That size proves nothing of an offline bundle |
| A restore waited for hours, and recalled unasked | Sheaf probed by reading, and took `RequestTimeout` for an outage | It asks by HEAD first. That answer, for a bundle of another class, means offline. |
| Archived `packs/` were not listed, and `ledgers/` called lost | Only `large/` could be offline | Any bundle can, and an archived note says so |
| Archived `packs/` on a store that recalls on reading held every backup | Only `large/` was asked by HEAD | After one `RequestTimeout`, every bundle is |
| On a share without block counts, all was tape for ever | The count alone decided | It counts only if some file shows blocks. At first the reserve alone decided, and a tester's HSM that released that too made all tape look online. |
| An outage of SeaweedFS made an inventory's objects "missing" | One `NoSuchKey` was believed | Only after a listing has worked |

Going by the class alone would have been a new dead end, since a site may call a pool of disks `GLACIER`. So with `--recall` a read still decides.

**Left.** A share that shows no blocks for only some readable files still looks like tape, and so does a bundle that has been turned into a hole. To `stat` and `lseek` a hole is exactly a released file,
and only a read tells them apart, which recalls. The type of the filesystem does not, since HSMs work behind NFS, FUSE and XFS alike. Lustre could be asked, which was not tried.

No probe can mend that: the tests' HSM releases a bundle by replacing it with a hole of the same size, which is just what the damage does. The two histories leave the same repository.
But one answer is true of both. `check --read-data` had said `sound`, with exit 0, of packs that it had not read. It now says `partial`, and exits with 3.
A site with tape would get that every week, so it asks for less with `--skip-offline`. There a hole is still found only by a recall, as is a tape that was lost.

A read-through class with a name of its own, and true sizes, answers HEAD exactly as a class on disk does. So one read of each class goes first, and if that starts a recall,
the process reads no other. To refuse all such classes would stop `dump` and `check --read-data` on every tier of disks.
So no fix is possible: the two stores answer alike to all but a GET, one must be sent that GET, and the other must not. What stays is one recall too many, and no wrong answer.

**Cost.** One HEAD a minute for each large bundle that a process reads. A dry run probes every bundle that it needs, in any repository.

**Tests.** The last ones of `test_tape.py`, and `test_a_store_that_denies_versions_while_its_listings_fail_has_lost_none`.
