# The parts of a bundle go to S3 side by side

**The problem.** A server that gives each connection 90 MB/s, with 20 ms for a request, got under 1 GB/s from 32 cores. A bundle sent one part at a time, and a job had at most one bundle for each walker.

| Option | Verdict |
|---|---|
| More bundles, sooner, with twice the memory | A trial gave 1.45 GB/s, but smaller bundles, and so more objects |
| Each pack as a part, whatever its size | R2 wants one size for all parts but the last |
| Even parts, with the ends of packs copied together | By arithmetic half of all bytes are copied, and the copies double what a job holds. Not built. |
| **Even parts of 8 MiB, each sent from the one or two packs that it lies in** | No copy. 192 MiB of packs keep about 20 parts in flight. |

A pack is freed when its last part has arrived. The end of the newest waits for the next pack, so only one bundle takes packs at a time: with several, a walker could have all its slots held by such ends.

**The window** (`engine/part_window.h`). All parts have one size, so the rate is the window over a part's time. It grows by one for each part that took at most 1.5 times the quickest, and shrinks beyond twice.
That needs no measuring of rates over rounds, which a job's bursts would blur. It never falls below the streams that a job had before, so no slow store gets less than it did.
On a link that is the limit it stays under three times that.

## What it gains

`./dev bench large_far`, 8 GiB on 32 quiet cores, two runs each: 1.38 and 1.53 GB/s, against 0.4.0's 0.95 and 1.00. The aim was twice. Of a run of 6.2 s, 3.0 were the walk.

We had taken the streams for the whole limit. In mid-run a job has 19 to 23 parts of 115 to 140 ms in flight, which is 1.35 GB/s, or over 5 for the machine. The rest is fixed: **a run makes well over 100 round trips one after another.**
A log of the sink shows eight or nine for each stage: three to write its record, one to read it, three for the checkpoint, one to read that. Each listing is followed by its twin's.

On 8 cores of a crowded machine, with 2 GiB, three runs each: 0.30 GB/s against 0.25, for the same reason. There a restore from MinIO took 0.90 GB/s (0.74 to 0.91), against restic's 0.52 (0.52 to 0.66) and 0.4.0's 0.87.
So short a backup to S3 takes more CPU than 0.4.0's, 2.6 s a GB against 1.9 in a build at `-O1`. With 8 GiB the two were level. The likely cause is the first touch of the further slots.

A listing now runs beside its twin's, and the pack table is written beside the catalog's twins. That took the end of the run from 1.10 s to 0.86, and its start from 0.59 to 0.53, in one run each.
The rate stayed at 1.5 times 0.4.0's. Twice would need 1.5 s less of 5.8. Sending plans and checkpoints over the lead's link would save only 0.2 s, by the log, and was not built.
So the walk itself must gain, which still takes 3.0 s where its streams would allow 1.6. It also takes 4.0 s of CPU a GB there, against 0.4.0's 2.4 to 2.7. The first touch of memory is a guess that was not tested.

## From 1.5 times to twice

**The 4.0 s of CPU a GB came from the first touch of memory, as guessed.** In the first runs on a fresh virtual machine, 43% of all cycles cleared pages, which its host then has to provide.
The same build took 2.5 s a GB in later runs, as 0.4.0 does. Sending was 7% of the profile, and the checksum 1.5%. So only a walker that touches less memory gains.

A log of the sink showed that the walk had its full rate for 0.8 s of 3.3. It took 1.3 s to get there, and its last 1.2 s ran at a third. Two runs of each, in seconds, where 0.4.0 took 9.2:

| Change | Seconds |
|---|---|
| None | 5.79, 5.84 |
| A walker holds 20 MiB of unsent packs, and not 40 | 5.71, 5.70 |
| That, and 16 MiB of reads in flight, and not 32 | 5.64, 5.64 |
| That, and 8 MiB | 5.30, 5.39 |
| The window starts at 24 | 5.68, 5.44 |
| It starts and ends at 28, with 288 MiB in the job and 16 MiB of reads | 5.05, 4.81 |

Fewer reads in flight were the surprise. Presumably a walker then hears sooner that it should share, since cached reads never wait.

- **Kept: two chunks in flight for a local file.** Other sources keep eight, for their latency. The bare program has two for each core too.
- **Kept: 28 parts, and 256 MiB in a job.** The memory is the walkers' own, where it had only waited.
- Not kept: 20 MiB of unsent packs. A job of one walker would have a third fewer parts in flight.
- Not kept: a window that starts wide, or grows by two for each part. On a slow link the second reached 11 parts where 3 fill it, and the test allows 9.

With [a quicker password](scrypt-side-by-side.md), and the seal asking about several bundles at once, that gave 1.85 GB/s (1.74 to 1.86) against 0.4.0's 0.95 (0.92 to 0.98).
Then a pack table's segments came to be written beside their twins, and the log to be released beside the removal of unused segments. By their round trips those save 0.08 and 0.04 s; they were not timed apart.
The release gives 1.92 GB/s (1.91 to 1.93) against 0.95 (0.92 to 1.04), which is 2.01 times, with no margin.

**Three times is out of reach at this size.** It would be 3.0 s, of which the streams need 1.1. About 2 s are round trips, eight for each stage.
Beginning each record's upload ahead would save a quarter of those, and was not built. A server that names itself as AWS or Ceph is spared half already.

## A thousand jobs

A checkpoint costs about seven writes whatever it saves, since a bundle, a segment and the checkpoint take [three requests each](bugs/stores/one-version-of-a-key.md).

- Beyond 100 jobs the interval grows with their number, up to 10 s. A crash then loses about 12 s. `./dev bench crowd_writes`, one run each of about a minute: 104,647 requests that write, against 0.4.0's 240,898.
  That is 0.43, and not the fifth that the interval alone would give. The rest is presumably steals, each of which is a checkpoint.
- So the interval now grows up to 20 s at 1,000 jobs, and no job steals while 100 others use up a cap or fill every window. One run on 32 idle cores then made 48,713 in 61 s, which is 0.20. The two changes were not measured apart. It keeps ten cores busy, and on a crowded machine it had not ended after 200 s.
- Where the `Server` header names AWS or Ceph, a run's small objects take one PUT. The fault that the three requests guard against is MinIO's, and those two are where requests cost money or grow an index.
  A list of servers that need the guard would fail open behind a balancer. A `/minio/` path that answers would too, where the balancer hides it. The sink names no server, so the figure above does not have this.

## Uploads that were given up

A job cannot abort them all: it may be killed, and a request to begin whose answer was lost leaves an id that nobody knows. So prune lists them. It gives no prefix, since MinIO then shows only the uploads of that very key.
"Its run is not open" looked like the rule, but a copy writes under another repository's runs. So it is "its run has ended, or it is a day old". Nothing is aborted by its writer after a completion was sent, which on Ceph can leave an unreadable object.

At first a job aborted whatever else it gave up. After a pause of the store, three parts that it had abandoned then arrived with the abort, and MinIO kept them where no listing shows them. So a part without an answer now leaves the upload to prune too.

## Silent addresses and frozen members

libcurl 7.88 stays with a name's first address for minutes. A limit on connecting would make it go on, but each new connection would pay that again, and the service gives a request up sooner. Making each address an endpoint would break certificates and signatures.
So a request that has no connection after 0.4 s begins again with the next address, and the process remembers the order.

A frozen member of MinIO stalls the requests at the others, and the probe is a read, which may stall too. So the warning goes by a request that needs no disk, sent to every endpoint at most once a minute.
