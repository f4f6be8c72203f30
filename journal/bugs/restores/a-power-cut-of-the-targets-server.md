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

**Still open.** In 1 of 300 seeds of `simulate nights`, a restore with `--overwrite` over existing names left a directory with another mode and time, after two cuts that lost names. The likely cause, not traced: a walker goes on making changes until its next sync, so one can land whose note the cut has taken. Its successor then takes that for a user's. The mend would be to refuse a process's changes from the moment that it meets another life. Until then, the simulator cuts only the data of such a target.

**The cost.** One more message for each connection, and one `fdatasync` for each start of a metadata server and each million new objects. After a cut, each walker loses its work since its last report.

**The tests.** `PowerCut` in `simfs_test`, and `test_mount_power_cut.py`. `TargetPowerCut` in `restore_test` cuts a real server's power after each of a restore's changes in turn. `simulate nights` draws cuts of the target before any call.

**The second reading.** The simulator's restore only gained faults. No check was taken out or eased.
