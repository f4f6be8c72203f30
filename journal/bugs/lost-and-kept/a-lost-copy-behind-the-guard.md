# The guard forgot a copy that lay in `~lost`

**The problem.** Three of 15,500 new seeds of `Closing`, and one of 7,400 of `simulate nights`, had a live file lose its last copy. A cut night had put it into `~lost`. The next night met it, but it had been out of sight
for a moment, so the guard took the new bytes back. The guard looked for the last version in the catalog alone, and found none. That night was `complete`, so `~lost` went too.

| Option | Why not, or why |
|---|---|
| Keep `~lost` in a `complete` night, for what was met and not read | It ends the simple rule that such a snapshot has none. The copy also gets a stand-in's id there, so a second such night would drop it. |
| **The last version may come from `~lost`** | It is what every other failed reading already does, and the copy is closed to others like those |

`ServeIfTheGuardHoldsBackTheNewBytes` builds the scene. It failed with every kind of log.
