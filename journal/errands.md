# Errands: a second lane in the engine

**The problem.** A default night took 3.7 times its floor. Its stages followed each other: the rolling rescan kept the metadata servers full for 57 s, and then they idled for 95 s while other stages read the catalog.
A trial with two commands side by side gave 2.3 floors, but only if the sweep gave way. As an equal it starved the refresh, and gave 3.2 for 3.4.

## How errands are kept

| Option | Why, or why not |
|---|---|
| The lead deals errands over its links, holds the queue, and each stage's commit adopts the finished ones | The first plan, on the ground that a sweep only reads. But nothing could be stolen, and at 10 billion files a night has some 170 stretches for 1,000 jobs. While the run waits no stage commits, so a lost lead would lose up to 100 minutes. Rows would need a way through the lead. Not built. |
| Mix errands into each stage's shards, and carry the unfinished ones over | They would stop whenever the lead plans, and each stage would end only after their steps. Not built. |
| **Errands are a stage that the run does not wait for** | Chosen. The run's record names a second plan, and a second `StageScheduler` works on a slot of its own. Steals, fences, salvage, deadlines, outages and resume points are the same code. It costs a checkpoint for each job every 2 s, and one commit to send them. |

The worker of an errand is made from the stage as it was sent, so it needs no new interface, and its declared tables are checked like any row's.
Results are adopted all at once. A program that wants to know which errands a deadline has cut lets those write a row.

## Where priority is enforced

| Option | Why, or why not |
|---|---|
| Both lanes in one walker, which starts errands only when it has nothing else | A walker gets an even share of a window. One without a stage's tasks would fill its share with errands, while the walker with all the work has an eighth. A task that waits for the store would also count as using the source. Not built. |
| **Walkers of their own; the lead divides each window and cap** | Chosen. Sources and throttles know nothing of lanes. An errand that crashes or hangs costs the stage nothing. It doubles a job's processes while errands are out. |

`simulate errands-priority` gives both lanes more work than one server can do, and counts the stage's part of its answers.

| Rule | The stage's part |
|---|---|
| Both lanes get the whole window | 0.60 in one seed; half of the seeds fail |
| Errands get the window less the stage's mean in flight, and the stage's share may grow up to one window for each walker | 0.91 to 0.95 with several busy walkers; 0.79 with one |
| Up to two windows; tasks of 512 requests in place of 128 | 0.84 to 0.95 |
| The mean is taken over five ticks, not two, and the stage aims at 1.1 windows | **0.93 to 0.97** |
| Under a cap: errands are paid last; are paid as equals | 1.00; 0.54 in one seed |

These figures are with the loose window that was the default then. Alone, also while the lead plans, errands get 0.99 to 1.00.

**Why the stage's share must grow.** By itself, a stage with one busy walker gets a larger window until that walker fills the server. With errands the server is always full, so the controller sees no room.

**A wrong guess.** I took the 0.84 for a stage that did not want more. A trace showed 0, 80 and 25 requests in flight at successive ticks, for a steady 35: reports and ticks are not in step. Errands got half of the window after each empty tick.

A window that errands keep full must not stop the stage's steals or speculative copies. So it counts as congested for the stage only if the stage has been held back.

## The first nights had no window at all

With 4 million files and a floor of 20 s, on four cores of a crowded machine, with joins that plan their reads. Each figure is of one run, or the range of three:

| | Refreshing objects and names | The night |
|---|---|---|
| Without a sweep | 11.5 s | 22 s |
| With errands, as first measured | 24 to 26 s | 39 to 43 s |
| After the mend below | 16.0 s | 31.5 s, or 1.58 floors |
| The same with `--greedy` | 14.2 s | 28.5 s, or 1.43 |

The windows had grown to 2,000 to 7,000 requests, half a second of queue. I suspected the controller, since the sweep sends bursts to one server at a time. But every delay that it heard was zero.
A walker deducts the time for which an answer has lain in its socket, by the kernel's stamp. The benchmark's nights shift the date by a preloaded library, so each answer seemed to have lain there for a day.
`ArrivalClock` now bounds the difference between the two calendars by when the socket was last empty. That also covers a clock that is set during a run. The controller before had the same fault, so no earlier night of that benchmark had a window.

## What the tests catch

Each rule was taken out in turn. Of 60 seeds, so many then failed:

| Without | Workload | Seeds |
|---|---|---|
| Keeping merged segments while errands are out | `errands` | 10 |
| Sparing the errands' keys when a stage ends | `errands` | 30 |
| The errands' checkpoints in a resume point | `errands-ledger` | 51 |
| Dividing the window; paying errands last | `errands-priority` | 30; 30 |

With 10 and with 150 simulated jobs, and 20 errands for each, a run took 20.8 and 21.6 s. The [storms](storms.md#sweeps-and-unlogged-changes) kill real leads and jobs in mid-sweep.

## A thousand jobs

`./dev bench most_errands` is a default night over 10 million files with 1,000 jobs of one walker, into MinIO. On 32 cores, once, it took 18.7 s and 331 s of CPU, and the judge agreed. It had one lead, and made 7,400 reads and 3,900 writes. The largest job held 120 MiB, and the largest walker 62.

## Left open

Errands have no lower priority at the store or on the cores. The sweep reads 0.2 catalogs, a sixth of a night's bytes.
While errands are out, the run's record has a field that 0.6.0 cannot read, so that release calls it damaged.

## What a night wrote

A night uploaded 0.95 catalogs, where 0.6.0 had 0.25. We suspected the rows that it copies for later stages. A trace of its requests showed that all tables together were 8 MB of 205, and the errands' checkpoints 185.
A check's task holds what the catalog expects of each object, a walker has some 100,000 of those waiting, and they were stored again every 2 s. That took half of the link upwards, so the stages' commits waited too. At full size it was 31 GB.

A shard of errands now lets one more interval pass for each MiB of its last checkpoint, up to ten. Nothing that an errand does is acknowledged, so a lost job costs only those 20 s of it. The same night of 4 million files then wrote 0.17 catalogs for 0.94.
Tasks could hold a range of keys instead, with the expectations in the walker's memory. But each stolen one would then read the catalog again, and they are stolen by the hundred.
