# Outages gave exit 1, and a hung mount outlasted the deadline

**Found by** a reader of the manual, and a tester of the cluster core.

| How it showed | The cause | The fix |
|---|---|---|
| A command that was starting, or a small `check` or `verify`, exited 1 when a server was away | Only jobs knew such a fault as resumable | Exit 4, for every command that has runs |
| With a hung store, target or scratch, a command never ended, though it had `--stop-at` | A blocking call cannot be cancelled, and the command waited for it | A thread ends the process, once it is 15 s past its time and has been held for 15 s |
| The hung view of an open run held up all sources, and a hung source held up `abort` | Only `backup` looked a path up on a thread that can be left behind, and only the source's | Both do so |

At first that thread also ended a command whose output waited for a pager, as a tester found. A full pipe now counts as no hang.

Waiting at the start was not built: a mistyped address would then never fail. A ledger's directory that is empty still gives exit 1, as the command cannot tell
a mount that is missing from a ledger that is lost.

**What is left.** Without `--stop-at`, a command waits for a hung mount as any program does.

**Tests.** `test_outages.py` and `test_hung_mounts.py`.
