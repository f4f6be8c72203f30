# A restore exited with 0 over wrong bytes, after a power cut of the target's server

**Who found it.** Two testers of 0.7.0, on real processes. Each put one simfs server on an ext4 of its own, and shut that down in the middle of a restore. 0.6.0 had it too.

**How it showed.** After a data server's cut, a file of 200 MiB had the right size and about 45 MB of wrong bytes. After a metadata server's, 373 to 508 of 3,000 files had another file's bytes in their holes. Both restores were `complete`. A plain kill of the server did no harm.

**The causes.**

- A sync asked the server only whether its present journal was durable. The client had reconnected unawares, so the next report counted writes that no longer existed. The last check of all names compares contents only after a new size or ctime.
- A metadata server counted its ids in the journal that it had lost, and gave them out again. The data servers still had those objects.
- A sync covered only the servers that had answered this client. It missed one that had taken part in a change across servers, and on the mount those that only another thread had used.

**The mend.** A sync vouches only for what the same life of the server has answered.

- Every connection learns its server's life, and the reply to a change names the lives of the others that took part. A sync covers all of them.
- Once a process has met two lives of one server, its `Target::sync()` fails for good. The walker ends without a report, and its successor does that work again. Reads count too, since a task may vouch for a file that a dead walker has written. A small restore exits with 4.
- `fsync` on the mount fails once for whatever had changes at the time. A restore to a mount now exits with 4 after that, and not with 1.
- A metadata server reserves ids a million at a time, in a file that it syncs first.

**What that brought to light.** With four metadata servers, a cut in the stage `directories` left names whose directories were lost. Three of eight trials ended with 20 to 111 `failed` names, and three never ended, since simfs refused to remove such a name from the staging area. Now it can be removed through `simfs://`, or taken by a new directory, and six of six were identical. Through the mount it cannot: see [what this mend left](what-the-mend-of-power-cuts-left.md). A real filesystem would mend that by replaying a log. A rename across servers can still be left half made, and its names are then `failed`.

**Wrong turns.** The life was to be a field of the greeting, but older clients refuse a longer record. It follows the reply to a sync instead, so old and new programs still work together. At first every directory of the mount reported its own loss. A resumed restore then met one after another, and still exited with 4 on its fourth try. Now a directory that is opened later reports it only if nobody has heard yet.

**What the simulator found then.** In 1 of 300 seeds of `simulate nights` (5027), a restore with `--overwrite` left a directory that had been there with its old mode and another time. A walker notes such a directory in the staging area before it changes it. The trace shows the cuts taking the walker's notes, and the walker making a name in that directory 3 ms later, since only its next sync failed. So its successor took the change for a user's. The mend is that of [the lost ACLs](what-the-mend-of-power-cuts-left.md): a process makes no change once it has met a new life. The simulator's target now refuses likewise after a loss of names. After a loss of data alone it still lets a process go on until its sync, as one does that has not called that server. With the same build the seed fails without the refusal, and passes with it.

A wrong turn: for a short while the simulator drew no loss of names for such restores, which only hid the failure. The full draw is back.

**Not shown** then, but [since](a-note-lost-alone.md). The simulator's target has one metadata server. With several, a note could be lost on one while the change that follows it stays on another, since no sync lies between them. A trial with two servers in one process, two directories that were there, and a cut after each write to either journal did not show that. It did not make sure that note and directory lay on different servers. Nor does the refusal hold through a mount.

**The cost.** One more message for each connection, and one `fdatasync` for each start of a metadata server and each million new objects. After a cut, each walker loses its work since its last report.

**The tests.** `PowerCut` in `simfs_test`, and `test_mount_power_cut.py`. `TargetPowerCut` in `restore_test` cuts a real server's power after each of a restore's changes in turn. `simulate nights` draws cuts of the target before any call, and `Simulator.ARestoreInPlaceOutlivesALostNote` replays that seed.

**The second reading.** The simulator's restore only gained faults. No check was taken out or eased.
