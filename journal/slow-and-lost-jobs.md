# Slow jobs and lost jobs

All figures are from the one-machine cluster: 8 job hosts of 2 walkers, 2 million `tiny` files, MinIO and etcd, with `tc`'s token
bucket on both directions of a host's link. The 32 cores were shared, at a load of 70 to 140, and a run without faults took 13 to 30 s.
So only large differences mean anything. These runs said `complete` with the right count, and were not judged.

## A slow job

**The problem.** Only waiting tasks can be stolen. On separate machines, one job of 8 at 20 Mbit/s made a walk of 30 s take 42 s.
At 5 Mbit/s it is plainer: 51 and 139 s here, against 13 and 14 s.

| Option | Verdict |
|---|---|
| Fence a job whose rate is far below the others' | Not built. A job in a long merge, or on large files, has no rate to compare. A false alarm destroys its work, and then its successor's. |
| Fence a job whose checkpoints take far longer | Not built. A job on large files has slow checkpoints too, and one that reads slowly has quick ones. |
| **A rival on the same shard** (0390016, "Let an idle job race a slow one for its shard") | 20 and 21 s at 5 Mbit/s. It needs no judgement of speed, and a false alarm costs only an idle job's time and some garbage. |

The ledger already allowed two jobs on one shard: the first checkpoint is the claim. One rule was missing. A holder whose tasks
crawl still commits every 2 s, and would win each race with an empty checkpoint. So during a race neither side commits without progress.
A healthy holder wins by its head start, as the rival begins from the holder's last checkpoint.

The loser sits out 5 s, and for 30 s the start of each stage, or every short stage would be dealt to it and wait for a race.
Under caps there are no races: all jobs are slow, and the rival would spend the same allowance.

| Case, with 20 Mbit/s | Seconds, in the order of the runs |
|---|---|
| No fault | 14.9, 20.2, 27.7, 30.1, 13.4 |
| One job limited | 14.8, 49.9, 20.1, 16.1 |
| The lead's job limited | 21.0, 29.2, 19.0, 35.8, 15.5 |
| The store limited to 100 Mbit/s, with races and without | 52.2, 55.5 |

The 49.9 s came at a load of 140, with gaps of up to 5 s in which no job committed. About 9 s of it were the slow job's.

A later, steadier round had 4 million files and a load of 40 to 110: 25.5 and 24.0 s without a fault, 25.7 and 25.8 s with one job
limited, 32.2 and 31.3 s with the lead's job limited, and 23.8 and 29.1 s with one host frozen for good.

**A wrong guess.** The patience was first 1 s plus twice the idle job's last checkpoint. That one is usually empty and quick, so
on a saturated disk 2 healthy runs of 5 got rivals. It is now 1.5 s plus three times its slowest recent checkpoint.

**Crumbs.** A slow job that kept handing out a few tasks was never raced, since each steal started its patience anew. That is
the lead's case above, and on separate machines it made a run of 28 s take 39. Now the patience starts anew only once the job has been left
alone for 750 ms. On 8 virtual machines of one walker, with 4 million files, in turn:

| Seconds | Before | After |
|---|---|---|
| No fault | 12.7, 13.3 | 12.5, 12.9 |
| One machine at 5 Mbit/s; losing its share alone would give 14.5 | 17.5, 20.4, 29.9 | 14.6, 15.0, 15.0 |

We took that for the whole cause, and it was not. With one machine of four at 5 Mbit/s, later runs of the same build took 48 s against 28.
[heats.md](heats.md) has the rest, and the rules that replaced those above.

**What the simulator found.** Seed 136 of `tally`: the loser of a race read a segment that the next stage had removed. It asked the
ledger whether it still had the shard, and the swap succeeded, because the shard's key had gone with the stage and a first commit
expects no key. Damage now counts only while the stage is still the run's.

## A lost job

**The problem.** The aim is a successor within 10 s, and a saturated store had given 10.3 and 12.6 s. There were two causes. The
successor's first checkpoint queued behind its first 2 s of uploads. And a fenced shard waited for an idle job: in one trial here
it was fenced after 0.2 s, and taken up after 12 s. In a run of hours it could wait for hours, with the longest chain of tasks in it.

- A successor commits at once. That checkpoint holds no new work: it shows that the job has read the shard and can commit.
- After 1 s without an idle job, a busy one starts a **stand-in**: a second job of one walker, in the same process. Absorbing the
  shard into another needs two keys to change together, and swapping it for a running shard leaves that one waiting. The price is one
  more walker, and a second queue of uploads in that daemon, for as long as the shard lasts.

One host was frozen after 4 s. The successor's first checkpoint came 3.6 to 4.2 s later in three runs, and 4.1 to 4.7 s later in
three with the store at 100 Mbit/s; 3 s of that is the silence that counts as loss. The first took 16 to 24 s in all. The second took
66 to 70 s, against 52 and 54 s without the loss: about the 15 s that a loss may cost beyond its share, which is nothing where the
store is the limit. Four of the six ran while the machine's load was above 250.

## The bound on a slow store

A successor must read the shard's checkpoint and write its own, one after the other, and a new lead must read the stage before that. So no design keeps a fixed
number of seconds on a store that is slow without bound. `simulate takeover` loses a machine while each request to the store waits for up to a second, and
requires a commit for each of its shards within 10 s. Its first form queued requests without the real client's window, and the run drowned in its own repeats, long after the takeover.

New seeds later failed, 3 of 1,100. Each had lost the lead's machine, with the store 0.7 to 0.9 s behind. A new lead takes 5 s. It then read the plan, began its roll call of 1.5 s, fenced the shard, and waited 1 s for an idle job, before the successor's two requests.

| Change | Seeds that take over 10 s |
|---|---|
| The roll call runs while the plan is read | 2 of 4,000 |
| A shard that it leaves over waits for no idle job | None of the same |

That workload keeps no resume points, which a backup's new lead looks at before it fences. The guess was two more requests in a row. On real processes, with MinIO 0.95 s behind, the store's log showed nine: the plan, the notes of the ledger, the points, the newest point, its plan, the snapshots and the newest of those. The successor's first checkpoint was stored after 15.7 s.

The lead now asks for the notes, the points and its plan at once, and then for the snapshots. If the ledger names the newest point and no snapshot has the run's id or number, that is all. The same checkpoint was then stored after 9.0 s, in one run. `simulate night-takeover` keeps resume points, and passes 1,000 seeds. To start the stage beside these reads was not built, since tasks might then run in a stage that an old ledger has brought back. A server that needs three requests for a checkpoint takes two more.
