# `abort --keep` published a view that had failed its check

**Found by** changing a read-only device during its backup, and by removing a bind-mounted snapshot of a real CephFS. The backup failed,
rightly. `abort --keep` then made a `complete` snapshot with bytes that the view never had, and later nights built on them.

**Cause.** The view was confirmed only when the last stage was planned, and nothing recorded that. `abort` has no source to ask.

**Fix.** The seal begins by confirming the view, and the run notes that. A run that ends without its source before then marks the
whole tree as pending, claims no proof, and hands on that all it has saved must be stored again. The rereading of `--full` does that,
narrowed to the run's stamps. The check before publishing stays.

**Cost.** What an aborted run has read from a frozen view is read and stored twice, also if the view was sound.

**Test:** `test_what_is_kept_of_a_view_that_has_failed_its_check_proves_nothing`.
