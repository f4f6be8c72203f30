# The sweep beside the night

Going back, which this entry chooses, was **replaced** in 0.8.0 by [a second backup](a-second-backup-for-misses.md).

**The problem.** A default night under churn took 3.7 floors. The rolling rescan is nine tenths of its requests, and ran as one stage among twenty. In the others the filesystem idled while the store was read, and in that one the store
idled. It also fed itself: the share stood between the cuts and the late records, so each of its seconds made more changes late, and those are the dearest.

**The roofline.** The source's work, 1.10 floors, and what cannot overlap with it: opening, the last reading of the logs, striking, and publishing.

A trial with two commands side by side gave 2.26 floors for 3.82, but only if the sweep yielded to the night. An equal sweep gave 3.2 for 3.4. The engine's errands have that priority.

## When it starts, and against what

| Option | Why not, or why |
|---|---|
| After the refresh, against tonight's catalog | The refresh is a third of the night, and would overlap with nothing. |
| After the log is read, against the base, skipping what is dirty | The first plan. The sweep waits for the cuts, and each of its tasks joins with two deep scratch tables. That saves 1% of its requests. The late changes must be struck afterwards in any case. |
| **At once, against the base, and strike afterwards** | Chosen. Early and late changes have one rule, and the errands read nothing that the night writes. |

## Names

The sweep compared a directory by a sum over its names. Against the base, every directory with a logged change has another sum. To strike it for that record would let a busy directory hide a missed name for ever, and to
review each would send every night back. Leaving the dirty names out of both sums, as first planned, does not help with a name that changes late, and a hot directory always has one.

So a batch now holds 8 bytes for each name: 32 bits of the name's hash, and 32 of the name with its object. A finding lists the hashes of the names that differ, and each must be that of a logged place. It takes no second
listing, and no reading of the catalog.

A directory of over 65,536 names does not fit a task. It is left to the walk, whose comparison takes several stages, and a large site has one in every share. The errand can only say so at the night's end, when a review costs a second
seal. So a stage finds such directories by the indexes of the names, and reviews them before the late records are read. If it overlooks one, the finding is left, and is reviewed like any other.

## What is left

| Option | Why not, or why |
|---|---|
| Wait for the sweep before the late records are read | Following, the guard and the audit then come after it. They were 40% of the night. |
| Carry the findings to the next night | A miss would be mended a night later. |
| Review on the sealed catalog, take new cuts, and catch up again | The first plan. New cuts were only ever taken before names are settled. After that, the guard has held records back, notes are counted, sums posted and `~lost` written, and each would need a rule for a second round. |
| **Go back** | Chosen. The run keeps its tables and state from where the share used to stand, and returns to them. From there it is the old night, stage for stage, so it needs no new rule, and is never slower than that by more than two small stages. |

The kept entries lie in a table of their own, since the engine removes a merged segment that no table names.

**The price.** An object with an unlogged change that is also changed, and logged, after the first cut is struck, and saved by the next night. The stage saved it at once. Nothing tells the two changes apart, and under churn some
object of the share always changes late. Names were always treated so.

A file that is being written through a handle which the log does not show is a true miss, and costs the second round.

## Deadlines

The stage takes a share in growing parts, so that at least half of its work counts. Errands take all stretches at once, and on a site with more walkers than stretches a deadline could leave each nearly done, night after night. So a snapshot says
whether a deadline has cut its share, and the next night with a deadline then uses the stage. That loses at most one night's sweeping. A share on which the verdict rests stays a stage too.

## What the seeds found

The seeded nights and the simulator make changes that no log has, and require each in the first complete snapshot whose rota has moved on there.

**Wrong guess:** that any record of an object makes the catch-up read it. It does not if the only record is the loss of a name, and the object's record has one link. That happens to a living file if the night before has already seen its other
link go. 1 seed of 1,500 then kept an unlogged change for a further lap. Such a record now strikes only a finding that the object is gone.

**Wrong guess:** that a night lists again each directory which its base has as old, so that the sweep may pass over it. One that a deadline has left pending only gets its attributes, since the log covers its names. 3 of 3,000 seeds of the simulator
kept an unlogged name there. After a night that has left anything pending, the share is now a stage.

**An older fault.** A review seeks a changed object under the name that it had. If a file on a silent server had taken that name, the object was listed as unreadable, though it had answered by its id or was deleted. No seed had drawn a review
beside an outage before. Now only the name is listed, and the object is owed a visit.

| Planted mistake | Seeds of `nights` that fail, of the first 1,000 |
|---|---|
| `sweep-forgets-findings`: what is left after striking is not reviewed | 37 |
| `cut-sweep-counts`: a deadline leaves no stretch due | 2, of the first 400 |

The second failed none until the simulator's deadlines also fell into the wait for slowed errands, and began gently. The seeded nights of `backup_test` catch both.

## Measured

All of this is from a very crowded machine, with 4 cores for Sheaf and all servers, and each figure is one run. 8 million tiny files under churn, a floor of 30 s, MinIO at 20 ms. The sweep reads 0.20 catalogs. Striking takes 0.4 to 0.6 s with
the last reading of the logs. No night went back, also with a churn by Zipf's law.

| | Floors | Catalogs read |
|---|---|---|
| 0.6.0, as measured earlier with 16 million | 3.7 | 4.5 |
| The sweep as errands, while a fault of the benchmark's clock kept every window open, so without priority | 1.91, 2.33 | 2.2, 2.8 |
| With priority, planned reads and the swinging window | 1.61, 1.84 | 0.9, 1.0 |
| The same with `--greedy` | 1.48, 1.55, 1.58 | 0.9, 1.0 |
| By Zipf's law, with two sites and the simulator on those cores. An even churn beside it took 2.03 and 2.34. | 2.24, 2.31 | 1.7, 1.8 |

The trial of the plan had given the batched captures 4.3 µs an object for 6.8. That was not measured again.

**The next bottleneck: servers without a stretch.** Each server was busy for 33 s, but at any time one or two were idle. A stretch lies on one server, and three filled a walker's width, so 4 walkers had 12 stretches for 8 servers.

| With `--greedy` | Floors |
|---|---|
| As it was | 1.48, 1.55 |
| The tasks tell their server, so that a walker passes over one that lags | 1.58 |
| 16 calls for each batch and not 64, so that a walker has four times the stretches | 1.51 |
| **Both** | 1.37 |

Both were kept, since the servers' loads were then even but for the last seconds. The differences are within the noise of that machine. The price is larger checkpoints: 0.45 catalogs written for 0.2. A batch that
mixes stretches would be even by itself, but needs pieces of many stretches in memory, or much smaller reads.

**The result,** with default settings and that day's other changes, two nights each, both sites at once on those cores. The judge agreed with each site's last snapshot.

| | Floors | Catalogs read | Store reads |
|---|---|---|---|
| An even churn | 1.37, 1.40 | 0.75, 0.81 | 3,500, 4,600 |
| By Zipf's law | 1.37, 1.59 | 1.40, 1.49 | 3,000, 4,100 |

The goal of 1.25 is missed. The busiest server's work is 1.13 floors, and in the runs before, planning and concluding took another 3 to 4 s.
