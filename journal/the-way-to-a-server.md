# The way to a server

**The problem.** Behind the relay of `bench/network.py`, a default walk kept idle servers 60% busy, and waited for its windows. A machine that joined over a slow link cut a run to a third of its pace. [A short queue](a-short-queue.md) had left both open.

The allowance that this entry arrives at has since [given way to soundings](bugs/engine/users-beside-a-quick-server.md).

## What a trace of the windows showed

We had expected the network's own delay, which the bug names. But requests to the data servers, over the same relay, stayed at 3.3 ms while those to the metadata servers took 4.4.
The likely cause is the packets: a walker sends up to a hundred requests at once, and their answers come together, a millisecond later. That wait is a real queue, at a server that is idle 40% of the time. A dip halves the packets and so the wait, just as it drains a full server's queue. **No single dip can tell the two apart.**

The nights had a cause of their own. The benchmark shifts the calendar, and `ArrivalClock` then took an answer to have come when its socket was last empty. The first readings were 0.1 ms for a true 3, and the windows stood under 60 for three seconds.

## What changed

| Change | Its own gain | Its cost |
|---|---|---|
| A far server's delay may exceed its base by 0.6. It is *far* if the least round trip of a greeting, which takes no slot, is nine tenths of the least request's. Up to six tenths nothing changes, nor for a server whose own part is 0.6 ms or more. | On VMs the servers are 91 to 96% busy, for 84. | Users' p99 there is 1.3 to 2.8 times its own, for 1.2 to 1.9. Users who sit beside a quick server that is far from the run fare worse: 7.1 ms for 4.9 in virtual time. |
| A job whose requests take over three times as long as the nearest job's counts for that much less, both in the delay and where the window is shared out. | With 32 walkers behind 8 Mbit/s, a run makes 2,370 to 2,440 requests a second, for 780. Alone it makes 2,330. | None was seen. |
| A window that the run hardly uses is not cut. | After 20 s of another's delays it is over 500, for 190 (virtual time). | It may be too wide when the work comes back. |
| After a step of the calendar, no wait in the socket is assumed. | A night's first reading is 3.1 ms, for 0.09. | |
| The start's haste counts by the share of walkers that wait. | None that one run could show: 95% busy either way. It is for lulls, in which a window had grown to four times its need. | |

The controller has become no simpler: it has eight more constants.

## On several machines

**The question.** Does the controller that works behind the benchmark's relay also work on a real tunnelled network with uneven hosts, and what does it cost other users?
One machine has no tunnels that share the servers' cores, and real networks have fooled every earlier controller.

Four VMs of 4 cores ran Sheaf, three ran 6 metadata and 3 data servers, one the store, and one `simfs load`. Round trips took 1.5 to 2.3 ms, and hosts took up to 61% of a machine's time. Each figure is of one walk of 18 to 26 s, from its 6th second on; ranges are over walks. The users' p99 without a run is of the 4 s before, and was 2.9 to 8.6 ms. "Before" is the same build with the allowance switched off.

| Scene | Before: busy; users' p99, times | Now | `--greedy` |
|---|---|---|---|
| Plain | 84–85%; 1.2–1.9 | **91–96%; 1.3–2.8** (median 2.2 of 10 walks, some with the settings below) | 99–100%; 8–13 |
| The same, in its seconds 2 to 4 | 39–84% | 72–96% | 97% |
| One server's machine 10 ms farther | 80%; 1.4 | 89%; **3.4** | 100%; 5 |
| All servers 6 to 16 ms farther | 92%; 1.7 | 94%; 1.9 | |
| One of Sheaf's machines 30 ms farther | | 87%; 2.5 | |

A whole backup of 24 million files walked for 49.2 s, against a floor of 41.5. In its quiet night the servers were three quarters busy after one second, and the night took 9 s for a floor of 5.3. Neither was judged. The cluster cost 13 core-hours.

## What failed

| Idea | What happened |
|---|---|
| An allowance of 0.4 | 88 to 90% busy, with the same p99: 1.8 to 2.4 times. |
| 12,288 captures in flight, for 3,072 | No gain on these VMs: 92% for 91, and 94% for 94 at 14 ms. There the users' p99 was 3.1 times for 1.9, and a walker took 35 to 65 MiB more. The 63% that an earlier trial had blamed on the width did not show. |
| Passing over the tasks of every server whose window is full | 92 to 93% for 95. |
| Packets of 96 requests, for 32 | 95 to 96% for 95. |
| An allowance in proportion to the way's part | Users of a slow server 3 to 6 ms from the run saw 6.0 times for 4.5 (virtual time). Hence the threshold. |
| That threshold alone, as on the VMs | On real processes the same scene's way was 0.83 to 0.96 of a request, and users saw 3.7 to 5.1 times for 2.9 to 3.9. Greetings in the crush of the start are slow, and the server's 1.5 ms seemed 0.3 to 1.0. With five later ones it was 0.9 to 1.0. Hence those, and the bound on the server's own part. Both came after the VMs, whose servers of 0.15 ms are under that bound. |
| Shallow dips, so that a window grows while it buys rate. That needs no greeting, and would serve mounts too. | Behind the relay 84% for 73. But in virtual time three runs together cost users 7.8 times for 2.1, and one through a mount 3.7 for 2.2. The commit is "Try shallow dips in place of an allowance for the way". |
| Among stalls, steering by the quickest recent reading, since a standing queue would delay that too | In four such scenes in virtual time the share rose from 0.31–0.54 to 0.68–0.90. But each stall then releases a wide window at once: users waited 29 to 32 ms at the server, for 5 to 8, as under `--greedy`. The commit is "Try steering far windows by their quickest recent reading". |

## Tests

`Window.AnEvenNetworkThatSlowsDownUnderLoadIsNotTakenForAQueue` had been an expected failure. Its model now also times a greeting. `Window.AnIdleServerKeepsItsWindow` and `Window.ASlowServerGetsNoLongerQueueForBeingFar` fail without their rules.
`Governor.FarMachinesNeitherHoldBackANearOneNorFloodTheServer` runs the real lead's governor on a seeded clock. It caught three planted mistakes: no weights, weights in the delay alone, and weights in the shares alone. The fault simulator has windows only of calls, so it draws neither the way nor the weights. They decide only the pace.

## What is left

- **A mount has no greeting,** so it gets no allowance for the way. LNet's ping, or the round trip that the kernel keeps for an NFS connection, could give one.
- **A network or server that stands still for half of the time** still keeps the windows small for seconds. The base follows by at most 0.3 a dip, because heavy users look the same.
- **The queue is that of the packets.** Sending evenly would give both more rate and a shorter queue, but walkers that are short of CPU cannot keep such times.
- **A server that is slower than the others gets a longer queue,** since the allowance is a part of its own base. That is the 3.4 above. A part of the median base is the next thing to try.
- **Behind the relay, users as far away as the run are over their bound of 2.5 times.** With 8 walkers on four shared cores and servers of 3 slots, the servers were 92% busy and the users' p99 3.1 times its own. Before, that was 79% and 2.1 times.
- The relay's figures come from a machine with a load of 40 to 190, where the benchmark's walk was bound by CPU. They need repeating on an idle one.
