# A restore left entries beneath a mount point

**Found by** a tester of the cluster core, who took a mount below the target away for a moment. The restore ended right, but directories stayed hidden beneath the
mount point. Before Linux 6.8 a gap of under about 50 ms could also leave files `failed`.

**Cause.** [The watch on the mount table](a-mount-that-came-back-in-time.md) only kept such work from being reported. Until its next report the walker went on in the bare directory.

**Fix** (`target/posix/object.cpp`). The target is told which mounts the run works in. Each way through one opens its top, asks that descriptor whether it is a mount's root, and goes on
from it. So no gap can fall between the look and the use, and no mount id is needed. The walker then ends, and its successor waits for the mount.

**What lost.** To stop at the watch's next look leaves 10 ms of work beneath. To put the task back, and keep the walker, would wait for ever if the root had been mounted anew too: the
open root never gets its lower mounts back.

**Cost.** One more open and status for each lower mount on the way to an object that is opened by its path. Not timed.

## Two more, found by its tests

| How it showed | Cause | Fix |
|---|---|---|
| After two crashes of its walker, a restore that lost a mount kept a walker that could never report | Such a walker reports before each task, and a failure of that report passed for the task's, which is tried again | It ends the walker, as any other failed report does |
| A restore in order whose whole target was mounted anew called sound paths `failed` | The command looked for them through the root that it had opened at its start | It opens the target again |

**Trial.** Twelve restores into two nested mounts, which were taken away and put back up to 15 times each, in six of them with the root. All ended equal to the source, with nothing beneath.
So did they with the unique mount ids taken out. No older kernel was run.

**Tests.** `test_nothing_is_made_beneath_a_mount_that_is_away` and `test_a_restore_in_order_finds_its_paths_in_a_target_that_was_mounted_anew` failed before.
