# An outage heaped up the rolling rescan's checks

**Found by** [the second night at full size](../../where-the-time-goes.md#the-second-night), with a data server down for 30 s. A job reached 3,117 MiB, shards were taken over 47 times, and the lead changed twice.

**Cause.** A *scan* of 30 bytes reads the catalog, and spawns over a megabyte of *checks*. A walker marked the tasks that had failed or been passed over, and once those held 8 MiB it started only marked ones.
But scans are passed over too, whenever their metadata server lags, and of 32 servers some always do. So when the failed checks reached the bound, the walker ran all of its marked scans, and nothing else. The bound was what made the heap.

It takes both troubles, which is why its test missed it. With 6 million files, and one job of 4 walkers:

| A data server is down for 30 s, and | The job, MiB | A walker |
|---|---|---|
| The metadata servers are alike | 274 | 124 |
| Three of four lag | 685, 729; that is the whole share | 237, 233 |
| The same, mended | 343 | 133 |

**The takeovers.** A job has one thread, which encodes, seals and opens checkpoints. The traces show each such job standing still for 2 to 7 s, every 20 s, which is how often large background tasks are stored. After 3 s it counts as lost, with all of its shards, and so does a lead. Two jobs were even replaced by their commands.
Its successor stood still in turn, as it loaded the shard or stored it again. The last such shard went round until the 255th second, and others could steal from it only then. So the outage itself cost nobody a shard.

**Fix.** One rule, without marks: a walker whose waiting tasks hold over 8 MiB starts none of less than half their mean size, and asks for no more. So the checks run, and the scans wait.
It stands still only if most of those bytes wait for a server that is down. Small tasks cannot heap up by it, since they lower the mean. The bound holds for all programs, and wherever tasks move.

At full size, with the same outage, the largest job then had 446 MiB and the largest walker 230, and the lead stayed.

| Other option | Why not |
|---|---|
| Mark only large tasks | A second threshold, and marks are lost when a task moves. |
| A bound on the whole shard, kept by the job | The job learns of new tasks every 2 s, in which a walker can spawn a hundred megabytes. It would also have to say which tasks may go on. |
| Seal checkpoints on another thread | It would spare the shards, and leave the memory and the store's bytes. |

**Wrong guesses.** That a walker hands back what has failed, and so begins again: `simulate heap` does that, and the old bound held in 16 seeds. That tasks which make way for a stalled server spawn too much: the traces show the usual 190 running tasks at most.

**Why the rescan took 340 s.** Its floor is 40 s. By the walkers' traces its last task ended at about 290 s, and from the 240th second on only that one shard was left. Before that its pace followed the store:

| Seconds of the night | Store reads a second | The stage's metadata operations a second | The rescan's |
|---|---|---|---|
| 60 to 90 | 3,600 | 390,000 | 310,000 |
| 120 to 130 | 320 | 47,000 | 3,370,000 |
| 140 to 150 | 6,000 | 26,000 | 150,000 |
| 190 to 200 | 1,000 | 9,000 | 2,900,000 |
| 210 to 220 | 6,000 | 0 | 350,000 |

It waited for windows all the while, even when no stage used the source. MinIO had the same small hosts as simfs, so we infer that its work delayed the source's answers, and that the windows gave way as they do to users.

**Tests.** `TaskRunner.LargeTasksDoNotHeapUpWhileOneServerLagsAndAnotherIsDown` had 50 MiB for 24. `simulate heap` counts the bytes of each checkpoint while tasks move between walkers and jobs: at most 31 MiB, and 140 to 229 with no bound.
