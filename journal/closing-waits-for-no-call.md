# Closing waits for no call that began before it

**The problem.** One file whose `open` hung left its source with no snapshot, in 3 nights of 20 s and in one of 12 minutes. It was first seen [on a crossed mount](bugs/mounts-and-views/a-crossed-mount-that-hangs-in-part.md), but needs none. A system call
cannot be given up, a stuck walker is replaced only after 50 s and then twice as long, and while no task ends nothing records that the run is closing.

| Option | Result |
|---|---|
| Race every call against the closing | Not built: a fiber for each call, and the thread still hangs |
| The job replaces a walker that finishes nothing for two heartbeats, once closing has begun | It gave 3 snapshots in 3 nights. But it also replaced every sound walker in a long task, such as a merge of the seal, and dropped what that had not reported. |
| The walker asks its worker whether a call is out that closing no longer allows | Chosen. It costs a counter for each call. |

After ten such looks in a row, 50 ms apart, the walker reports what it has finished and asks to be replaced. It counts looks and not time, so a process that got no CPU first takes its answers. A sound call that is merely slow costs
one start of a walker, and its answer would have come too late anyway. Half a second is short because the shortest closing has 2.5 s, and may need two new walkers.

**Left.** With one data server of eight down, a night publishes but saves little, since waiting calls fill the walkers. [That was mended later](silent-servers.md).

**Tests.** `JobTest.WindingDown*`; `test_hung_calls.py`.
