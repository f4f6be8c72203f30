# A resumed run kept another command's `--time`

**Found by** a tester of resumed runs.

**How it showed.** `backup --time 2020-01-01` was stopped. A plain `backup` took the run up, and published that night's tree under the old date, where retention
then dropped it.

**Cause.** `--time` was not among the options that a resuming command must repeat.

**Fix.** It is compared now. Comparing the dates alone would refuse `--time 2d` typed twice, so the same age counts as the same option too.

**Test.** `test_a_run_that_was_given_a_time_goes_on_only_with_that`.
