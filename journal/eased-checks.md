# The checks that were eased for 0.5.0

**Problem.** Each new rule made some oracle accept more, and an easing has [hidden a fault before](judging-what-is-held-back.md). So each was read against
its promise by someone who had written neither.

## As strict as the promise

| Easing | Why it holds |
|---|---|
| A last copy may lie in `~lost`, in a dozen tests and three oracles | `LostOracle` requires its bytes, old paths and night, and bounds its stay at both ends. That is more than was asked before. |
| The newest complete snapshot expires, and every verdict counts for a policy | [The promise changed](every-snapshot-counts.md). The simulator's model requires what a project or a short night still needs. |
| Without a log, a file may lack a link that is listed as `slipped` | It must have had that name, and the name must be gone. |
| A look may lack a name that came back behind it | Only if the tree lacked it at the snapshot's time, and the file has another. |
| `EHOSTDOWN` in `simfs judge` | Only if a server of that object or its directory was down during the run. |
| An unread file may have two names in `simfs judge` | Only if all but one lie behind an error. |
| A night that only lists the root for a gap need not gain | It must have ended before its deadline, and the season must still become complete. |
| A night that begins a `--full` may be the first that gains nothing | The next must gain. |
| Two sweeps go on to further seeds until a rare event has been drawn | The same seeds must pass, and the same events be seen. |
| A run may end with fewer files than a deposed lead told of | By just those of commits that came after their stage had ended. |
| The model of `forget` lets a snapshot stay for a project that is gone | It requires no less to stay. |
| A long rescan of a mount may repeat an error, or lack a name that was saved over | The error must have been real. The name must have held several files, the last snapshot must lack it, and the night must be unproved. So its file [moved and was never saved](../docs/nights.md#without-one). On ext4 and simfs it is not excused. |
| An inherited copy may follow its file to a new name | It must be listed as old, and that file must have had it the night before, and have held the new name. It is only left out when the names of the replaced file are counted and compared. |
| `checkSecrets` passes a write that a slow clock dates before the run | That is a stated limit. It used to pass everything under such a clock. |
| The tests of giving way, of the sources' order, and of trees kept for three nights are gone | So are those rules. Sources now run side by side, which has stricter tests. |

## Wider than the promise

| Easing | What it could hide |
|---|---|
| `simfs judge` lets any listed file be closed to others after a snapshot that was not complete. The promise is of those whose guard changed, or was not read. | A mode that is too closed |
| The oracle of the mounts lets any directory that moved be closed, if it is listed so | The same |
| `simulate nights` accepts an error of anything that an outage has hidden since the last complete night | An error that is listed for too long, so a false `partial` |
| The storms' checker knows the refusals of `restore`, `erase` and `forget` by their words alone. It does not ask whether the record has that `forget`, hold, open run or fall. | A refusal with no cause, even an `erase` that never works. A snapshot that leaves the list too early still shows. |
| It accepts any error of a `join` that overlaps a loss of the ledger. Other commands must name the ledger. | Another failure of that `join`, however long after the loss. Death by a signal still shows. |
| It lets a listed file be closed after any change since the last complete night. For one that was renamed in, [the rule](../docs/churn.md#rights-and-private-bytes) also needs a date after the first cut, and a backup that ended without its log. | A mode that is too closed, on a file that was only written |
| It lets what 0.4.0 copied leave a vault at any time. The promise is that the policy still keeps those. | The loss of such a snapshot while it is its source's newest. The check should require a newer one in the same listing. |

One could hide a lost last copy, and has been narrowed: `simulate nights` excused any file on a night with new excludes. It now excuses one whose old paths they exclude.

## Closed files in a fault record

An earlier checker [was taught](seasons.md#the-record-under-faults) that a pending file may be closed to others. It was not kept, so its form could not be read. Being pending is too wide an excuse: an untouched file must keep its mode.
[The storms' checker](storms.md) requires that the file is listed, that only the bits of group and others are gone, and that since the last complete night it has come, changed or moved, itself or with a directory.
Of the first 132 closed files in its records, each had moved. A later one had been renamed into the tree during the night before, and its lookup came too late. That rule is in the manual, and the checker's first form lacked it.
The one file of the earlier record that had only been written did not come again, and is still not traced.
