# Two images that repeat ids and times

Both were leads of a tester of sources, and repeated at the first try.

**An unreadable new file had another file's bytes as its earlier version.** A btrfs image had been put back. btrfs counts inode numbers and generations up, so the new file had the id of a saved one.
btrfs tells each file's birth unasked. A record whose ctime is older than that is now taken for another file's, and the new one gets only what the last snapshot had under its name. ext4 and XFS draw their generations by lot.
The first fix believed any birth. A tester of it lost a renamed file's last copy on an overlay, where a copy-up keeps the id and moves the birth. So it holds on btrfs alone.
**Test:** `test_an_unreadable_file_gets_no_copy_of_one_that_had_its_id_before_a_rollback`.

**An overlay on a rebuilt EROFS image kept the old bytes, under `complete`.** An overlay's file is hashed unless its layer answers `FIEMAP`, as disks do. EROFS answers it too, and a reproducible image repeats numbers, sizes and times.
EROFS calls all its files immutable, and the overlay passes that on, so such a file is now hashed. A file that is immutable on a disk pays for that. One whose attributes alone were copied up (`metacopy`) is not told.
**Test:** `test_an_overlay_sees_other_bytes_in_an_image_whose_files_are_immutable`, on an ext4 image, so that it needs no tool for EROFS. EROFS itself was tried by hand.
