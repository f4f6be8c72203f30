# A mount showed a damaged file as one hole

**Found by** a tester of the ways of reading, from the code.

**How it showed.** If a large file's record was sound and the rows of its chunks were lost, the mount gave it no blocks. `tar --sparse` reads nothing of such a file, so it would archive zeros without an error.

**Cause.** The count of blocks passed over damage, trusting that a read would tell of it.

**Fix** (`browse/mount.cpp`). What cannot be counted is taken to be all data.

**Test.** `test_a_file_whose_chunk_rows_are_lost_does_not_pass_for_a_hole` loses each segment in turn.
