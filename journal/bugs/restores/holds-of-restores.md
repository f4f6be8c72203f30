# Restores that were not held

**Found by** a reader of this journal, and a tester of the cluster core.

**How it showed.** `forget --prune` took the snapshot from under a small restore. And of two machines that ran the same command, each to its own disk, the first to end released the other's hold.

**The cause.** A small restore has no run, so nothing could release its hold after a kill, and it placed none. A large one's hold was named by the command alone.

**The fix.** A small restore's hold has a name of its own and lapses after a day, so neither a kill nor keys that may not delete keep a snapshot for good. It is
placed if the store takes it within 10 s. A large one's is named by the host and the target's root too, and that name is stored with the run. A tester then showed that another machine which
finishes the same target left the first one's hold, so the name lies in the target's record too.

**Cost.** A small restore writes and removes two objects, and lists one source's snapshots.

**Tests.** `test_a_small_restore_keeps_its_snapshot_from_being_forgotten`, `Hold.ABriefOneThatIsLeftBehindLapses`, `test_the_same_restore_on_another_disk_leaves_this_one_its_hold`,
`test_a_restore_that_another_machine_finishes_leaves_no_hold`.
