# Wake-ups and idle cores

**The problem.** Once [the window](the-swinging-window.md) was the default, the main job was slower than at [the baseline](baseline.md), and [took more CPU](the-night-measured-for-0.7.0.md) than with 0.6.0: 1.26 times in a full run, and 2.65 times in a night.

The scenes are 12 million tiny files on 16 metadata servers, with nights that change 1% and 10%, and a copy of `/usr/include` and `/usr/share` on a tmpfs. All go into a directory. The figures are medians of three runs in turn, on 32 idle cores.

| Seconds | 184e464 | With the window | Aim, over 184e464 |
|---|---|---|---|
| Full run | 11.8 | 13.2 | 0.95 |
| Night, 1% | 1.24 | 2.01 | |
| Night, 10% | 5.09 | 4.90 | 0.95 |
| Local backup | 0.98 | 1.35 | 1.2 |

`perf` found the first two causes below. The others showed only in a count of the busy cores every 50 ms, on the idle machine.

## Looking for slow servers

We had suspected small packets. But the kernel had 7% of a full run's samples, and `clock_gettime` 9%.

| Before each task, a walker | Share of the run's CPU, with 20 servers | Now |
|---|---|---|
| Compared every window with every other, and read the clock for each pair | 12%; 35 s of user time where `--greedy` took 27 | One pass finds the widest of each kind. |
| Added up its running tasks, once for each server that lagged | 1 to 6% | It keeps the sums. |

With the first alone, the full run took 12.3 to 12.4 s on another host, where the baseline took 10.9 in one run. So the ratio stayed: that walk waits for its servers, whose floor is 7.8 s. It took 9.6 s, and 8.8 with `--greedy`. The merge, the audit and the sums then took 2.5 s, with a third of the cores idle. The night of 10% took 4.7 s for 5.3, and the local backup 1.24 for 0.99.

With both, and [the window's new rule](a-short-queue.md), starting tasks takes under 1% of the samples.

## A slow source costs a round trip for each request

A night on servers of one slot took 17 s of CPU, where 0.6.0 took 7. Its packets to the metadata servers held 1.4 requests, and each cost about 50 µs in sending, waking and reading. That is the price of a short queue: 0.6.0 sent hundreds at once, and users waited behind them. A mount pays it for every call anyway. It falls mostly on cores that would idle: with quick servers the kernel has a tenth of the samples, not four tenths. A full run on servers of two slots took 15 s of CPU for 0.6.0's 13.4.

| Tried | Result |
|---|---|
| No second `recvmsg` after a short read | One system call in five less. The gain is within the noise. Kept, as it adds no code. |
| Holding requests to data servers for an eighth of the time that others wait for a window | 0.38 of those packets, and 0.88 of all. The CPU time was the same in the night, and in two slow full runs. Not kept. |

## Rounds on a local filesystem

Between 0.15 and 0.55 s, the local backup kept 2 to 11 cores busy. It was walking [level by level](rounds.md), since the log had grown. But fanotify hears the whole filesystem, and there it heard the repository.

| Option | Why, or why not |
|---|---|
| Leave out Sheaf's own events | They are known only by thread, and any other program on that filesystem would have the same effect. |
| Go by renames alone | The ledger renames too, and a live site has none yet when the choice is made. |
| Begin depth first, and go by levels after a second | A fast walk has thousands of small directories waiting by then, which hide the large ones. |
| **No levels on a local filesystem of under a million inodes** | Chosen. What a walk misses grows with its length, and `statfs` bounds that. |

## The guard's second

The night of 1% had no core busy for 0.8 s, and that of 10% for 0.5 s, while the [first cut waited](true-rights-and-one-guard.md#the-first-second). The wait serves only the guard, which judges nothing unless a record comes after the cuts.
So a night whose logs stand still while it reads the day's records cuts at once. If any late record turns up, it takes the cuts again, as it does after a migration, and that time it waits. `Churn.KeepsThemAfterEarlyCuts` draws such nights. Its oracle does not notice if the second cuts are left out; a scene in `Guard.*` does.

- A log of under 4,096 records is not read ahead, so nothing shows that it stands still. Such a night still waits, and so does one with a deadline, which might have no time for a second refresh.
- A busy source waits as before. So does Lustre, where each look at the log's end is a scan.
- Refreshing before the cuts in every night would also hide the second on a busy source, but costs each a second join. It was not built.

## What was not worth it

| Tried | Result |
|---|---|
| `pdqsort` for a walker's rows | 0.86 of `std::sort`'s time, of which the run spends 3% |
| One mapping in place of two, to look for a small file's [shared pages](torn-copies.md) | That look had 7.8% of a local backup's samples, for about a tenth. Too little for a second way through that code. |
| A heap without huge pages, for a short run | 1.19 to 1.35 s, for 1.15 to 1.36 |

The rest of a full run's profile is flat: zstd 18%, the allocator 9%, copying 6% and the kernel 9%.

## Where it stands

184e464 in turn with f7346802, which also has the window's new rule and cheaper merges and sums. Three runs each on 32 cores, with new seeds. Every comparison and judgement passed. The host was busier than before: the cores waited for it for up to 38 s in a run of 70.

| Seconds | 184e464 | f7346802 | Ratio of the medians | Aim |
|---|---|---|---|---|
| Full run | 11.34, 11.76, 11.40 | 13.51, 12.88, 13.37 | 1.17 | **0.95, missed** |
| Night, 1% | 1.12, 1.11, 1.23 | 1.20, 1.17, 1.24 | 1.07 | |
| Night, 10% | 4.87, 4.87, 5.00 | 4.23, 4.32, 4.14 | 0.87 | 0.95 |
| Local backup | 0.90, 1.09, 0.98 | 1.06, 1.20, 0.99 | 1.08 | 1.2 |
| The same tree again, unchanged | 0.32, 0.34, 0.31 | 0.49, 0.51, 0.43 | 1.53 | |
| Its restore | 1.16, 1.00, 1.18 | 1.41, 1.50, 1.26 | 1.22 | |
| Full run of a million files | 1.50, 1.57, 1.54 | 2.18, 2.03, 2.12 | 1.38 | |
| Their restore into simfs | 2.89, 3.14, 3.07 | 5.67, 6.01, 5.36 | 1.85 | |

None reaches the goal of 0.7. For the full run that would be 8.0 s, of which the servers need 7.8.

**The full run has not gained.** Its stages were not timed in these runs. Earlier, even `--greedy` took 11.8 s, so the aim needs a shorter end as well as a quicker window.

**Nor has the CPU time of `./dev bench floor`.** With b06ca619 its full run took 658 to 702 s and its night 297 to 300, where 0.6.0 had taken 467 and 86 on another day. The window's new rule keeps shorter queues, so packets are smaller still.

## The CPU, traced

**It is packets, and no spinning.** We counted the calls of all processes through a preloaded library. The scene is the night of `./dev bench floor` with 3 million files and servers of one slot, on four crowded cores, one run each.

| Thousands of | 0.6.0 | With the short queue |
|---|---|---|
| Metadata operations | 735 | 733 |
| TCP sends | 41 | 877 |
| Messages between jobs and walkers | 13 | 34 |
| Sleeps that a packet ended; a timer | 42; 24 | 386; 37 |
| CPU seconds | 9.9 | 27.4 |

A slow server answers one request at a time, and each answer frees one place in the window. On idle cores a packet costs about 40 µs for 20, since it has to wake one. With two slots, that night then took 50 s of CPU, 35 of them in the kernel.
The excess, scaled to 16 million files, is 213 s, and the yardstick's was 211. Its full run was not traced by itself. Where Sheaf's cores are the limit, both releases take the same: 13 to 15 µs a file on four cores, with equal profiles.

**The full run of 12 million files** has the same cause, on a machine whose cores it shares with the servers. These are three runs each on 32 cores, with 9ed58b97's window. They were not judged.
The host took more time from the runs of the first three rows (53 to 232 s in all) than from the others' (2 to 68), so seconds compare only within each group.

| | Seconds | Of those, the walk | CPU seconds | Million sends | A million files, s | The slow night: CPU; s | Users of quick servers: p99; the run's share |
|---|---|---|---|---|---|---|---|
| **The default** | 17.4, 14.2, 14.0 | 14.0, 11.5, 10.9 | 283, 241, 237 | 1.6 | 2.2 | 50; 9.1 | 4.2; 1.00 |
| `--greedy` | 12.8, 12.0, 11.5 | 9.4, 9.0, 8.9 | 209, 210, 195 | 0.7 | 1.8 | | |
| A floor of 2 ms, and pieces of up to 128 | 13.2, 12.5, 12.0 | 10.2, 9.6, 9.4 | 220, 210, 211 | 1.0 | 2.1 | | Not run; twice the default's in virtual time |
| A piece is what the server answers in 250 µs | 13.9, 13.0, 12.7 | 10.6, 10.4, 10.2 | 227, 214, 219 | 1.4 | 2.1 | 41; 8.9 | 3.7; 0.96 |
| In 500 µs | 14.8, 13.9, 13.7 | 11.9, 11.2, 11.0 | 230, 218, 220 | 1.4 | 2.2 | 29; 9.2 | 4.5, and once 6.5; 0.87 |

Single figures are medians. After the walk come 1.0 s of merging, 0.8 of audit and 0.4 of sums, and 0.4 more is spent outside those.

**The aim of 0.95 is out of the window's reach.** It means 10.8 s, and so a walk of 8.2 s. The servers need 7.8, the dips alone add 0.4, and even `--greedy` takes 9.0. The end would have to run beside the walk, which has no cores to spare for it here.

| Option | Why it was not kept |
|---|---|
| Larger pieces ("Size a window's pieces by what the server answers in 250 us") | They save a tenth to a sixth of the CPU. But a walker often has too little for its turn, while others wait: walkers slept for windows 70 to 125 s in all, for 32. In the one pair with like losses to the host, the run took as long. In virtual time, a run over an uneven network had two thirds of its speed. |
| A higher floor | It gains an eighth, and users pay for all of it. |
| Reading answers only every 300 µs | No fewer packets: a walker mostly has just one request at a server. |
| Keeping sockets armed in `epoll` | One system call of four for each packet, and the cheapest. Not built. |

**A million files** lose 0.3 s to the window's start: in the first half second the default makes a third of the requests that `--greedy` does.

**The unchanged local tree** is no loss of speed. It lies on a tmpfs, whose times need not show a change, so each file's bytes are now hashed. That is a fifth of the night's samples, and opening the files comes on top.

**What might help.** A turn could go only to a walker that has a piece's worth waiting, and the turns of all servers to the same few walkers. Those would then seldom sleep.
