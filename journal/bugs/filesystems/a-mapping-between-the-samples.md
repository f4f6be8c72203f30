# A plain user missed a mapping in another's large file

**Found by** reading an earlier fix. To a user who may not write a file, the kernel shows all of its pages as cached, so looking for a mapping reads the file. A capture therefore looked at 32 places only. A writer that had mapped a page between them was not given its 2 s, and a half-done update was saved unlisted. That is a state which the file had, but the manual promises the wait.

**Fix.** Each range is searched once it has been read, and so is in memory. If another process has it mapped, the reader waits 2 s and reads it again, under the same version. Each walker waits once for a version. At first it waited for every range, and a tester's file of 300 MB was then never saved.

**Not taken.** Always waiting: a log that grows every second was then never saved.

**Costs.** One mapping for each range, for a plain user, of others' files that changed in the last two minutes.

**Test.** `test_a_plain_user_waits_for_a_writer_that_has_mapped_one_page_of_anothers_large_file`.
