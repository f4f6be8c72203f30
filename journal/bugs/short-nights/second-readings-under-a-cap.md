# Under a cap, young files were all begun and none was finished

**Found by** a trial that stops a backup with `--max-rate` after six seconds. One time in three it had saved nothing, with either signal.

**The cause.** Not the signal. A young file is read twice, and paid for its second reading at the end of the queue, behind the first readings of every
other file in flight. So a walker finished its first file only after it had begun about 30, and a stop lost them all. Now and then one got ahead.

**The fix.** `Throttle::takeAhead` books work that has begun as a debt, which is paid before the queue moves. It still waits for the credit, so the cap holds.
The trial now saves 10 files each time, of the 12 that the cap allows.

**Test.** `test_under_a_cap_young_files_are_saved_one_after_another`.
