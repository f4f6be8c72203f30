# Changes that leave no trace in the status

**Found by** a tester of contents, and in the project's own records.

**Narrowed.** tmpfs is hashed, so a mapping with `O_NOATIME` is seen. A file that was dirty or mapped is read again. An unknown filesystem is read twice.

**What is left cannot be mended without reading everything.** After `fdatasync` and a power cut, the file has new bytes and the old status, and is on a filesystem that tells no reader of the crash.
The same holds where a writer puts the mtime back on a filesystem with no ctime. Take two histories, one with the write and one without: every call but a read of that file answers alike in both.
So any run that is right in both reads the file, and since it cannot know which file, all of them. That is `--full`. Likewise a writer that stalls halfway for longer than any chosen pause cannot be told from one that has finished.

**Tests:** `test_a_change_that_leaves_no_trace_in_the_status_is_saved` and `test_half_of_an_update_whose_writer_stalls_is_not_saved`, which are expected to fail.
