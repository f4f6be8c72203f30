# The sweep beside the night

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
