# A crossed mount that hangs in part stops its source

**Found by** a tester of sources, on a FUSE mock that answers `statfs` and hangs in `read` or `readdir`, as when one data server is down.

With reads hanging there was no snapshot in three nights of 70 s, nor in one of 12 minutes. With listings hanging, the long night published an `incomplete` one that lacked even a new file in the healthy part.
The exit code was 4 each time. A mount that is stopped whole gives `partial` after 85 s.

**Cause, in part.** `source/posix/pulse.cpp` asks only `fstatfs`. The stuck walker is replaced, and the next gets stuck again. Why closing does not drop that task was not traced.

No mend was tried, and there is no test. One way would be to count a task whose walker got stuck on a crossed mount as timed out.

**Later.** What was left open here is [mended](../../closing-waits-for-no-call.md).
