# Sparing the users

[The swinging window](the-swinging-window.md) has replaced this.

With no limit, 8 walkers raised the users' p99 on two small metadata servers about a thousand times. A cap helps only who knows the right number.

## Why one window for a run

A model of 32 slots compared three designs. With a window in each walker and at least one request out, 1,000 walkers gave 177 to 827 times the
users' p99. Fractional windows in each walker failed where the network is slow or requests differ in cost: each walker sees too few
samples, and they took 0 to 12% of what was spare. One window for the run, set by the lead from everyone's delays, stayed below 3 times, with 78% or more.

## What changed in building it

Reports and shares travel through the real daemon and lead, some 75 ms around. An epoch on both keeps the delays from before a probe out of its result.

The first version met its aim on slow servers: 2.3 times the p99, with 81 to 88% of what was spare, and 1.09 times the time of `--greedy` with no users.
But where the cores are the limit it took **15 times** as long. The throwaway patch had cost 2.4, so we had guessed wrong that its receive stamps did not
matter. Three changes went in together, and were not measured apart:

- A delay ends when the kernel received the reply. Before, a walker that was busy compressing took its own lateness for the server's queue, and the
  faster it went, the more the window shrank.
- The window is dealt in about six pieces. With a request or two for each walker, every request was a packet, and simfs's thread gave out.
- The run may always add 0.4 ms. On servers of 150 µs that is more than the aim of 3 times allows in theory, but nobody notices it.

On 8 cores of a crowded machine that brought 16 times down to 1.6.

On a quiet machine that cost 1.25 times `--greedy`, but on the default servers the users' p99 was then **69 times** its own. The lead decides every
25 ms and its loop takes 75, so growing by half overshot threefold. The probe at a quarter still left a queue, that became the quiet delay, and so on upwards.
Walkers that are short of CPU also hold shares that they do not use, so the window stood at 20 times what was really in flight. Now:

- A probe that finds the quiet delay half as long again halves the window, and is repeated.
- A window grows by 8% a decision at most, or 35% at the start, and not at all beyond 12 times what is in flight.

That gave 0.8 times the p99 with 73% of what is spare, in three runs. It raised the cost where cores are the limit to 1.6 times, and where servers are, to 1.2.

## Why they are off by default

All of that was on one machine. On real machines, with 64 walkers, 16 metadata servers and uneven round trips of 3 ms, the windows sat at their floor: 10,000
files a second, where the same run without them did over 400,000. Through mounts it was a third of the rate. The quiet delay is a minimum, and the network's
jitter was several times the 0.4 ms allowed above it. The model's network had 5% of jitter, and so never showed this.

So a run may now add the network's own delay and jitter, and one long delay hardly shrinks a far window. That gave 170,000 to 280,000 files a second against
1,640,000, after 12 s at almost nothing. It also brought back the 69 times on the fast servers. We blamed the jitter, and bounded it at three
round trips, but the next run gave 96 times, so that was not the cause, or not all of it. The one version that held there took 73% of what was spare, and all that failed
after it took 89% or more, so simfs's one thread may give out before its slots do. That is not mended, and the bound has not run on real machines. A default that can cost six times is wrong, so windows are opt-in. Delay alone may be the wrong signal for far
walkers. The next thing to try is a walker near the servers that probes for all, or the servers' own queue lengths.

## Left out

Data servers of simfs have no window, since their delays depend on a read's size. A mount cannot tell the network's part of a delay, or a call that was
answered from the cache. Sends are not paced within a round trip, which the model wanted for walkers 3 ms away.
