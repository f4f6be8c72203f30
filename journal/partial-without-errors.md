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
are cipher text and match them by id, and let young files settle before the lock comes. The verdict errs on the safe side, and its
cost is that a site with one logged-out encrypted home is `partial` every night.

**Why a status does not prove those two scripts' files.** They are saved milliseconds after they were written, with dirty pages. A write that is under way, or a store through a mapping, can then change them with no new time, so their records are
unsettled and the next night must read them again. Take two histories: in one nothing happens before the lock, and in the other such a store lands. Without the key both show the same names, numbers, sizes and times, and no byte can be read.
So no second night can say `complete` for the first without lying in the second. Only a first night that waits for each young file to settle and be written back could, and every night would pay for that.

For settled files a proof is possible, and is not built: a walk of cipher-text names that matches them by id, in the source, the passes, the catch-up and the restore's remarks. It would not help a home that was in use just before the last night
that could read it. `test_a_locked_directory_in_which_nothing_has_changed` expects the failure.

**Tests.** `tests/backup/unproved_test.cpp`, `Retention.CountsNightsThatAreOnlyUnproved`, `tests/system/nights/test_never_complete.py`, `test_alerts.py`.
