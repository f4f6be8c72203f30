# Two seeds of `EqualNights` fail

**Open. Found by** a sweep of `EqualNights.LoseNothingGainAndEndComplete` from seed 900,000, in which about 19,000 others passed.

| Seed | Night | The oracle says |
|---|---|---|
| 906307 | stormy night 3 | object 113 has a name that it never had during the run |
| 918670 | stormy night 1 | object 80 is skipped though it can be read |

`SHEAF_FIRST_SEED=906307 SHEAF_SEEDS=1` replays the first. Neither has been traced, so it is not known whether the product or the oracle is wrong, nor since when.
The oracle has lately become stricter about cache tags, and what cut nights keep has changed. The suite has no test of them yet.
