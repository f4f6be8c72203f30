# Windows that opened, and work that passed none

**Found by** a tester who timed other users of slow simfs servers beside 0.7.0.

| Scene | Users' wait before | After |
|---|---|---|
| A night with `--stop-at` reaches its last step of haste; servers of 20 ms | p99 25 s, and no snapshot | 0.11 s, and a snapshot |
| A greedy run gets a new lead; 10 ms | p99 12 s | 0.2 s |
| A greedy run, long after a slow spell; 10 ms | Median 6 to 12 s in 0.7.0, and 0.3 s with the dips | 0.11 s |
| `verify` | p99 30 times that alone | 2.5 times |
| A restore of 1,700 files | 108 times | 3.7 times |
| `restore --dry-run --max-ops 300` | 5,400 requests a second | 291 |

**Causes.** A greedy window held nothing back until a queue had shown. So each change to that pace, and each new lead, let go all calls that were waiting: hundreds for each walker. The workers of `verify` and `diff` did not hand out their throttles, and nobody dealt shares to a run in memory or to a restore's dry run.

**Fix.** The open state is deleted, with the share that did not hold. A greedy window begins small like any other, and grows until the ceiling. A run in memory and a dry run are held by `holdToLimits`, also with `--greedy`. The dry run ends at `--stop-at`.

**What that laid bare,** in the model of `window_site.h`, with 48 walkers on a server that answers 400 requests a second. About 45 in flight is right.

| Scene | In flight | Cause and fix | After |
|---|---|---|---|
| A new lead | Up to 793, and then 79 to 224 | It took the last lead's queue for the least delay. It now grows no window for three round trips. | 305; 36 to 65 |
| A very slow spell | 1,549 | Calls that had waited 0.5 s seemed to hang, and made way for 32 more in each walker. They now get four times as long as calls have lately taken. | 460 to 622 |
| 34 s after a spell of 6 or 20 times | 54 to 237 | The delay of the spell had been accepted, and the run's own queue kept it up. It now fades while the window is wide. | 36 to 57 |

**Wrong guess.** That the window was stuck after a spell of 60 times. The model books a request's service as it arrives, so there the spell itself lasted for a minute.

**Cost.** A greedy run no longer has its full speed in its first few tenths of a second, and neither has a small restore to a network filesystem. On four cores of a crowded machine, in turn, greedy backups of a million tiny files took 7.5 to 9.1 s before and 5.7 to 8.7 s after. With 200,000 files, and other changes in the later build, it was 1.9 to 2.5 s and 2.5 to 3.7 s.

**Tests.** `Window.NeverOpensAsARunBeginsTurnsGreedyOrGetsANewLead` had all 12,048 calls in flight. `Window.AGreedyOneTakesNoQueueOfItsOwnFromASlowSpell`, `test_other_commands_spare_users_too` and `test_a_dry_run_of_a_restore_keeps_to_its_cap_and_its_deadline`.

**The second reading.** The tests of `TaskRunner` have a window of 1,000 where they had an open one, which no longer exists. No bound of theirs has changed. `test_other_commands_spare_users_too` has since got four times the walkers for `verify`, and asks for three short queues in a row under the same limit. It begins to look after 600 requests instead of 400, and shows that the queue becomes short, not that it always is.
