# A walk under churn goes in rounds

**The problem.** Under `simfs churn` a full run read up to 44% more files than there were. A subtree that is renamed from behind
the walk to ahead of it is met again, and a task cannot see what the others of its stage have listed. The churn moves subtrees near the
root several times a second, so a long walk might never end. We also suspected the catch-up of walking again what the
catalog has. It does not, but its own walks of unknown subtrees had the same weakness.

**First try, not kept.** Put off a directory whose ctime is later than both its mtime and the walk's start, and look it up in the
catalog in the next stage. On 2 million files it cut the reads from 2.26 to 2.02 million with one seed, and from 2.70 to 2.39 million
with another, but saved no CPU. A later change of its entries hides a rename from that test, the lookups needed the whole catalog merged first,
and the second stage put nothing off.

**Rounds** (commit 8476d62, "List a directory that is renamed ahead of the walk once"). Any ctime since the stage began puts a directory
off, in every round. What was listed is in a scratch table of its own, with no row for the nine directories in ten that are small leaves.

**That was only half.** The repeats went, and the run got no faster. A fifth of the files had moved the other way, from ahead of the walk to
behind it. The catch-up reads those at less than half the speed, and all that changes meanwhile is late and must be settled. Going depth first
leaves large subtrees waiting under their names for most of the run, while a task that holds an id can lose nothing. So the first rounds
now take one level each, if the log shows that the source is changing (commit e94973f, "Take the upper levels first while the source is changing").

2 million `tiny` files, 5,000 changes a second, 4 walkers, one run each. The machine (32 cores) was shared, at a load near 120, so trust the counts
more than the times.

| Way | Files read | Found by the walk | Catch-up, s | Run, s |
|---|---|---|---|---|
| One stage | 2,046,559 | not noted | not noted | 77 |
| Rounds | 2,008,138 | 1,613,843 | 47 | 94 |
| **Rounds, upper levels first** | 2,002,224 | 1,986,408 | 14 | 46 |

**What churn cost then.** 10 million files, 12 walkers, load about 40, one run each. [churn-cost.md](churn-cost.md) has what came after.

| | Files read | Requests | Sheaf's CPU, s | Walk, s | Run, s |
|---|---|---|---|---|---|
| Quiet | 9,878,494 | 22.19 million | 192 | 18.0 | 19.2 |
| 5,000 changes a second | 9,907,058 | 22.58 million | 223 | 20.8 | 25.4 |

A source without a log has no rounds, and neither has the walk of new subtrees in a rescan that follows the catalog.
