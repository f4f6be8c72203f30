# Owed files stayed unread if their directory moved

**Found by** seed 918670 of `EqualNights.LoseNothingGainAndEndComplete`. A `complete` snapshot listed a readable file as skipped. There the directory had left the source; a directed test then showed the same for one that is only renamed.

**Cause.** A rescan lists a directory twice if an earlier night left small files unread in it: first for the day's changes, later for those files. If the directory left its path in between, the second listing was lost. The pass that found it again passed over the names
that the catalog held. The seal took the files' old notes for those of something behind a mount, which is no error.

**Fix.** When that listing is lost, each such file counts as having left its path, so the passes look for it, or it is listed as vanished (`loseOwedFiles`). As a second guard, the seal counts such a note as an error unless the file lies behind something unseen.
That guard spares the later nights of a long rescan: one that loses a directory is unproved anyway, and at first its errors stayed listed on the nights after.

**A wrong guess** was that the look had gone on from an earlier night, and had not been marked as restless. It was a new one, with passes.

**Tests.** `MovedWhileOwed.AFileIsReadThoughItsDirectoryMovesBetweenItsTwoListings`, and the seed in `EqualNights.WithSeedsThatHaveFoundFaults`. Both failed before. No test reaches the second guard.
