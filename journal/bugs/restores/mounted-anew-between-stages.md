# A restore never ended if its target was mounted anew between two stages

**Found by** `./dev shake`, in one run of eight. Holding the restore at each of its checkpoints in turn then showed it every time, at the last two before the files.

**Cause.** A walker that notices a lost mount ends at its next report. But that note belonged to the stage, and a walker that had nothing more to report forgot it. It kept the old root, which has no mounts below it. In the next stage the table of mounts looked right again, and each file's refusal counted as a server's outage, so the files were tried for ever.

**Fix.** The note lasts as long as the walker's process, which begins no further stage.

**Test.** `test_a_restore_in_order_finds_its_paths_in_a_target_that_was_mounted_anew[planning]`, which hung before.
