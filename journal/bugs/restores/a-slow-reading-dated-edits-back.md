# A new attempt read a clock slowly, and replaced the first edits

**Found by** storm 9104: `restore --overwrite` through a mount of simfs replaced a user's edit, the third after the restore began. The record is lost, so nothing proves that this was its cause. This is the only way that reading found to lose just the early edits, and it repeats.

**Cause.** Each attempt reads all servers' clocks, and a reading can be too early by as long as its probe took. The slowest reading is the target's clock, and a change is dated by it. Within one attempt the error cancels, since the beginning is that same reading. A later attempt keeps the beginning, but has errors of its own. One slow probe then dates every change back. With 100 ms of latency on one server, an edit just after the beginning was replaced, with exit code 0, through the mount and through `simfs://`. A machine that lags does the same.

The second attempt need not follow a lost scratch. A kill in the first second, before the run is open, is enough. The census does not help, since it comes after those edits.

**Fix.** An attempt keeps a bound on its error: the quickest probe of its slowest server. Against any beginning that it has not measured itself, a shared one too, a change counts as that much later.

| Option | Why not |
|---|---|
| Add the bound in the first attempt too | Under load, damage from just before the command would stay, and a plain repair would exit with 3. |
| Move the beginning back by the bound | It is stored and compared in many places, and would drift with each attempt. |
| Keep the first attempt's readings in the record | The record is a name, and 256 servers do not fit. |

**The wrong guess** was whole seconds. The mount tells each change in nanoseconds, also after a server's restart.

**On a filesystem that has only whole seconds,** the beginning is the end of the restore's first second. The command waits for that tick before it shows any progress, so no write after it has said anything looks old. A write earlier in that second, and damage from just before the command, answer every call alike. Keeping both would make a script's plain repair exit with 3.

**Cost.** After a new attempt, damage from a few milliseconds before the first one may be kept.

**Test.** `test_a_new_attempt_that_reads_a_clock_slowly_keeps_the_first_writes`. Both cases failed before. A storm now records when each edit was made.
