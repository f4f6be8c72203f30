# A gate at checkpoints

**The problem.** Twice in a row, one test that fails now and then kept a whole body of work out. A census then ran the system tests over 11,000 times under different disturbances:

| Disturbance | Runs | Failed |
|---|---|---|
| Three workers for each core | 2,704 | 0 |
| Busy loops beside seven likely tests | 151 | 0 |
| A disk that stands still for 0.05 to 0.4 s | 1,654 | 1, and a bug of the product |
| A process of the test pauses for 0.2 to 3 s | 2,670 | 15 |
| The test wakes 3 s late from each wait | 434 | 18 |

Busy cores, which we had always tried, show nothing: with autogroups, each command has its own share of them. `./dev shake` therefore has the other three. The census put the chance that a whole run of CI fails by luck at one in ten.

Most failures had one form. The run had to be still at work when the test acted, and only a cap or the size of its input saw to that.

| Option | Verdict |
|---|---|
| Lower caps and larger inputs | That is what we had. It makes tests slower, and the race only rarer. |
| Stop the command inside the write of the awaited line | No change to the product. But a notice goes from the job to the lead, to a job and then to the command, and the job works on meanwhile. A lagging command is late just like a lagging test. |
| Hold each write to the ledger, and ask `status` in between | Exact, but `status` watches the lead for a second or more, and a small restore commits about 60 times. |
| A weak symbol in `ShardRunner::swapTo`, which a preloaded library defines (chosen) | Three lines in the product, and no setting. The job that commits stops its whole process group before it tells anybody. |

The gate counts the files of all jobs' commits in a shared mapping, so `saved=N` means the same with several jobs. It can also hold just before the swap, when objects are durable and nothing names them yet. The tests of `prune` want that moment.

**Wrong guesses.**

- The gate's count was taken for that of the progress lines. A restore in order goes over each path twice and counts from zero again, so 52 files lay within the first path's second pass.
- A change at every checkpoint was to keep a project unproved. The backup was `complete`: it lists a directory and proves it within one stage. That test now changes the project before each call, in lockstep.
- The first commit that saves a file need not have a new pack yet, so the test of a paused backup steps on until it has one.
- Under a tracer the holder never shows as stopped, and a mock's own `LD_PRELOAD` replaced the gate's. The library is now added by the last prefix.
- To wake the command and its jobs together after SIGINT is the old race again. The command gets its turn first.

**The other forms.**

| Form | Now |
|---|---|
| Churn for some seconds must make a number of changes; a count depends on timers | The test's clock. `night()` refuses to run without it. |
| An endpoint that is slow for a moment is rightly left out, so the fault is never met | The test's clock too. We first played the scene until the fault had been met, but the second reader showed that a store which drops the endpoint after three requests would then pass. |
| Faults go by the request's number, and one meets a completion | The fault waits for the next request, and each must have been planted. |
| A timer of the test ends a listing's lag | The proxy looks at the time with each request. |
| `ever_held += ...` could write 0 over another thread's 1 | It is only ever set. An event would be true in any `assert` that forgot to ask it. |
| A port was free for a moment | `free_port()`, for every proxy too |

**The second reading.** Someone who had written none of it compared each changed test with the old one. Besides the repeated scenes, the power cut no longer let the run meet its dead disk, and the storms had lost their one certain crash of all machines. Both are back. Two tests now stop their run by a kill or a signal where they gave `--stop-at`; what they assert is the same.

**Three more failures, in runs of CI that shared the machine.**

- `test_damaged_data_never_gets_the_real_name` had a helper of its own that flipped the middle bit. In a bundle of two equal chunks that is a header which no restore reads, and the restore was rightly whole. It now uses `flip`, which had long avoided that place.
- `test_the_cache_is_left_as_it_was` failed on two filesystems within seconds, while a second run of CI had used up the memory: 64 KiB and 4 MiB of cold files were in the cache. The likely cause, not shown: `POSIX_FADV_DONTNEED` passes over pages that the kernel is moving. The test now makes sure of its own eviction. Sheaf drops pages by the same call, so a machine without free memory may still fail it.
- The main job's test met its limit of 600 s beside four builds, at a load of 500. Its churn goes by the second, so a starved run has more to save and to judge. Its limit is unchanged.
