# An open run of 0.7.0 was misread

**Found by** a trial of the upgrade, which killed 0.7.0 at many points of each command, and then repeated the command with the newer program. No release had it.

**How it showed.** A backup that 0.7.0 had left open made every later `backup` and `status` exit with "a record is cut short or malformed", at 34 of 43 points. A restore was worse. Its stored task that was to *compare* a large file was read as one that *fills* it, so the saved bytes were written over a user's 100 edits, without `--overwrite`. The restore then said that it had left the file as it was.

**Cause.** The work after 0.7.0 was written as a part of that release, so nobody raised the runs' revisions when a kind of task was put into the middle of its list, or when states gained fields. Once 0.7.0 counted as released, its runs passed for the present form.

**Mend.** Every kind of run has a new revision. An open run of 0.7.0 is refused by name, with the two ways on, as those of earlier releases are. Resuming it would have needed the old meaning of every record.

**Test.** `test_open_run_of_a_release.py` has an open backup that 0.7.0 itself wrote. Two of its three scenes fail on the code before; `abort` always worked.
