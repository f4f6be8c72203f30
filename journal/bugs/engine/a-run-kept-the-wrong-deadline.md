# A run kept the wrong deadline, or none

**Found by** a tester of clusters.

| Scene | Cause | Fix |
|---|---|---|
| `join` came two seconds before tonight's command, and the night ended within a second (14 of 17 tries). | The lead heard the driver's true time up to 0.5 s before it read the new deadline. | It counts on from the time that it had *before* it read the deadline. Jobs are told how long is left, and compare no clocks. |
| A machine that came after the deadline read on for as long as had been left. | The run's clock stands still without jobs, and the machine's own was believed only inside the night. | The run's clock knows whether a driver has set it. If not, and the night is over by the machine's, nothing is read. After a minute without a driver, it leaves. |
| After `rebuild-ledger`, a run capped at 200 sent over 100,000 requests a second. | Resume points held neither caps nor deadline. | They hold both, and what commands have asked for. A change stores a new point, also that of `sheaf limit` on a stopped run. |
| A resumed night waited all night for a dead server. | The patience was a parameter of the run. | The deadline's record has it, and the lead passes it to the walkers. |

Replacing the run's parameters was considered for the last. Every repeated command would then have restarted all jobs, and one without a deadline would have lifted the patience of another that still drives.

A machine that comes alone cannot tell a fast clock from a late start. A tester of this fix set one 2 h ahead, and it closed a night with an hour left, which 0.5.0 completed. Leaving the run open was safe, but still lost the night. So it now writes an object, and asks the store when that was. If that time lies in the night, it goes by it. The source's clock was not used, since no source may be written to.

**Cost.** Where the store takes its times from the client, as Lustre does, there is no second clock, and the machine leaves the run open.

The order of the work is still planned by the first command's deadline. That decides what is saved first, and never what counts as saved.

**Tests.** `test_late_machines.py`, `test_a_rebuilt_ledger_has_the_caps_that_were_set_last`, and `test_a_resumed_night_has_the_patience_of_its_own_command`.
