# A loose window as the default: built, and left out

**The problem.** By default a run keeps thousands of requests at each metadata server. Users then get a fraction of what they ask for, and a slow server's queue outlasts the calls' patience. The [window](windows.md) of
`--no-greedy` is too slow to be the default.

**What was built.** The commit "Try a loose window as the default" has it, with its tests; the next one reverts it.

- It holds nothing back until a queue has shown. It then sizes the window by Little's law, for a mean wait of 10 ms beyond the base delay. It needs no probes, since an error in the base is small beside 10 ms.
- A walker passes over tasks for a server that lags behind the others, so that not all of its width gathers there.
- It acts on `simfs://` only. On a mount the kernel and the source's width already bound what a machine sends.

**The rivals, in virtual time.** One server of 9 slots. Each cell is the users' p99 over that without a run, and the run's share of what is spare. Users are booked in order of arrival, so a share over 100% is a queue that grows.
Uneven load is 1.6 and 0.4 times the mean by turns. An uneven network takes 3 to 6 ms, and ten times that for a fifth of the time. `Window.DISABLED_Rivals` of that commit prints this.

| Service | Users' load | Network | No window | Loose | Tight (`--no-greedy`) |
|---|---|---|---|---|---|
| 1.5 ms | 1% | Quick | 928, 100% | 22, 100% | 2.5, 89% |
| | 1% | Uneven | 926, 100% | 25, 94% | 18, 87% |
| | Half | Quick | 1,446, 112% | 188, 96% | 2.2, 77% |
| | Half, uneven | Quick | 1,044, 116% | 212, 97% | 2.4, 56% |
| | Half, uneven | Uneven | 1,045, 116% | 143, 89% | 8.7, 56% |
| 0.15 ms | 1% | Quick | 929, 100% | 129, 100% | 7.9, 93% |
| | 1% | Uneven | 899, 100% | 146, 95% | 105, 87% |
| | Half | Quick | 1,519, 100% | 104, 100% | 7.5, 96% |
| | Half, uneven | Quick | 1,571, 100% | 164, 100% | 8.2, 77% |
| | Half, uneven | Uneven | 1,546, 100% | 208, 89% | 74, 69% |

None holds the users' p99 to twice while it takes 70% of what is spare. A queue that short cannot be told from the network's jitter, and leaves slots idle when the load is uneven. So two modes stay.

**On simfs,** with 64 walkers, on a crowded machine; one run each, or two.

| | 0.4.0 | Loose |
|---|---|---|
| Users who ask for half of two slow servers get, of that | 0.42 | 0.99; 0.99 |
| Their p99 (2 to 20 ms alone) | 5.8 s | 61; 80 ms |
| The same of two fast servers | 0.11 | 0.33 at a load average of 200; 0.95 at 40 |
| The run gets, of what a server of a tenth of the speed can give | 0.42 | 0.93 |
| The other three servers' use, 5 s after one has turned that slow (8 walkers) | 0.83 to 0.87 | 0.87 |

**Why it is out.** What it costs a run without users was not measured, and all of this release's figures on simfs were taken without it. The passing over of tasks has no test, and the last row shows no gain from it.
To finish: revert the revert, compare `./dev bench` on a quiet machine, and drop the passing over unless a longer scene needs it.

**A slow data server is not mended.** One of four, at a tenth of its speed for 15 s under 64 walkers, made a run of one large file take 87 s where its floor is 33 s, and 1.18 times the bytes were read.
That is one run, on the crowded machine. Neither window covers reads from data servers.
