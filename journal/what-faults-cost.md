# What faults cost

**The problem.** The manual's table of failures mixed figures of two releases and three methods. Most were single runs of 0.5.0, and two had no recorded method at all. This entry has them all, and the table now gives only those of 0.7.0.

## 0.7.0

Four machines, four members of MinIO and three of etcd ran in network namespaces, on 32 idle cores. The links were throttled, so that they were the limit and not the CPU. A calm run takes under a minute. There were five kinds of work: a night from the log in which all 30,000 files had changed, a restore of that tree, a first backup through a mount, one through `simfs://`, and one of a million tiny files.

Each of 92 scenes, the calm ones included, ran three times at 0c4b232c, 21 side by side. The script was a trial's, and is not in the repository. All 276 runs ended `complete` and were judged right; through a mount, only by a count of the files.

A fault's *cost* is the run's time less the calm run's. Its *share* is what the lost part itself accounts for, such as a quarter of the machines from the fault on. The figures are medians of the seconds beyond the share.

| Fault | Night | Restore |
|---|---|---|
| A machine with a tenth of its CPU and link, at the peak or near the end | -6 to 3 | 4 to 9.1 |
| A server of the source or target is down for 20 s, in any kind of work | -4 to 3; the root's, up to 9.8 | The same range |
| A member of MinIO is frozen for 60 s | **57** | **61** |
| A member's link is slow for 60 s | **57** ([again](late-requests.md#a-frozen-member): 39 to 58, as for 0.6.0) | Not run |
| A member has a tenth of the CPU | **11** | 6 |
| A member falls silent | 0 | 9 |
| Every request to the store takes 0.1 s more | **18** | **14** |
| Any other scene | At most 10 | At most 10 |

Only that bound was kept for the other scenes. They are: a machine or the lead that is lost, killed or stopped, early or late; machines that join late; a metadata server that is 10 or 100 times slower; a killed member of MinIO; an endpoint that is killed, frozen, slow or failing; late answers and `SlowDown`; and etcd without its leader or its quorum, also at the start.

[Benching](benching.md), [stalled servers](stalled-servers.md), [speculation](speculation.md) and [late requests](late-requests.md) have the changes behind these figures.

## Figures that left the manual

These are the seconds lost to a fault of 15 s, by `./dev bench failures store_failures --scale 0.7`. Four commands on one crowded machine saved 4,200 files of real sizes, from eight data servers of 50 MB/s into four members of MinIO. That took 13 s without a fault. Each figure is one run, whose snapshot was judged right.

| Release | Fault | Seconds |
|---|---|---|
| 0.5.0 | A walker or a job dies | 1 |
| | A machine is paused; the lead's | 2; 8 |
| | A server of the source is down | 13 to 16 |
| | A data server is ten times slower | 17, of which the server itself lost 13.5 |
| | A metadata server is ten times slower | 1 |
| | etcd's leader is lost; all of etcd | Under 1; 10 |
| | A member of MinIO is killed; frozen | Under 1; 20 |
| 0.7.0 | A frozen member, with the watchdog | About 5 |
| | Late answers, or a slow endpoint | Under 1 |
| | The store or etcd is down at the start | 13 to 15 |

The manual also gave 1 s for a slow machine near the end, and 10 s for a stalled metadata server. The benchmark has scenes for a slow machine and for such a server, but no record says that the figures came from them, and its slow machine is not near the end. We dropped both.
