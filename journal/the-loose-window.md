# A loose window as the default

[The swinging window](the-swinging-window.md) has replaced this.

**The problem.** A run kept thousands of requests at each metadata server. Users then got a fraction of what they asked for, and a slow server's queue outlasted the calls' patience. The [window](windows.md) of
`--no-greedy` is too slow to be the default.

**What was built.**

- It holds nothing back until a queue has shown. It then sizes the window by Little's law, for a mean wait of 10 ms beyond the base delay. It needs no probes, since an error in the base is small beside 10 ms.
- A walker passes over tasks for a server that lags behind the others, so that not all of its width gathers there.
- It acts on `simfs://` only. On a mount the kernel and the source's width already bound what a machine sends.

**The rivals, in virtual time.** One server of 9 slots. Each cell is the users' p99 over that without a run, and the run's share of what is spare. Users are booked in order of arrival, so a share over 100% is a queue that grows.
Uneven load is 1.6 and 0.4 times the mean by turns. An uneven network takes 3 to 6 ms, and ten times that for a fifth of the time. `Window.DISABLED_Rivals` prints this.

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

**What it costs with no users.** It was first taken out again, since that had not been measured. On 32 idle cores, in turns, and together with the [window for reads](a-slow-data-server.md):

| | Without | Loose |
|---|---|---|
| 12 million tiny files on 16 servers, s | 13.3, 12.2, 12.1 | 12.6, 12.0, 12.1 |
| The machine's CPU use in that | 0.64, 0.65, 0.68 | 0.68, 0.72, 0.73 |
| 2.4 million on 4 servers, s | 8.2, 7.5, 7.7 | 7.6, 7.7, 7.7 |
| One of 4 servers at a tenth of its speed for 12 s, under 64 walkers: the work given to it, over what it can do | 2.27, 2.11, 2.29 | 0.98, 0.99, 0.98 |
| The other three's use meanwhile | 0.78, 0.70, 0.75 | 0.81, 0.80, 0.94 |

So it costs no time where the servers are the limit, and about 9% more CPU, presumably for smaller packets. That would be its cost where the cores are the limit, which was not run. It is now the default.
The passing over stays for the last row, though it was not measured apart from the window. The others still lose up to a fifth, perhaps because new work for them is found only by listing directories, of which a quarter lie on the slow server.

On the crowded machine, 64 walkers then saved 96% of what a slow server of 32 slots can give, where 0.4.0 saved 35%. Eight walkers on two slots saved 73% in the second half minute, and one walker 100%.
The eight have more files begun than that server can finish in 30 s, which may be all of the difference; a longer run was not made.

**Mounts keep no loose window.** A mount's delays mix calls that the cache answers with reads of megabytes, so a window that aims at 10 ms would often sit at its floor. Through simfs's mount, beside 64 walkers, users
who asked for half of two slow servers got 0.92 of that, with a p99 of 0.9 s. That is one run. Three more (`users_of_a_mount`, on a crowded machine) gave them 0.92 to 0.93, at 143 to 334 times their usual p99.
