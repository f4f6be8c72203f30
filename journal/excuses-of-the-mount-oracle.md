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

**Still excused.** In an unproved night, three moves count though they may fall within one pass: the oracle does not see the passes. Under churn it follows bytes and modes only.

**Tests.** `tests/mounts/test_oracle.py` plants each of these.
