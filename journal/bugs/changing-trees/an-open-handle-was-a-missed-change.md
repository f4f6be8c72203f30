# `missed_changes` blamed the log for files that a job held open

**Found by** a trial of nights under faults and churn, where 3 to 10 came by themselves in a night. Five files that were held open and written gave 5, night after night. 0.7.0 does the same. Nothing was lost.

**Cause.** Where the rolling rescan's share is a stage, a difference was excused only by a record from after the cuts. A handle that was opened earlier has none.

**Fix.** A file that the log shows as open at the cuts is no missed change either.

**Test.** `test_a_write_through_a_handle_that_the_log_shows_is_no_missed_change`, which counted 1 before.
