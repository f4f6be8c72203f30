# Second backups and list commands: faults that their fixes brought

**Found by** a tester who tried to break three fixes before their release. The first two rows were found by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An import with `--time` that was resumed an hour later added a snapshot of the old tree, dated now. It hid the later imports. | [The command's own backup](a-command-that-only-finished-anothers-run.md) followed any old run. | None follows a run with the very date that the command asks for. An age, such as `30d`, names another date by then. | `test_an_import_that_is_resumed_a_day_later_makes_one_snapshot` |
| A repeated `--changes FILE` rescanned everything. | The own backup read the spent list. | None follows if the file still has the time that it had when the run read it. | `test_only_a_new_list_file_calls_for_a_further_backup` |
| A list that went through `tee` had no end. | [Reading stopped with the shell](nights-without-a-snapshot.md), which ends before its filter. | It goes on to the pipe's end, or until that has been quiet for 5 s. | `test_a_list_is_read_on_through_a_filter_that_outlives_its_command` |
| A night that had read 200 files reported 0. | The second backup's report replaced the first. | The work, the stages and the seconds are added up. | `test_the_summary_counts_the_work_of_both_backups` |

**Costs.** A job that a list command leaves running with the pipe open delays the backup by 5 s. A filter that is silent for longer after the command's end still has its list cut, and the night rescans.

**Left as it is.** The metrics of the last snapshot tell of that snapshot alone.

**Changed test.** `test_only_an_old_run_is_followed_and_by_a_plain_backup` gives `--time` an age in place of a date.
