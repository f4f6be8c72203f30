# Under a cap, a cut-off machine slows the sound ones

**Found by** a tester of clusters, on real processes: two machines with `--max-ops 1000`, and one's packets to one data server dropped from about 4 s on. 0.7.0 had slow nights in that scene too.

**How it showed.** Most nights took 23 to 50 s, against 23 s without the fault. In three of about 45, the stage that tries failed files again saved 5 to 9 files a second, and one had 5,700 left after 150 s. In the one that was measured, both metadata servers were at the cap, and the data servers got 15 and 60 requests a second. The cut-off machine kept its shard, and no copy of it was started. No data was wrong.

**Cause.** It takes thousands of failed files, and the cut-off machine must get the shard of the stage that tries them again, as the lead's machine does. Its walkers repeated every failed task after a second. Each try paid for its opens before the read failed, so the tasks took the credit and were nearly always running. A thief gets no running task, so each steal gave the sound machine about twenty files. The used-up cap forbade a copy.

**Fix.** While another machine may reach the server, a walker repeats one failed task a second, in turn. The others wait where a thief can take them. As soon as one succeeds, or no other machine is left to try, all are repeated.

| 24,000 files, a cap of 1,000, two machines | Seconds, three runs each |
|---|---|
| The joiner is cut off, before | 30 to 32 |
| The lead's machine is, before | Not done after 90, at 5 to 9 files a second |
| The same now | 36 to 38 |

**Wrong guesses.** We took it for [a cap that hid a dead server](a-cap-hid-a-dead-server.md). A scene in the simulator did not show it, nor did 10,000 files on real processes.

**Cost.** If two servers have failed and one is back, its tasks wait for their turn, or for a thief.

**Test.** `TaskRunner.WhileOthersMayReachAServerOneTaskFindsOutWhenItIsBack` counts the tries.
