# Short nights spent their time on proofs, and saved nothing

**Found by** a first backup of 80 new files of 2 MiB from a fresh btrfs snapshot each night, with `--stop-at 8s --max-rate 5M`. It needed 12 nights or more, where 0.4.0 needed 9 to 11. The first two saved no file.

**Cause.** A file that changed just before someone else's snapshot is [compared with the live subvolume](../../not-known-is-not-equal.md). Every capture did that, also the listing's, which reads no file over 64 KiB.
So all 80 files were compared, at 4 MiB each and under the cap, before the first was read. Reading one then compared it again.

**Fix.** Only the capture of the task that reads a file compares it, with the bytes that it has just read. Any other reports the doubt as it stands, and the note is written when the file is stored.
A large file in doubt gets a task of its own first.

| | Readings of a 2 MiB file | Files read on the first night | Nights |
|---|---|---|---|
| 0.4.0, which compares nothing | 1 | 12 | 9, 11 |
| Every capture compares | 5 | 0 | 12, 12; more under load |
| Only the one that reads | 3 | Not run | |
| And it uses the bytes that it has | 2 | 6 | 9, 10, 10, 10, 11, 11 |

**Not chosen.** Leaving proofs out of the cap would break the cap. A file over 4 MiB is still read three times, since its chunks may be read by other walkers.

**Test.** `test_a_young_file_is_proved_once_when_it_is_read` counts the bytes that are read from each side.
