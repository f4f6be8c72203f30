# `check` passed a store that had lost snapshots or records

**Found by** a tester of upkeep, who damaged each kind of object in turn.

| It exited with 0 over | Cause | Now |
|---|---|---|
| A store without the newest snapshot that the ledger knows | Every error near the ledger was a warning. | What the store lacks is a problem. |
| A flipped bit in an erasure's record, which `--repair` left | It had its own list of the kinds with twins. | It goes through every such kind of `layout.h`. |
| Both copies of a held snapshot's entry | It left a lost pair to whoever needs it, and the hold served in its place. | A problem |
| Lost twins | It took each for one that was never written. | A problem where the twin is known to have been there: of `config`, of all keys at once, and of an entry whose run has ended |

**Not mended.** A lost twin of the pack table is still a warning, since a killed prune leaves the same. The shape of `~lost` is not audited.

**Tests.** `test_check_misses_nothing.py`.

**Undone for keys.** At first `check` also failed if no key had its twin. Seed 15 of `simulate nights` showed that to be a false alarm: an upgrade from format 1 writes
the keys' twins after the config, and nothing finishes one that is cut short there. A lost twin of a key is again only a warning, and its test is expected to fail.
The way on is to have the upgrade finish its twins, and record that it has.
