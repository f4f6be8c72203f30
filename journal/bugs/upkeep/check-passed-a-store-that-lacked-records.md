# `check` passed a store that had lost snapshots or records

**Found by** a tester of upkeep, who damaged each kind of object in turn.

| It exited with 0 over | Cause | Now |
|---|---|---|
| A store without the newest snapshot that the ledger knows | Every error near the ledger was a warning. | What the store lacks is a problem. |
| A flipped bit in an erasure's record, which `--repair` left | It had its own list of the kinds with twins. | It goes through every such kind of `layout.h`. |
| Both copies of a held snapshot's entry | It left a lost pair to whoever needs it, and the hold served in its place. | A problem |
| Lost twins | It took each for one that was never written. | A problem where the twin is known to have been there |
| Broken names in `~lost` | It only marked their contents. | A snapshot with `~lost` is audited a second time, with that in its tree, in the same pass. |
| A hold or the ledger's note with both copies gone or damaged | Nothing needs them until it is too late. | A problem |

A killed command also leaves an object without its twin, and a release leaves no hold. So each kind needs evidence:

| Object | It must be there, with its twin, if |
|---|---|
| `config` | the format is 2 |
| An entry | its run has ended |
| A key | the upgrade has ended, and no marker says that the key is on its way in or out |
| The ledger's note | it is the only one |
| A pack table | some pack in use is found through no other. Prune and copy give a layer its twin before they rely on it. |
| A hold | an empty object under `held/` says that it was placed and not released |

**Wrong guess.** At first `check` failed if no key had its twin. Seed 15 of `simulate nights` showed that to be a false alarm: nothing finished an upgrade from format 1 that was cut short before the twins. A tester found the same after a first copy into an unused repository of format 1, which now writes that twin. Keeping the evidence of holds in the ledger was dropped, since an older ledger would bring released holds back.

**Cost.** One more small object for each hold, two requests for each change of a key, and one for each layer in a prune or copy. Holds of older releases have no such evidence.

**Tombstones and records of erasures** at first stayed a warning, since a killed command leaves the same. Now `forget` removes a snapshot's entries only once the tombstone has its twin, also when it is repeated or the disk is full. So a tombstone without entries owes one. A record owes one once its erasure has ended.
A `forget` of 0.5.0, or of a snapshot that had lost its entries, may have been killed between the two writes. `check` then fails until `--repair` has written the twin. The tests are `test_a_tombstone_may_lack_its_twin_only_after_a_killed_forget` and `test_a_record_of_an_erasure_that_has_lost_its_twin`.

**Tests.** `test_check_misses_nothing.py`, `Check.FindsEachRowThatLostLacks`.
