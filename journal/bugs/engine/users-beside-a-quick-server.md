# Users of a quick server wait far longer beside a run across a network (open)

**Found by** the benchmark `network_users`, when it first ran on an idle machine. The bound for users' slowest 1% is 2.5 times their own.

| Users take a tenth of the servers, and are | Idle machine, three runs | Crowded machine, one run | The same before [the allowance for the way](../../the-way-to-a-server.md) |
|---|---|---|---|
| As far away as the run | 3.1 (2.9–3.3) | 4.6 | 3.2 |
| Beside the servers | 22 (21–28) | 38 | 16 |

So the fault is older than that allowance, which has made it worse. With users who take half, the figures ran from 0.2 to 20. There the users' p99 without a run was 70 to 86 ms on the crowded machine, so the load itself is suspect.
[At full size](../../the-speed-at-full-size.md#other-users) it was 2 to 4 times, and the median user waited seven to nine times as long.

**Cause, by reading.** The queue that a run may add is a part of the run's own delay, and across a network most of that is the way. A user beside the server has no such way, and waits behind all of that queue. Requests also arrive in packets, each of which is a queue by itself.

**Why it stays for now.** Without the allowance, a walk behind the benchmark's network kept idle servers 60 to 79% busy, where it now has over 85%. What would serve both is to send evenly, or to give the allowance up when other users are seen. Neither was tried.

**Test.** `Window.UsersBesideAQuickServerHardlyNoticeAFarRun` is expected to fail. It gives 29 times.
