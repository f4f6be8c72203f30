# A network that stalls leaves servers partly idle (open)

**Found** on virtual machines with busy hosts, and then in virtual time, where nothing arrives for about half of the time, in stalls of up to 40 ms.

**Cause.** Each stall is a high reading, which cuts and brakes the window as a surge of users would. Between the stalls the window is too small to make up for them.

| Tried, 3 ms from 6 slots | The run's share of a server of 150 µs, of 1.5 ms | Users' p99, ms |
|---|---|---|
| Dips alone | 0.59, 0.65 | 7.2, 9.5 |
| [Soundings](users-beside-a-quick-server.md) for quick servers, as now | 0.67, 0.65 | 9.5, 9.5 |
| The sounded way as a least base for all servers | 0.64, 0.75 | 7.7, 16.6 |
| The same, by its latest reading where that is higher | 0.68, 0.78 | 10.7, 13.5 |

[Steering by the quickest recent reading](../../the-way-to-a-server.md#what-failed) had reached 0.68 to 0.90, with 29 to 32 ms.

**Why it stays.** A server has work through a stall only if that work was in its queue before, and users wait behind the same queue. Every gain above was paid by them, so the last two were not kept. A deadline's steps and `--greedy` make that trade when it is needed. A mount has no soundings at all.

**Test.** `Window.ANetworkThatOftenStallsLeavesNoServerIdle` is expected to fail.
