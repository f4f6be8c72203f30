# A directory was stored empty after a cut pass

**Open, and seen once:** seed 720138 of `tests/mounts`, among 300 new ones. Four replays passed.

**What showed.** On tmpfs without a log, a rescan of two nights ended `partial`, with its root `unproved`. It had an empty directory with no line of its own. Its saved files were in `~lost`, so no copy was lost. The directory that had its name by then was missing.

**What the trace has.** The parent had moved by day. In the first night the directory was found, moved away before it was listed, and another took its name. A deadline cut the pass that owed it a listing, so its name was listed as `slipped` (`runReport` in `relist/losses.cpp`).
For that line the second night listed the parent (`findOwed` in `night/look.cpp`), but never opened the name. That night also lost a walker, and met a deadline.

**Suspected.** An owed listing takes a known name on trust, though the number beside it has changed. **Tried:** about 10,000 such pairs of nights in memory, with the swap and the cut at each call and a quiet second night. None failed.
