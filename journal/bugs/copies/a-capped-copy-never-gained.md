# A capped `copy` never gained in short windows

**Found by** a trial of a site's ordinary use: 160 MiB at `--max-rate 10M`, in six windows of 8 s. Each ended with exit code 4, and the copy had no pack.

**Cause.** One task is one bundle of up to 256 MiB, and a stop drops all open ones. Each walker has three, and they share the cap. So a window had to carry all of them before it gained anything.

**Fix.** A copy is now warned of its deadline, as a backup is: a tenth of the window ahead, and again soon after. At each warning a task closes its bundle after the pack that it is at, and leaves the rest to a new task.

| Option | Why not |
|---|---|
| Close a bundle after some seconds | Every capped or slow copy would write small bundles, which is bad for tape. |
| Size bundles by the cap | A slow link has no cap, and a cap can change. |
| One pack for each bundle after the warning | Up to 20 minutes of small bundles. |
| Start no task after the warning | It wastes a tenth of each window. |

**Cost.** Two short bundles for each running task, in a window that does not finish. A window must still carry one pack of 16 MiB for each running task. `prune` also drops its open bundles at a stop, but it has no cap, and is unchanged.

**Test.** `test_short_windows.py`, which was expected to fail.
