# The deadline lies in the ledger

**Found by** testers of the cluster core and of administration.

**How it showed.** Last night's order to close cut tonight's run short. `sheaf limit` took the order away, and the night had no snapshot. With the
`backup` machine lost, the others read on through the day. `join --wait` waited past `--stop-at`, and a run that was killed while closing hung
the backup of a replaced source.

**The cause.** The time lived in the command, and the order to close among the caps, under the run's name.

**The fix.** The deadline has a key under the run's id. The lead works out from it when to wind down, and joined jobs stop at its end. A command
writes its own as it starts, and then keeps the earliest in place, so a second command cannot take the first one's away. `unlessStopped` bounds the
waits before and between runs. A closing run whose source is not as it was is published without it.

A tester also saw a night that only published last night's sealed run, and exited with 0. Such a run is now finished first, like a closing one.

Another found that a job which took over a driverless run counted on from the stage's start, and overran the deadline. The lead's record now carries the
run's time, and a lead with no driver believes its own clock about the idle time, if that lies inside the window.

**What it costs.** Two more reads of the ledger a second from the lead, and as many from a command with a deadline. Making a view or a list may overrun
the deadline by 15 s: without that, a short `--stop-at` would never open a run.

**Tests.** `test_deadlines.py`.
