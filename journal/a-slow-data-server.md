# A slow data server

**The problem.** 64 walkers read one file of 2 GB from four data servers of 25 MB/s. One had a tenth of its speed for 15 s, so the floor was 33.5 s. The run took 87 s,
16 walkers were replaced as stuck, and 1.17 times the bytes were read.

Each walker asks for eight chunks at once, so the run had asked for the whole file. simfs books a read at the rate of the moment when it takes it from the connection, which it does for
about 4 MiB of each. So the queue of the slow spell outlasted it by a minute. A real server would speed its queue up, but its users would wait in that queue all the same.

| Option | Why, or why not |
|---|---|
| Let simfs book its queue anew | It would mend the figure and not the run, whose queue is many seconds long even at full speed. |
| A [window](the-loose-window.md) that the lead sets | It decides on 32 answers, and such a server gives six chunks a second. All are asked for before the first decision. |
| Credit from the lead for each chunk | Exact, but each chunk would wait for a round trip through the job. |
| **A window of bytes in each walker** | Chosen. Requests need one window for the run, since a walker cannot have a fraction of one out. Bytes can be divided, so no walker need know of the others. |

After each answer the window becomes what the walker would have got in 0.2 s, plus 64 KiB, and at most doubles. A chunk that does not fit is read in pieces. The added 64 KiB is what makes the walkers' shares even out.

| | Before | After |
|---|---|---|
| That scene, once each, on a crowded machine | 86.8 s; 1.17 times the bytes | 34.7 s, which is 1.04 times the floor; 1.001 times the bytes |
| One file of 12 GiB with no fault, on 32 idle cores, in turns | 4.37, 2.81, 2.85 s | 2.93, 2.70, 2.79 s |

**Left out.** Small files are read in waves, outside this window. A mount does not tell which server a read goes to, so it has no such window. Through simfs's mount the same scene took 42.9 s, or 1.28 times the floor, and read 1.02 times the bytes.

**Tests.** `SimfsSource.ADataServerThatIsSlowForAWhile...`; `./dev bench slow_data`.
