# The full-size runs of 0.5.0

## The questions

One machine has run 300 million files, and 10 million under churn into MinIO, with the judge agreeing. There the source, the store and Sheaf share
cores and no network lies between them, and its disk holds a quarter of the brief's tree. That leaves four questions.

1. Does the brief's tree of 1.2 billion files, under churn and with a machine destroyed halfway, cost no more than 0.2.0's 74 core-hours, 26 of them Sheaf's own?
   Lists of segments, twins, the guard and the projects' sums are all new since then, and each could have a serial part that shows only at that size.
2. What does the next night cost with its rolling rescan, and with a data server down for part of it?
3. Do real file sizes gain from 8 machines over 2, in a backup and in a restore?
4. Which stage breaks first?

The fewest machines follow from the disks. The repository and its scratch need about 400 GB with parity, which is 24 machines with 32 GiB each.
The store is idle in the walk and the source in the merges, so the same machines also run simfs and etcd. Jobs get 11 of 4 cores, since each machine's packets pass through one thread.

Site A ran f200c625, and site B d16a58d2. Everything below is one run, so only large differences count.

## The rehearsal

100 million files took 155 s, and their night 32 s. The walk held 1.4 million files a second, as 0.2.0's had, with Sheaf's machines half idle.
With 8 walkers on 4 cores it reached 2.3 million. The guess was that a walker keeps too few requests in flight. Later trials of 12 s each, on 150 million files, did not bear that out:

| Change | Metadata operations a second |
|---|---|
| None: 3,072 captures in flight | 4.3 million |
| 6,144 | 4.9 million |
| 12,288 | 4.0 million |
| The loose window allows 100 ms, not 10 | 5.0 million |

The unchanged build had itself gone from 3.1 to 4.3 million, so these differences are within the site's noise. The servers' limit is 6.8 million. Nothing was changed.

## What broke: fibers multiplied

Site A's run was right, but walkers reached 646 MiB, where one machine had shown 288. The first guess was the audit's large tasks, since the peak fell in the audit.
A sampler of the heap found only about 140 MiB in use. The count of mappings told the truth. It rose from 2,600 to 62,470 during the guard, with 15,000 changes a second on 150 million files.
Walkers also died there, presumably at the kernel's limit of 65,530.

The guard makes 3,072 lookups at once. Each lookup loaded its table's layers side by side, on a fiber for each, so ten layers made 31,000 stacks. On a directory store a load
ends before many others begin, which is why one machine never showed it. It is the brief's own warning: bounded queues, multiplied.

| Option | Why not, or why |
|---|---|
| Fewer lookups in the guard | Every other stage that fans out has the same product |
| A limit on fibers in `parallelFor` | Some callers need their width so that a hung call does not hold up the others |
| **All readers of a cache share 256 loading fibers, and one that gets none loads on its own** | One rule, and nobody waits for it, so it cannot deadlock |

With that, site B's largest process had 454 MiB although twice as much had changed, and no walker died.

## The two sites differ more than the builds should

Site B took 1.8 times as long, and so missed 0.2.0's 74 core-hours by 2, where A had used 42. B's processors were older, and two of its source's machines lost
a quarter of their time to the host at one look. Making the night's changes, which runs no code of Sheaf's, took 35 s on A and 85 s on B. So the hardware is the likely cause.
The two builds were not run in turn on one site, so a share for the code is not ruled out.

B also spent 178 s in publishing, with three warnings that MinIO had left a request unanswered. The cause was not found. Without it the run would have had 70 core-hours.

## Where the time goes

| Stage on site A | Full, s | Read, GB | Night, s | Read, GB |
|---|---|---|---|---|
| The walk, or the rolling rescan | 668 | 42 | 89 | 9 |
| Flattening the catalog | 126 | 94 | | |
| Changed objects | 25 | 36 | 54 | 79 |
| Changed names | 20 | 27 | 14 | 12 |
| Following and settling | 35 | 42 | | |
| The guard | 32 | 53 | | |
| The audit | 68 | 64 | 12 | 18 |
| The projects' sums | 36 | 16 | 12 | 4 |
| Twins | 26 | 45 | 1 | 1 |

The night misses its goal of 1.25 floors by far: 4.5 and 5.2. Three things would have to change, and none was tried.

- The store gave at most 1.7 GB/s in any stage, so the night's 129 GB need about 75 s by themselves. Objects are about three quarters of the catalog, and
  were read twice, probably once more for the files that waited for their data server. The rehearsal, with no outage, read 0.9 catalogs in that stage.
- The rolling rescan and the reading of the catalog use different servers, and could overlap. Stages cannot.
- The rolling rescan takes a fiber for each object, where the walk leads 64 captures on one.

## Real sizes

On site B, each of Sheaf's machines backed up 5,000 files of `--sizes real`, which compress 2:1. They were restored to an empty simfs, and the judge compared every byte.
The floor is what `bench/links.py` moves between the same machines, in and out in the same proportion. It leaves out MinIO's own traffic and the servers' work, so it is generous.

| Machines | Data | Backup, GB/s | Share of the floor | Restore, GB/s | Share of the floor |
|---|---|---|---|---|---|
| 2 | 13 GB | 0.52 | 65% | 0.53 | 64% |
| 8 | 104 GB | 1.86 | 56% | 1.53 | 46% |

Four times the machines backed up 3.6 times as fast, and restored 2.9 times. With eight, on the one that ran the command, a GB cost Sheaf 3.8 s of CPU to back up, and 2.6 s to restore.

A bare mover of bytes gets 3.3 GB/s in and 1.7 out through eight machines, and 0.8 in through two. Sheaf's own processes used one core of each machine's four, and the tunnel about 1.4.
The mover leaves out that MinIO sends each byte on to other members through the same tunnels, so the true floor is higher, by an amount that was not measured. The goal of 80% is missed against this one.

## Mistakes in running it

The judge holds every change since the filesystem began: 15 GB on site B. To save time it was started on the servers' machines too, where it ran them out of memory and froze MinIO for ten minutes.
A restore of 3,321 files, most of them opened last by the destroyed machine, rode that out and was right in every byte. The judge was then run again on Sheaf's machines alone.
That cost the time for repeating the runs with real sizes.
