# An outage heaped up a walk's tasks

**Found by** four testers of 0.7.0, with millions of files on simfs and a server down. A job passed 1 GiB in the refresh and in the rolling rescan, and reached 678 MiB in a first backup of 5 million files. Its checkpoints grew alike.

[The rule by sizes](an-outage-heaped-up-the-rescans-checks.md) had since mended the first two. The walk was left:

| A server is down during | Files, millions | Largest process before, MiB | After |
|---|---|---|---|
| A first backup | 0.4; 4 | 114; 588 | 112; 198 |
| The rolling rescan | 0.4; 4 | 102; 171 | |
| The refresh | 0.15; 1.5 | 98; 155 | |

**Cause.** A full walker starts no task of less than half the mean size. That stops small tasks which spawn large ones. But in a walk, what fails is about as large as what spawns it, so all of them went on. And only a task's state counted, though the walker and its job keep over a hundred bytes more for each.

**Fix.** Each task counts with its entry. A walker notes the kinds of which a task has spawned more than it held. Once the tasks that have failed there hold 8 MiB, it starts no new task of such a kind. The others go on. The failed ones are tried again as before, but of those that spawn only the larger half, or scans that had failed once would make the old heap.

| Other option | Why not |
|---|---|
| Start only failed tasks | It would stop work on sound servers that takes no memory. |
| Let programs declare which kinds spawn | Nearly every kind may, and a forgotten mark brings the bug back. |
| Park waiting tasks in the store | A walk could then pass a dead server without end. But it is a second queue, with its own checkpoints. |

**Cost.** A walk whose walkers are all full waits for the server, or until it is given up. It used to go on, at 135 bytes for each file.

**Test.** `TaskRunner.TasksOfAnySizeDoNotHeapUpForAServerThatIsDown`. Without the fix all 1,600 large tasks waited at once, and all of the empty ones.
