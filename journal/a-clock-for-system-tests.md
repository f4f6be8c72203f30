# A clock for system tests

**The problem.** Tests gave `--stop-at` a few true seconds and demanded a snapshot, or demanded a night of under 5 s. On a loaded machine they measured the load. Several had grown loops and excuses for that.
Others sat out the product's waits: 10 s until a file is old, 15 to 120 s for a server, 30 to 35 s for a young stamp. In a sample of 160 system tests, 58% of the time was waiting.

**The choice.** One clock for all programs of a test, which goes as on an idle machine. [testing.md](../docs/testing.md#the-clock-of-a-system-test) says how to use it. The product has not changed.

- A preloaded library answers for the clocks, turns each timeout into a place on a shared list, and shows file times by the same clock.
- A keeper reads the state of every thread below the test. While one runs, or waits for a core or a disk, the clock moves by the most CPU time that a process has used. So a product that computes for too long still misses its limit.
- While all sleep, it moves to the next timeout and ends that wait with a signal. It goes at most ten times as quickly as true time, since MinIO, etcd and the test's own polling have true timers.
- If the keeper gets no core, the clock stands.

| Not taken | Why |
|---|---|
| The clock of `tests/mounts` | It never goes ahead of true time, and leaves timeouts true, so it saves nothing. It moves by calls that the test answers one by one. Its seeds keep it, since another clock would change them. |
| A clock that the test moves once it has seen an event | Each test needs an event of its own. A jump of 15 s in a running command also ends every lease and heartbeat, which is another scene. It is kept for the time between commands. |
| `faketime` with a speed | Ten times as quick is ten times as sensitive to load |
| Timeouts that poll a held clock | Their own wakings would keep the clock from seeing all asleep. Not built. |

**What went wrong on the way.**

| Symptom | Cause |
|---|---|
| A test of slow reads took 30 to 50 s in place of 9, and then 2 | A reader of a FUSE page sleeps as one who waits for a disk does. That held the clock which its server was waiting for. The keeper now reads the kernel's stack. Cheaper looks at the threads, the first guess, had gained less than half. |
| Two tests of views failed | btrfs tells a snapshot's time by an ioctl, which was still true |
| Restored times differed by under 100 ns in Python's `os.stat` | Between steps the clock creeps a hundred times slower, so it rounds. Programs on the clock see equal times. |
| `posix_test`'s races with writers took 167 s | Thousands of short sleeps, each of which needs a look at all threads. They keep the true clock. |
| Rescans under 2,000 changes a second took 545 s in place of 470 | The same, and the churn alone needs 0.4 of a core. They keep the true clock, and were split. |
| Two of four workers of pytest died at their start, at a load of 300 | execnet may run a worker outside the main thread, where Python refuses to set a signal's handler |

The keeper costs 2 to 40% of a core while its test runs. Where timers are dense, a test on the clock is no quicker than before, and under heavy load it is slower.

## Times

Seconds for one case. Both columns shared the machine with builds. Those with a star are from a whole run at a load of 140 on 32 cores; the others had four cores for four to six tests.

| Test | Before | After |
|---|---|---|
| A rename that the cache of sshfs hides | 149* | 29 |
| A server that keeps failing one read | 140* | 69 |
| A young file is read once from each view | 107* | 37 |
| A mount that hangs costs only what lies on it | 44 | 17 |
| No completion is sent twice | 38 | 10 |
| Nothing takes the place of a mount (5 cases) | 37* | 7 |
| `join` beside a command (3 cases) | 34* | 8 |
| A first run of many windows | 26 | 14 |
| A file that is written while the view is made | 21 | 0.7 |
| Hung mounts (5 cases) | 17 to 27* | 2 to 5 |
| Tests that `settle` (some 20 cases) | 11 to 16* | 1 to 4 |
| A night without a data server, through the mount | 33 | 32 |
| Rescans under churn, the longest test | 517* | 230, at a load of 300 |

**Under load.** With 16 to 20 workers on four cores, on a machine at a load of 200 to 390, the 149 cases on the clock passed ten times each. The eight of rescans under churn passed once, and four of them twice.
That shows no gain by itself: 13 cases of deadlines in their old form also passed one run at such a load. The flakes that this is to prevent were not reproduced.

## What each test waits for

`git grep -E 'hurried|on_clock|clock\.'` in `tests/system` finds them all. No option, limit, size or seed has changed, but as the last table says. Limits such as `timeout=35` are now read on the clock, so hurrying does not widen them.

| Tests | Wait for, on the clock |
|---|---|
| `test_nights`, `test_long_rescans`, `test_deadlines`, `test_last_entries`, `test_exit_codes`, `test_safeguards`, `test_blind_places`; the short nights of `test_projects`, `test_running`, `test_run_control`, `test_alerts` and `test_unsettled_files` | Their `--stop-at`, under the same cap |
| `test_silent_servers`, `test_hung_calls`, `test_hung_mounts`, `test_slow_answers`, `test_gone_or_hidden`, `test_many_sources`, `test_dead_ends`, `test_odd_sources` | The patience with a source or a job that is slow or silent; the limits of 5 and 50 s |
| `test_site_commands`, `test_silent_alarms`, `test_outages` | The 15 s after a deadline, and the patience with a hung repository. The site's `sleep` and `date` are on the clock too. |
| `test_completions`, `test_conclusions`, `test_endings`, `test_failing_stores`, `test_s3_answers`, `test_s3_servers`, `test_slow_store`, `test_never_complete` | The patience with a store or a listing. The proxy's delays and its overload go by the clock. |
| `test_view_proofs`, `test_same_view`, `test_without_a_log`, `test_backup_simfs` | The rest for young stamps and caches |
| Tests of caps in `test_running`, `test_vault`, `test_restore_targets` and `test_unsettled_files`; `test_stage_costs` | The same seconds, as the product counts them |
| All that `settle`; `test_slow_views`, `test_change_lists`, two of `test_odd_sources` | Nothing: the clock skips the same seconds between two commands |

| Check that has changed | How |
|---|---|
| A local file is read until it is clean and old | Stricter: it no longer excuses a machine that took 10 s |
| Under a cap young files are saved one after another | Stricter: it no longer excuses a stall or a warning |
| A slow release is not cut off | Stricter: it demands the snapshot, and that the release has lasted to its end |
| A rolling rescan that is late | Stricter: the short night must publish by itself |
| A lack of descriptors | On the true clock. Its 0.7 s now begin with the walker's complaint, so the lack is always met. |
| A listing that sshfs cached | Compares the two times by `stat`, to the nanosecond as before |
| Mistaken names and patterns | It had found the word "root" in the name of a temporary folder. It now demands the advice for that pattern. |
| A rescan under churn | For each filesystem, three tests of one rescan with seeds 1 to 3, in place of three rescans in a row with seed 1. A fourth has the three in a row, on servers whose clocks are ahead, so that rests are short. No test has both the full rests and a base that was saved under churn. |

**Left on the true clock:** `--stop-at 0s` and `1h`, which no load can move; tests whose own threads race with Sheaf; those with `faketime`, `strace` or sanitizers; the cluster with partitions; and sleeps of 0.1 to 1 s that only need to be long enough.
