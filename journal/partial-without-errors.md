# Nights that are partial though nothing fails

**Found by** a reader of the design, and a trial of the proof without a log.

**How it showed.** A file on tape or in a locked directory, with no present copy, left the night `complete`. Making such nights `partial`, and those
whose tree is unproved, showed the next fault: a site that is so every night was served as a broken one. After one complete night, `--keep-last 3`
forgot the newer nights and kept older ones, the alert for a stop fired for ever, the unit failed nightly, and a restore exited with 0.

**Cause.** `partial` had one meaning, and a lock was not told from a mount, which is an exclusion.

**Fix.** A snapshot counts `unproved` and `out_of_reach` apart from `errors`, and `SnapshotInfo::isErrorFree` is what retention, the metric and the
units go by. A lock is a hidden outcome with `ENOKEY`. The seal classifies, so notes that an older release left are mended. An unproved note whose
directory has gone moves to the root. A restore remarks once on each tree that was asked for, since what is missing may belong anywhere.

**What lost.** A new stored reason: 0.3.0 would refuse the snapshot, so it is stored as "still changing" with the error flag. A new default exit
code: scripts know 3 as `partial`. `SuccessExitStatus=3`: it would hide unreadable files. Counting such nights exactly as complete ones: an unproved
night would then take a month's place from a complete one, so both stay.

**A locked directory in which nothing has changed** is `partial` too, though its last version is then the present one. Two testers' scripts, for links
that were replaced by cipher text and for a directory that was moved out of a vault, demand exit 0 there, and so fail. A tester who had no part in
the change ran copies that accept exit 3, and all their other checks passed. That tester also showed that the scripts do not contradict the rule:
without the key, root still sees each file's inode number and ctime, so a design could prove the directory unchanged. It would have to walk names that
are cipher text and match them by id, and let young files settle before the lock comes. That was not attempted. The verdict errs on the safe side, and its
cost is that a site with one logged-out encrypted home is `partial` every night.

**Tests.** `tests/backup/unproved_test.cpp`, `Retention.CountsNightsThatAreOnlyUnproved`, `tests/system/test_never_complete.py`, `test_alerts.py`.
