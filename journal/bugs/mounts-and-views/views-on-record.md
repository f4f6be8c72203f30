# A view is on record until it is released

**Found by** four testers, each in another way.

**How it showed.** After `join` or `abort --keep` had ended a run, a kill before the run opened, or a restart that unmounted the view, nobody released
it. With the manual's fixed name, every later night failed.

**The cause.** Only a run's parameters remembered a view, and a closed run was taken to have released it.

**The fix.** `ViewKeeper` notes a view in the ledger before it is made, and strikes it when it is released. Every backup releases what no open run
reads before it makes its own. The first design stopped there, and would have let a second command release the view of a first that was still
reading its list. So making and releasing happen in a turn, which its holder renews and which lapses after 8 s. A view that 0.3.0 left behind is
found through its run.

A tester found two faults in this: a command on a machine that lacks the view released it under a running run, and a slow release was killed 15 s
after the deadline. The first is now refused, and a release may take as long again as the night was.

A failed `--make-view` is followed by a release only if the last view's path showed nothing before: otherwise the name may be taken by somebody else's view. The release command is never stored, as that
would let whoever writes the ledger run commands.

**A kill inside `--make-view`** still leaked a view, since its path was printed into Sheaf's memory. It now goes to a file in the cache that the record
names, and the shell itself marks a success there. The next backup on that machine reads it. Taking the last line of a command that had not succeeded was the first idea,
but that may be any path that it logged, such as the source's, and the release command removes what it is given. A variable with a name for the view was
the second, and adds nothing to a fixed name.

**What is left, and why.** If the command itself is killed between making a view and printing its path, two histories that made different views look the
same to Sheaf, so no release can be right for both. A release command that spells the name out is safe. If the next making then fails, Sheaf says why.

**Tests.** `test_site_commands.py`.

**Later.** What was left open here is [mended](../../the-earliest-time-that-can-be-proved.md).
