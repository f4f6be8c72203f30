# A restart made one machine's lost link look like a dead server

**Found by** a tester of clusters. A metadata server restarted, and 5 or 19 s later one of two machines lost its way to it.

**How it showed.** The night was `partial`, and lacked up to 34,000 of 100,000 files. Either fault alone did no harm.

**Cause.** The restart made both machines witnesses of a silence for two minutes. So nobody had yet to try, and one machine's wait counted as the server's.

**Fix.** A *recovery* ends all earlier testimony: a task or a probe that had failed succeeds, or a silent call returns while it is still awaited.

| Option | Verdict |
|---|---|
| Any answer ends it | No. The late answer to a call that was given up would pass a slow call round for ever ([benching](../../benching.md)), and some answers are made up. |
| Only a machine's own recovery ends its testimony | No. One whose tasks were stolen never sees a recovery. |
| Witnesses by server | A mount does not always tell which server a call needs. |

**Cost.** While one server is dead and another comes and goes, each machine tries the dead one again after each recovery. The wait is still dated from the first silence.

**Left.** An outage that only a planning lead meets ends without a recovery. A machine that backs off does not count as one that may reach the server. Once the run has used its patience, a later silence gets none. These come from reading the code, and none has been shown.

**Test.** `simulate restart-lost-link`. Without the fix, 7 of 8 seeds fail.
