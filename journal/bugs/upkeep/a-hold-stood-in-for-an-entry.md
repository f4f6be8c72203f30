# A hold stood in for a snapshot's entry, and took the snapshot with it

**Found by** a tester's record under faults, once. A backup had ended `complete` and was listed for 18 s. When the next one was published, it was "missing from the store's list" for good.

**Cause.** Publishing sets the head, and then stores the entry. The lead was killed in between, and a restore found the snapshot by its head and held it. A hold has a key in the same folder, so the listing now had that id.
The next lead took it for published, and so did `rebuild-ledger`. The restore released its hold, and the next night replaced the head. No fault of the ledger is needed, though the record had one.

**Wrong guess.** The tester blamed a head that was swapped into the emptied etcd. It was, but the rebuild lists such a head. The clue was a restore that ran across the rebuild.

**Fix** (`lacksEntry` in `repository/listing.h`). Only an entry or a tombstone shows that a snapshot has been listed. A head with nothing but holds counts as unlisted, so publishing, `abort`, `forget` and a rebuild give it its entry, and `check` reports it.

**Tests.** `HeldHead.*`.

**The same mistake elsewhere.** A head without an entry was lost as soon as the next snapshot replaced it, if its run was lost too. A publisher now lists such a head first. `Publishing.AHeadWithoutAnEntryGetsOneBeforeItIsReplaced` shows it.
