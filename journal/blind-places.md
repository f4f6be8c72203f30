# `forget` keeps the night before a move out of sight

**The problem.** Retention was wrong in both directions. What moved into a directory that the backup could not list looked deleted, and a policy dropped its last copy.
And a night with any error did not count, so with one unreadable file `--keep-within 7d` kept a whole week of 400 days ago. Errors stood in for a doubt that they did not measure.

[An earlier argument](bugs/upkeep/forget-and-closed-directories.md) showed that no bounded rule is wholly safe, and concluded that nothing should be done. The first half stands: a move into a subdirectory of a closed directory leaves no trace.
The conclusion was wrong, since the usual moves do leave one, and a person can be the bound.

**The rule.** Errors count. A night that dropped something beside a new or changed blind place keeps the night before until that place is listed. After 30 days `forget` exits 3 until it is forced.

| Choice | The other way, and why not |
|---|---|
| Only a new or changed place | With any, a plain user's `lost+found` keeps every night |
| A mount point counts only when it is new | Its times are another filesystem's |
| A failed lookup counts only when it is new | Its directory may be listed and busy |
| The newest manifest carries the open doubts | With a flag on the doubting night, `forget` must keep that night too, and find out from later catalogs whether the place was ever listed. Those may be forgotten. |
| A doubt names its snapshot by id | A copy numbers snapshots anew |
| `--force` just forgets the overdue ones | A marker of acceptance is needless: the next backup drops the doubts of forgotten snapshots |
| At most 256 places, then "anywhere" | A dead server can close millions of directories, and each manifest would carry them |

"Until that place is listed" is not enough by itself. On the night that it opens, what was hidden may lie in a closed directory inside it, or have moved on to another. So whenever one of a doubt's places
changes or ends, the doubt takes on that night's new and changed ones. A night that was cut short has not seen its blind places yet, so its doubt takes on all until a night has finished.
The first version also missed the reverse: a cut night saw the closed directory change and dropped nothing, and the next dropped the files and saw no change. So a night that is cut or unproved opens a doubt even without a drop.

The walkers mark the blind notes while they sweep them. The lead compares those with the last snapshot, and only if something was dropped or a doubt is open.

**Links.** The rule above missed a file that is linked into a closed directory on one day and loses its visible name on a later one: the first night drops nothing, and the second sees no change.
The trace is the link count. A night that drops a file with more links than the last snapshot had names is in doubt about *every* blind place, changed or not, since the link may be old or lie in a subdirectory.
A stage of its own looks for such files, only if the night has a blind place. It reads the night's changed records, or all of the last snapshot's where the ids have changed. Where ids go by path, another size or mtime counts as a drop.

Remembering which place changed on the night that the count rose would keep less. It needs a record for each such file, and misses links that are older than the first backup.
The count can also be stale: a link made after the walk saw the file, and before it saw the closed directory, leaves a night with one link and the new ctime. So a place whose ctime is not before the last run's start counts as changed once more.

**What it costs.** A closed directory whose owner works in it daily keeps every night with a deletion. Where ids go by path, and after `--full`, every night counts as having dropped something.
A closed directory that a cut night left pending counts as new when it is next met. All three err to the safe side.

The newest complete snapshot and the newest without errors still stay. They are two at most, and cover what older releases saved without doubts.

**Tests.** `test_blind_places.py`; `Retention.ALastingErrorDoesNotStopExpiry`. The simulator's filesystem has no errors, so its model of retention meets them in `Sim.ForgetAgreesWithTheModelAmongErrorsAndBlindPlaces`.
