# The oracle of mounts excused more than it said

**Found by** a reader of the tests.

| It excused | Now |
|---|---|
| Three moves, or one without ids, under `complete` | Only in a night that is unproved or cut short. An untouched file of the last snapshot must be there even then. |
| Old bytes or a wrong place, if the object was listed for any reason | Only if its line says that an earlier version is kept, or a failure lies above it. The bytes must be the last snapshot's. |
| Anything below a directory that was listed as `slipped` or `vanished` | Only below one that could not be read, listed or looked up, or is pending |
| A name in every directory, if a line's own directory was not stored | Only in directories that are not stored |
| A name that is saved over during a listing, under `complete` | Only in an unproved night |
| The loss of the last copy behind an error, if the file was written | Only if it moved, or its name had another holder |
| `partial` for any error, if a directory had moved | Only as `unproved`, and never on a still tree |
| Any three moves in an unproved night, also within one pass | Only if Sheaf asked for every still directory between the first and the last, as a whole pass does |
| A file, by the moves of any directory that ever held it | Only by those that carried it |

**Still excused.** Where calls fail, the run is cut short, or the users go by the clock, the oracle sees no passes, and three moves count. Under churn it follows bytes and modes only.

**A false alarm.** Seed 700092 was once `misplaced`: a directory that was found by its id had its saved name, with the id added, in its new parent. That is as documented, and the
oracle of that build did not know it yet. A test now has both sides.

Seed 40 was once faulted for `unproved` lines in a snapshot with a log. That came from `abort --keep`, which closes without the log and so keeps what it has not found. Such lines
are now allowed there, if the snapshot is `incomplete` and each has an earlier version.

**Tests.** `tests/mounts/test_oracle.py` plants each of these.
