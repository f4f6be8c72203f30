# A rename above a crossed mount kept a backup from resuming

**Found by** a tester of sources. A backup with `--cross-mounts` was stopped, and a user renamed a folder with a mount below it. The next night asked "is it mounted here?", exited with 1 and saved nothing.

**Cause.** A resuming command looked for the run's mounts by their paths alone, though the walk follows such a rename.

**Fix** (`runner/vantage.cpp`). On the machine where the run began, a mount is still there if the same device of the same filesystem shows at a new path with the same last name. A joining machine must still see the first paths, since the files that it compares are found by those.

**Test.** `test_a_stopped_run_resumes_after_a_rename_above_its_mount`.
