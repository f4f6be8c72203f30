# `diff` and `dump` were silent on what they left out

**Found by** a tester of restores, and by reading the manual against the code.

| It showed as | Fix |
|---|---|
| A live `diff` said "no differences" of all that lay on a crossed mount | It crosses if the backup did. Any other mount over saved entries is marked `?`, with exit 3. |
| A file that another had replaced, with the same size and time, was called equal | In the source itself it is read |
| In a restored copy no bytes were compared, and nothing said so | The summary counts those files as `unread` |
| `dump` dropped layouts and project ids | It says of how many entries |

Reading every file of a copy by default was rejected: a copy's ids all differ, so a look at a petabyte's names would become a reading of the petabyte.
`dump` still exits 0 for layouts, since on Lustre every file has one.

**Tests:** the `live_diff` and `dump` tests of `tests/system/browse/test_through_time.py`.
