# Two rare seeds of the catch-up

**Found by** a sweep of `Churn.*` with new seeds. `SHEAF_FIRST_SEED` replays them, until a change in the order of calls deals the seeds anew.

**Fanotify, seed 3107821: a file is neither stored nor listed.** It has two links, and the rules exclude one. During the catch-up a directory's rename lets that link in, and then another file is renamed over the first.
The snapshot has the directory at its earlier place, where the link is excluded. The lookup of the first name finds the successor, and the log does not say who was replaced. The note on that name goes at the seal, since the name is not empty.
The next night has the file.

Directed tests showed two more ways for the other link to come to count: a cache tag goes, or the file is linked into a newborn directory (`mkdir old; ln f old; mv new f`).

To take every file that a lookup finds replaced for a late departure would bring back files that were saved over before the cut. But a hidden victim still has a record of a change in place, since its count of links moves.
So there are two rules, both only for a log that hides victims:

- The catch-up notes the names that objects took and lost before the first cut, and those that a lookup took from them. If an object changes late, a name that it has lost with no record becomes its last choice of a place.
- The exclude rules count a directory's late places too, and a tag that goes late lets its directory's names in. This covers a file whose name the run never learnt.

Neither helps if the replaced name lies in a directory that is first listed after the replacement, and the other link is in a newborn one. That takes [new cuts](../changing-trees/a-last-link-in-a-newborn-directory.md).

**Tests:** `HiddenVictims.*`. 45,000 seeds with fanotify's log pass, 20,000 of them with more links, rules and tags than usual.

**Lustre, seed 3100427: an excluded subtree is in a quiet night's snapshot.** It follows three `partial` nights with errors, migrations and rules that depend on the path.
A directory that had inherited entries is listed again, though it counts as listed. The catch-up did not expect that listing, and so gave it no path for the rules. A rule with `!` could likewise have been missed, which would leave
names out. It now asks for the path there too. My first guess, the limit on rounds of the rules, was wrong. **Test:** `Churn.RareSeedsOfLustre`.
