# A restore in place needed room for all its large files, and trusted inode numbers

**Found by** a tester of mishaps.

**Room.** Every large file was filled in the staging area before any got its name, so a disk that was over half full could not be rolled back, and was left full. Those that replace
another now wait in a table. Each round fills as many as half of the free room holds, at least one, and publishes them. The room is measured in the round, at the file's directory, so project quotas
and other mounts count. Publishing each file from its last task was not built: a late walker could still be writing to it.

A tester then showed that new large files took the room which a grown file was about to free. In place they now take turns too, after those that free room.

Small files are staged in batches of 8 MiB. A batch that finds the target full names what is whole, and tries the rest again, at last alone in its process.

A replaced file with several names freed its room only in the stage of the links, so those needed room twice. Moving that stage into each round would let a late walker
split the links again. So it stays where it is, and has the last word, and a file that gets its name also takes at once those of its first 1,024 other names that
are to be replaced. `test_a_restore_in_place_needs_no_room_for_all_files_with_several_names` and `RestoreOver.AFileThatALateTaskReplacesGetsItsLinksAgain` show both halves.

**Ids.** An overlay and sshfs number an object anew once the kernel has forgotten it, and the restore took its own directories for others. On overlays and unknown types a directory's id is now a
hash of its path, and a handle is checked by type, and by owner if the restore made it. File numbers are compared only while both files are open. Path ids for files too were the first idea, but they would hide the hard links of
FUSE filesystems that have true numbers.

**Cost.** Three more stages for each round; a disk that is 90% full takes about 20 rounds.

**Tests.** `test_the_room_that_replacing_frees_serves_the_files_that_were_lost`, `test_a_restore_in_place_needs_room_for_little_more_than_one_file` and `test_a_target_that_numbers_its_directories_anew_gets_every_file`.
