# In an outage, a job's memory grew with its walkers

**Found by** a trial of the faster system at its limits. After a `chgrp` of 3 million files, the source was down for two minutes from the refresh on, beside the rolling rescan. The earlier cases had 2 walkers.

| Walkers in the job | Files, millions | Its peak before, MiB | After |
|---|---|---|---|
| 8, the default | 3 | 638 | Not measured |
| 16 | 5 | 2,035 | 326 |
| 32 | 4 | Not measured | 535 |

**Cause.** [The bound of 8 MiB](an-outage-heaped-up-a-walks-tasks.md) was each walker's. A job has two pools of them, and held each task five or six times during a commit: in its mirror, in the last checkpoint, in the new one, encoded, copied once more by an initializer list, and sealed.

**Fix.** The walkers of a pool share 24 MiB for tasks that have failed. A job drops the tasks of a checkpoint of over 8 MiB as soon as it is encoded.

| Other option | Why not |
|---|---|
| A smaller bound on all waiting tasks | One step of a join spawns 4 MiB, so each walker of a healthy night would be full, and would no longer pass over slow servers. |
| The job tells its walkers when it is full | A walker that holds only small tasks cannot know which of them spawn, and would sit idle on them. |

**What is left.** Each walker may pass its share by one step, so the peak still grows by about 13 MiB for each. A job of 32 walkers, which takes `--jobs` or `--walkers`, is just over 512 MiB.

**Cost.** With 8 walkers, work on sound servers pauses once 3 MiB have failed in each, where it took 8. A steal from a large shard takes a whole commit. Neither was timed.

**Test.** `TaskRunner.TheWalkersOfAPoolShareTheBoundOnWhatWaitsForAServer`. The dropped copies are shown only by the trial.
