# A shared mount gave access back after a source got another name

**Found by** a tester of the operator's tools. A site backs up `/home`, and later names the source. The old name's last snapshot is never forgotten. In it any user could read a file that had since been
closed and then deleted, saved anew or excluded, or whose source now lay below a closed directory.

**Cause.** For another source, the guards took only the object's last sighting and its newest namesake. The loop that follows successors, and that notices forgotten snapshots, exclusions and kept
versions, served the object's own source alone.

**Fix.** That loop is `follow` in `browse/access.cpp`. Where the own source's newest snapshot has the object or its successor, it goes on from there through the newer snapshots of the other source. The
other's directories above its root count too. So does its own unreadable newest snapshot, which had been asked of the wrong source.

**Wrong guesses.** Following from the snapshot that is being read: one backup by hand would then close all that was ever deleted, and a successor that is born later breaks the search by halves.
Counting an exclusion of the other source's first night: an older test rightly holds that a source which never looked at a file says nothing of it. Excusing only that source's very first snapshot: a tester of the fixes
showed that two overlapping sources then closed, from the second night on, all that the later one excludes (`test_a_later_source_closes_nothing_that_it_always_excludes`).

**Cost.** Where two sources of one tree are both kept up, what the later one lacks is for its owner alone until the earlier one's next night.

**Tests.** `test_a_source_that_is_given_another_name_opens_nothing` failed in all four ways before. `test_a_backup_by_hand_keeps_a_deleted_file_open` guards the other side.

**Left then.** Each other source is followed from the own source's last snapshot. So a file that is saved anew under a second name of the source, and moves under a third, is lost from sight. That needs the snapshots of all
sources merged by time, which was not tried. `test_a_source_that_is_renamed_twice_opens_nothing` expected the failure, and now passes. And a file stays open if it is closed and excluded on the very night of the new name. That cannot be told from
a second source that has never looked at it, for which `test_a_shared_mount_heeds_what_another_source_has_seen_closed` demands that it stays open.
