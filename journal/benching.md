# A machine is benched only until its server answers

**The problem.** A trouble that all machines shared was blamed on those that met it first, and the bench outlasted it. After the root's server had been down for 20 s, three of four machines idled for two minutes.
After 14 s without another server, they idled for 43 s. There were four benches, each with a timer of its own: 15 s for a failure, 45 s for a silent server, 2 minutes for a hung mount, and 2 minutes for a slow job.

## Options

| Option | Verdict |
|---|---|
| Shorter timers | A trial with 5 s in place of 45 cut 43 s to 15. But a machine that really lacks the server then takes work all night, and each stage may wait 10 s for it. |
| A pause that starts short and doubles | Not built. After a long outage the pause is long, just when it should end. |
| Send the silent object to the job, so that new walkers can probe it | Not built. Each kind of call, and each log, would need a portable name. |
| **Keep the walker, and let its call be the probe** | Chosen. |

The bench had destroyed its own evidence. To take a shard from a machine kills its walkers, and with them the calls whose return would have shown that the outage was over. So a machine that finds one server silent now keeps
its shard. It goes on with the other servers' files, and hands the waiting tasks to whoever asks. A call that hangs stays out, and one that has failed is repeated. It gives up the lead only while it plans.

A walker may still be lost, as when its speculative copy is dropped. So the lead takes **any** answer, on any machine, to end every older trouble. If that is wrong, it costs one more try.

An answer does not make the lead forget who has tried. We had planned that, and it would have passed a call that always takes 30 s round the machines for ever: the first would be cleared before the last had tried.
Those that have tried are instead the last to get new work.

A mount that hangs as a whole must lose its shards, since its walkers can hand nothing back. There the new walker is the probe: it is ready once it has opened the mount. That passes a mount of which only one server hangs, so the least
bench of 3 s doubles with each hang. Where all machines have found a server silent, none counts as hung. Before that rule, two machines took the shards from each other after 15 s, and the rate fell from about 300 files a second to under 100.

A job that loses to a copy while it waits for a server is not called slow.

## Result

| Four machines on one mount | Before | Now |
|---|---|---|
| From the return of the root's server, after 20 s, until all work | Up to 2 minutes | 6 s |
| The same for another server, after 14 s | 43 s | 6 s |

Both figures include 4 or 5 s in which the test does not look.

**Not as we had put it.** The aim was to bench a machine only once another has succeeded where it failed. Someone must stand aside for that other machine to get the work, so the order is the reverse: a machine gets no new work while
one has yet to try, and until anyone hears from the server.

**Tests.** `simulate short-outage`, and `test_hung_mounts.py`. The first form of that workload had too little work for five machines, so that in one seed of 100 a healthy one had nothing to steal. It now has twice as much at each level.

## A machine without a probe

New seeds of `short-outage` failed in 4 of 200; the first hundred had been lucky. In each, a machine has found the server silent, and then lost whatever would have heard it answer. No machine that still probes has failed, so no answer is reported, and the bench ran its 45 s. There are two ways there: the machine's shard goes to a speculative copy before its tasks are stolen, or it meets the outage as the lead, while it plans, and steps down.

| Tried or weighed | Result |
|---|---|
| A job that loses its shard during an outage reports an answer, so that new work finds out | Two of the four pass, and 9 of 600 still fail, all by the lead's way. Nights with a lost link took no longer in the simulator. But where calls hang, the copy nearly always wins, so such a machine would take work and lose it all night. Not kept. |
| The same when a lead steps down | It would win the next election, since only the bench makes it abstain. |
| No copies of a benched machine's shard | Its hung calls would then hold each stage for 10 s. |
| A probe that belongs to the job | It needs the portable name of a call, which was rejected above. |
| **Report that answer after a pause: 2 s, doubling up to 45** | Kept, for both ways. Another job leads by then. The new work usually leaves a probe behind, and where it never does, the pauses cost five more tries in a night. |

That first failed 4 of 300 seeds of `wide-outage`, which had all passed. When all machines lack the server, the lead's role must reach each before the patience counts, and those that had tried took it again. So the answer waits until the job has had one lead for 2 s. Then 500 seeds of that and 600 of `short-outage` passed.

`Simulator.AMachineWithoutAProbeWorksAgainWhenItsServerIsBack` replays five of the failing seeds. A job whose pause has grown, by several outages in one run, can still idle for up to 45 s.
