# A stopped restore ended with a mix of two days

**Found by** a tester of the operator's tools, who stopped the restore of Tuesday, restored Monday, and resumed Tuesday. It was `complete`, with 1,169 of 3,000 files from Monday.

**Cause.** Checkpoints vouch for files that are done, and a resumed run looks only for their names.

**Fix** (`cli/restore_scratch.cpp`). A restore that may replace files notes that in the scratch, for each open restore of another snapshot whose target overlaps. The command that resumes such a run starts it anew.
Aborting it at once would end one that is at work on other paths.

**Cost.** One file that is fetched from another snapshot with `--overwrite` costs a stopped restore a second pass.

**Left.** A restore with another scratch leaves no note. The resumed run then mends the files in [its second pass](a-restore-that-stood-still.md), and reports the times of new directories that the other has finished as `inexact`. A run that is at work, or that `join` finishes, sees neither.

**Test.** `test_a_stopped_restore_starts_anew_after_that_of_another_snapshot` failed before.
