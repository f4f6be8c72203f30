# A source that gave way had no snapshot that night

**Found by** a tester of [the shifts of a night](a-source-with-its-own-stop-at-starved.md), who let the server of a source with an early `stop-at` stand still. The source gave way, and the others
ran past its time. Its run stayed open, so nothing that it had saved that night could be restored. The exit code was 4.

**Cause.** Only a run that is at work near its deadline closes. One that has given way is not at work.

**Fix.** After the second turns, each source that gave way and whose time has passed has its open run closed without the source, as by `abort --keep`, and its view released. That makes no call to the
filesystem, which is what its `stop-at` spares. It may take until 15 s after the night's last `stop-at`. A closing that needs longer is published by the next `backup`, like any that overruns.
A run that another command has taken up is left alone. Sources that share one time get the same. A run that could not even open its logs, as with a metadata server that is down from the start, has nothing to publish.

**A wrong step.** At first a second turn was still taken after its time. With a FUSE server that stayed stopped, its first call hung, and the guard against hung mounts ended the command before the closing. So did looking up the source's path. Both were tried with such a mount, which takes 70 s and is in no test.

**What lost.**

| Option | Why |
|---|---|
| The second turn before the later sources | A dead server then takes the night from sound sources. |
| The later source gives way in its turn | The same for a part of the night, and stopping a sound run can cost it a log that does not last. |
| Closing at the moment of giving way | The second turn mostly comes in time, and would then be a rescan in place of a resumption. |

**What it costs.** A run that closes without its source cannot vouch for the log, so that source's next night is a rescan. It reads no finished contents again.

**Test.** `test_a_source_that_gives_way_still_ends_its_night_with_a_snapshot` failed before. The later source is now held by a cap until the first one's time has passed, so no speed decides the order.
