# `lock` let the last good inventory run out, or called one locked that was not

**Found by** testers of vaults, of outside services and of other programs' mishaps, and a reader of this journal.

| How it showed | Cause | Fix |
|---|---|---|
| During an attack, the old `config` ran out | A version that fitted replaced the old one | During an attack nothing is replaced, and no tombstone is added for a snapshot of the last inventory |
| An attacker's `forget --all` gave exit code 0 | It looked like any deletion | No policy removes a source's newest snapshot, so that counts as an attack, until `--forgotten` or a newer snapshot |
| One lost object stopped all renewals | Its error ended the pass | It is named, and the rest goes on. If the listing itself fails, the last inventory is renewed without it. |
| An outage of SeaweedFS made it start anew, and accept junk | That server then denies every version | A denial counts only after a listing has worked. An inventory of the repository is used, or `lock` stops. |
| The inventory lacked the contents | It believed one list of versions | The plain listing is read beside it, and each key that only that has is asked for |
| A repair was called an attack | With a KMS key an ETag is no digest | The bytes are compared |

Comparing the finished draft with a later listing was the first idea. But a backup beside it always adds keys, so that would never end.

Deleting bundles alone still looked like a prune: see [the later fix](lock-took-any-deletion-for-a-prune.md).

**Cost.** A second listing of the bucket. Whoever retires a source must tell `lock` once.

**Tests.** Four in `lock_test.cpp`, and the last two of `test_lock.py`.
