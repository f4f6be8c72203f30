# Nights that ended without a snapshot

**Found by** testers of 0.7.0 who played a site's hooks, its limits on processes, and a time service.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A list command started its tidying with `&`, and the backup waited for that. The list of open files did the same. | Its pipe was read to the end. | Once the command has ended, only what is in the pipe is read. | `test_a_list_ends_with_its_command_though_that_leaves_a_job_running` |
| A list took longer than the night, so the run never began. | Its limit was 12 hours. A named pipe had none. | It gets half of the time that is left, and a rescan the rest. | `test_a_list_that_hangs_is_given_up_in_time_for_a_rescan` |
| The clock was set back, and the run read on until its command stopped it. | The command goes by the steady clock, and the lead went by the wall's. | Within one deadline, a lead's time never runs slower than its steady clock. | `Terms.AClockThatIsSetBackGivesTheNightNoMoreTime` |
| With too few descriptors for all walkers, no night from the log ended. | The rolling rescan needs walkers of its own, and the stage's idle ones never made room. | They go after 2 s of that, and come back with their next shard. | `test_a_night_from_the_log_ends_with_the_descriptors_that_it_gets` |

By reading, the worker that watches a joiner's mounts did not pass on `isHeldUp`, `noteStall` and `serverOf`. So a joiner's hung call could hold up the winding down. It now does; no test shows that.

**Other options.** The command could move the deadline when its clock steps. But a lead on a joining machine counts on by itself, and would then end early by the whole step. Going by the steady clock alone would let a night run into the day after a machine's suspension. A process could be kept in reserve for the rescan, but every job would pay for it.

**Cost.** A list that needs over half of the night is now given up. A job that is short of processes works in one lane at a time.

**Mended later:** [a slow link and a large backlog](a-slow-link.md), and [a lead that begins after the clock's step](seeded-deadlines.md).

**The second reading.** The test of a command that hangs lost its case of `--changes-command`, which asked for no snapshot. Its replacement asks for a complete one, and still for the end of the children. Its night has 30 s instead of 1 s, which the rescan needs; so no test has a list that hangs when no time is left at all.
