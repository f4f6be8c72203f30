# A command finished yesterday's run, and saved nothing of the day

**Who found it.** Three testers of 0.7.0, on real processes. One of them played an administrator's month by the manual alone. 0.6.0 had it too.

**How it showed.**

- A reboot stopped Monday's backup. Tuesday's command finished it in 2 s, said `complete`, and exited with 0. It lacked 100 of Tuesday's 400 edits, and on Wednesday every project was late.
- A backup by day was still at work when the timer's command joined it. The day's deadline ended both, after 7 of the night's 100 s.
- A resumed run ignored `--first`, with no word.

**The cause.** A command took any run that it had driven to its end for its own. Only a run that was stopped in its seal, or while it wound down, was followed by another.

**The mend.** One loop in `runner/backup_night.cpp` decides on every further backup of a command. It goes on to a plain backup of its own, with a new view, if the finished run began over ten minutes before the command, or if another command's deadline cut it short. An eighth of its night must be left. If that deadline only stopped the jobs, the command starts them again. `abort --keep` still ends both. `join --wait` follows to the new run, and so waits a minute in vain after a long run that it has joined late. A resumed run names each option that it does not take.

| Test of freshness | Verdict |
|---|---|
| None: always go on | Ctrl-C and a repeat would cost a whole rescan where there is no log. |
| For how long the run has stood still | A run from the morning that the timer joins has never stood still. Nor has one that was resumed a day later, stopped, and resumed at once. |
| **When the run began** | Chosen. That is the time which its snapshot gets. |

The counters tell that a run has wound down, but not whose deadline it was, and the deadline's record goes with the run. So each driving command notes an earlier deadline as it sees one. It looks twice a second, and so misses one that closes the run within that time of its joining. It then exits with 4, as before.

**The cost.** A second snapshot after a resume, and without a log a second rescan. A backup without a deadline reads one more key of the ledger twice a second.

**The tests.** `test_resuming_later.py`. It kills a night at each of its checkpoints in turn, with and without a log, and gives the next command a day later.

**A second reading.** A test in `test_late_machines.py` wanted the joiner's snapshot to be the command's, which was this bug. It now wants two, in their order. That change was less strict in one point: `complete` was then asked only of the second snapshot, though the first shows whether the old run took the new deadline. Only the joiner's exit code covered that. Now it is asked of both.
