# Every snapshot counts for a policy

**The problem.** Release 0.4.0 counted only snapshots that had not been cut short, and kept the newest complete one, the newest without errors, and a complete one for each period. A site whose nights are always cut could expire nothing. A busy one kept its only complete snapshot for years, with all that had been deleted since.

**The rule.** What a night cannot read, or does not get to, keeps its last version. So the newest snapshot has every project's last good copy, and the verdict does not matter to a policy. Three things stay beyond it:

| Stays | Until |
|---|---|
| What a short or unproved night may have dropped, since it cannot tell a move from a removal | A night has nothing pending, as before; or now, every project has been saved twice since |
| The last snapshot that has a project saved, where the later ones have no base | A night has read all of that project |
| Holds, doubts, and the guards for a replaced filesystem and a fall in the count | As before |

Keeping each project's last *proved* snapshot was tried in a model. At 5,000 changes a second it held 27 whole snapshots past 30 days.

**What was wrong at first.** The second row first ended as soon as the project had a time again. But a night after a damaged catalog has no last version of a file that it cannot read, and such a project is saved, in part. A policy then dropped the only copy. The row now remembers that it lacks its history.
And the newest complete snapshot went on staying, as the "last of its filesystem". That rule now asks for a complete successor only where the filesystem has been replaced.
