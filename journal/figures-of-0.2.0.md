# Figures of release 0.2.0

What docs/performance.md said of that release, beside the baseline. It is kept for comparison.

## Method

Every run has the default settings (encrypted, durable) and a repository on the local disk, and is timed from the command's start to
its end. simfs runs on the same machine, with 16 metadata servers unless stated. A **floor** is the busiest server's booked time or, for
contents, the time that the disk takes for as many random bytes as the run stored.

The machines were virtual, with 32 AMD EPYC cores, 125 GiB and ext4. They ran nothing else, but shared their hosts: the cores waited
for the host up to 4% of the time. Compression alone runs 10 times as fast on 16 of those cores as on one, and 19 times on all
(`./dev bench cores`, one run).

The [baseline](baseline.md) is 184e464, and "now" is af8ad78. They ran in turn. Three runs are given as median (range), and
fewer are listed. The timed runs had `--no-judge`, so they were checked by Sheaf's own audit alone, and restores by a comparison.
Without that option simfs's judge checks each snapshot, which was done in separate runs, most of them at a smaller scale.

## Full runs

| Work | `./dev bench` | Baseline | Now | Target | Met |
|---|---|---|---|---|---|
| 20 million tiny files, thousand files/s | `full` | 1,006 (971–1,043) | 1,044 (999–1,060) | 1,000 | by the median |
| 100 million | `large` | 978³ | 1,246 (1,242–1,252)⁴ | | |
| 4 metadata servers, over the floor | `four` | 1.08 | 1.07 (1.06–1.08) | 1.15 | yes |
| Their operations for a file | `four` | 2.22 | 2.22 | 2.4 | yes |
| `small` sizes, GB/s read | `small` | 2.68 (2.65–2.70)¹ | 2.57 (2.46–2.64) | | |
| Over the floor | | 2.07 (2.04–2.44)¹ | 2.33 (2.24–2.75) | 1.25 | **no** |
| `real` sizes, GB/s read | `real` | 2.70 (2.41–2.84) | 2.77 (2.76–3.03)⁵ | | |
| Over the floor | | 1.92 (1.82–2.15) | 1.96 (1.82–1.99)⁵ | 1.25 | **no** |
| One file of 24 GiB, GB/s read | `huge` | 3.06 (2.89–3.09)¹ | 2.99 (2.74–3.06) | | |
| Over the floor | | 1.90 (1.82–2.19)¹ | 1.93 (1.86–2.03) | 1.25 | **no** |
| One entry in each directory, over the even tree | `shapes` | 1.17 | 1.09 (1.03–1.22) | 1.25 | yes |
| Half the files in one directory | `shapes` | 0.91 | 1.01 (0.90–1.03) | 1.25 | yes |
| 90% on one server, over the floor | `shapes` | 1.06 | 1.06 (1.05–1.06) | 1.25 | yes |
| 2 ms of latency, share of the rate | `shapes` | 1.07 | 1.02 (0.98–1.12) | 0.8 | yes |
| 5,000 changes a second, over the quiet run: 20 million | `full churn` | 1.23 | 1.22 (1.21–1.24) | 1.1 | **no** |
| The same, 6 million | `shapes` | 1.30 | 1.27 (1.14–1.43) | 1.1 | **no** |
| One job of one walker, 32 servers, thousand files/s | `jobs` | 118 (105–125)¹ | 125, 128² | | |
| 16 such jobs, over one | `jobs` | 7.5 (7.2–7.5)¹ | 7.0, 7.2² | 12, while cores allow | **no** |
| 16 separate backups, over one: what the cores allow | `jobs` | | 7.2, 7.4² | | |
| Catalog, bytes an entry | `full` | 33.8 | 33.6 (33.6–33.7) | 64 | yes |

¹ On another machine of the same kind, not in turn with "now", and with the disk timed on half as many bytes. The disks took 2.6 to 3.9 GB/s.
² The second figure is of 902a6d5. ⁵ Of bc42d92, in turn with the baseline.

### Longer runs of contents

These disks take some 35 GB at about 3 GB/s, and then slow to about 1 GB/s. The floor is timed after the run, when that reserve is
spent, so it flatters a run that fits into it, as the last row does. "Now" is bc42d92 for `real`, and has one run for the others, at
about 3b63c22.

| `./dev bench` | | Seconds | GB/s read | The disk afterwards, GB/s | Over that floor |
|---|---|---|---|---|---|
| `--scale 2.5 real` | Baseline | 69.8 (66.1–71.7) | 1.50 (1.46–1.58) | 0.92 (0.91–0.98) | 1.18 (1.10–1.24) |
| | Now | 67.2 (67.2–69.6) | 1.55 (1.50–1.56) | 0.97 (0.92–1.05) | 1.18 (1.16–1.28) |
| `--scale 2.67 small` | Now | 36.2 | 1.79 | 1.05 | 1.09 |
| `--scale 2.67 huge` | Now | 22.9 | 3.00 | 1.00 | 0.63 |

## Nights and restores

| Work | `./dev bench` | Baseline | Now | Target | Met |
|---|---|---|---|---|---|
| 1% of 20 million changed, s | `full` | 2.10 (2.04–2.22) | 1.54 (1.43–1.82) | 5% of the full run + 2: 2.96 | yes |
| That over the same changes in 2 million | `full tenth` | 1.17 (1.03–1.19) | 1.07 (1.01–1.24) | 1.5 | yes |
| No change, s | `full` | 0.23 (0.21–0.24) | 0.21 (0.20–0.22) | 2 | yes |
| Its packs and segments, bytes | `full` | 0 | 0 | 1 MB | yes |
| chgrp of a million files, bytes read | `full` | 0 | 0 | 0 | yes |
| Rescan over the full run's time | `full` | 0.63 (0.62–0.65) | 0.63 (0.60–0.64) | 1 | yes |
| Restore of 4 million, thousand files/s | `restore` | 432 (343–444)¹ | 408 (379–414) | | |
| That over the same tree's backup | `restore` | 0.54 (0.47–0.54)¹ | 0.53 (0.47–0.54) | 0.5 | by the median |
| One directory of 100 million files, cold, s | `large` | 0.21³ | 0.14 (0.11–0.14)⁴ | 1 | yes |
| One file restored, cold, s | `large` | 0.41³ | 0.15 (0.12–0.18)⁴ | 1 | yes |

³ On a machine shared with other work. ⁴ Of 1739cbb on an idle machine, not in turn with the baseline.

## Memory

The largest process's peak in MiB, from `./dev bench memory large` on a shared machine; "now" is 667882c here. The limits are 256 for a walker
and 512 for a daemon.

| Work | Baseline's walker | Daemon | Now: walker | Daemon |
|---|---|---|---|---|
| 1 million files | 72 | 38 | 52 (51–52) | 40 (38–45) |
| 100 million | 137 | 261 | 144 (141–145)⁴ | 118 (109–131)⁴ |
| 255-byte names | 110 | 259 | 97 (94–98) | 227 (206–243) |
| 60 KiB of xattrs on each file | **313** | **695** | 175 (170–176) | 358 (355–375) |
| A store stalled for 10 s | 131 | 399 | 127 (124–131) | 408 (397–434) |

## The lead and the ledger

`./dev bench commits` has 100 jobs commit ever more often to a directory ledger. Three runs, just after 59c38d7; none had a takeover.

| Commits a second: asked for | Made | The lead's share of a core |
|---|---|---|
| 500 | 500 (499–511) | 0.16 (0.15–0.19) |
| 2,000 | 1,970 (1,921–1,985) | 0.43 (0.38–0.44) |
| 10,000 | 2,288 (2,214–2,413) | 0.39 (0.37–0.40) |

So the ledger gives out first, at about what 4,500 jobs would ask at the default interval.

`./dev bench thousand` asks 500 commits a second of 1,000 jobs on the one machine, which overloads it. Ten runs of 3b63c22:

| Runs | Result |
|---|---|
| 7 | 498 (492–619) commits a second, with the lead at half a core and 6,200 to 8,000 threads. Two had takeovers: 1 and 125. |
| 1 | 47 commits a second and 16,400 threads, while the cores waited for their host 11% of the time |
| 2 | Failed: not every job was busy within a minute |

`./dev bench crowd` backs up 4 million
files with up to 1,000 jobs of one walker on one machine: 32 jobs took 8.0 s, 250 took 9.7 s and 1,000 took 12.4 s (one run, shared, of
an older commit). `./dev bench interval division` varies the checkpoint interval and the number of jobs.
