# `lock` exited with 0 for a repository without a key

**Found by** a tester of the mended `lock`, on MinIO and SeaweedFS.

**How it showed.** Two plain deletions took the only key and its twin. Every `lock` then exited with 0 and renewed all else. Once the key's lock had run out,
no inventory restored anything. Deleting a snapshot's manifest did the same.

**Cause.** `lock` took any deletion for a prune's, but for that of `config` or of a source's newest snapshot.

**Fix.** No command removes the last key, or the last manifest of a snapshot that is kept. Either now counts like an overwrite: exit 3, and nothing of the last
inventory is dropped. Both are judged again after the listing lag, and also in a first inventory.

**Left.** [With a password, `lock` now checks](lock-took-any-deletion-for-a-prune.md). Without one its machine can read nothing, so it cannot know which segments and bundles a snapshot uses, and a prune removes both even
if nothing was forgotten. A deleted key beside a forged one is exactly what `key passwd` leaves. To keep all keys locked for ever would keep every removed password valid.

**Cost.** Eight more listings for each `lock`, of as many objects as there are snapshots.

**Tests.** `test_what_no_command_removes_stays_locked`, and `Lock.TheLastKeyAndTheManifestsOfKeptSnapshotsStayLocked`.
