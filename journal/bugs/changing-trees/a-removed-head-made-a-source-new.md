# Without its newest snapshot, a source counted as new

**Found by** a tester of fixes. After `forget --force` of a newest snapshot whose manifest was lost, the next backup dropped files that a mount covered, under `complete`, and a vault's next pull raised no alarm.

Going through all readers showed more. `backup --full`, the advised way past a lost manifest, dropped those files too, and accepted another filesystem. The last snapshot that was left could be forgotten by name. And `projects` ignored its damage.

**Cause.** The ledger's head answered two questions: how far the sequence has got, and which snapshot is the newest. For a removed head the second answer was "none".

**Fix.** `Repository::newest()` owns the second question. Only numbering, fencing and a copy's place in its origin go by the head itself.

The next backup *steps back*: it builds on the newest snapshot that is left, and `--full` on the newest whose manifest can be read. It stores everything again, since the lost night may have used up a log or a list, or mended damage.

An earlier attempt shied away from that, since two parts rely on no night using more of a pack than its predecessor.

| Part | Now |
|---|---|
| Prune | It keeps what any listed snapshot uses, so only a `forget` at the backup's opening is a danger. It deletes nothing beside a backup whose source's head is removed. With a lost manifest still listed it refuses anyway. |
| Copy | It may have pruned what the new night needs again. `SnapshotInfo::stepped_back_at` lets it widen such a pack, as for an extract. Later nights inherit the value, since the origin may forget the first before the pull. |

**Not chosen.** Setting the head back to the older snapshot: every guard against a stale ledger relies on its never going back. A full backup that only keeps the older snapshot: the covered files would be in no newer one, and the second night would be `complete` without them.

**Cost.** Prune frees nothing during that one backup, nor during the first after `forget --all`. One more listing for each removed head.

**Tests.** `test_giving_up_the_newest.py`, `test_a_vault_that_has_given_up_its_newest_still_raises_the_alarm`.
