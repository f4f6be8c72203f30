# A heap on huge pages

**The problem.** Tiny files from `simfs://` ran at 0.89 of 0.4.0's rate, with 14% more CPU, and a warm rescan took several times the bare program's CPU. Both profiles were flat, but for the kernel's work on fresh memory:
page faults were a tenth of the rescan, and the full run zeroed slots that it never filled.

| Change | Gain by itself |
|---|---|
| Jobs and walkers start with `glibc.malloc.hugetlb=1` | A rescan of 400,000 files takes 70,000 faults for 215,000. On 32 quiet cores, one run each of 300,000: 19.5 µs of CPU a file to 14.2, and the full run 33 to 28. `simfs://`, two runs: 3 and 6% faster. |
| A walker's shared slots get huge pages once a pack has filled half of one. The rule was "once two are in use", which tiny files meet with packs of a few MB. | `simfs://`: 1.03 of 0.4.0's rate in one run, after 0.87 and 0.90 on another machine. Such runs differ by a tenth, so the size of this gain is not known. The profile says 2%. |
| A larger thread cache and no fast bins, on top of the first | Not taken: 14% faster in one run, and 8% slower in the other |
| mimalloc | Not taken: twice the faults, and no less CPU |

glibc reads its settings only as a process starts, so the parent sets the variable, unless the user has. RHEL 8's and 9's glibc is older than 2.35, and ignores it.
