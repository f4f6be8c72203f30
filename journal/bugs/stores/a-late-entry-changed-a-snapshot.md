# An entry that landed late changed a snapshot

**Found by** `simulate old-ledger`, in about one seed of 10,000.

**How it showed.** A snapshot that had been reported later had other rows. If a prune had run meanwhile, its manifest was missing.

**Cause.** A lead made its snapshot the head, and was paused before it had listed it. The ledger went back. The run ended anew with a second manifest, which was listed. Then the first lead's entry landed, and of two entries the lower random name counts. Only the ledger knew which manifest had been chosen.

**Fix.** [The store chooses the manifest](../../the-store-chooses-a-manifest.md), before any head or entry names it. The same mistake was in more places:

| After the ledger had gone back | Now |
|---|---|
| The run was given up and pruned, and the late entry listed a snapshot without contents. | `admit` and prune settle the ballots first. |
| Another run took the same number. | Both ballot for one seat. |
| The run went on, and removed merged segments that its first manifest names. | It removes nothing once anybody has begun to ballot. |
| The lead whose manifest had lost released the change log up to its own, later place. | Only the lead whose manifest is the head does. |
| An erasure's late edition replaced that of a later erasure, or had been pruned. | Editions have ballots too. Prune keeps one that may be listed yet, and the next erasure takes a higher number. |

**Tests.** `late_entry_test.cpp` pauses a publisher at each of its requests. `simulate late-publisher` pauses the lead in each night. No test aims at the third and fourth row alone.
