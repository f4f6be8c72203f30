# A closed pipe, and SIGTERM to all

**Found by** a tester of administration, and one of the tools.

**How it showed.** `backup --json | head -1` died of SIGPIPE. SIGTERM to every process, as a batch system sends it, killed the jobs before their
checkpoint. A small restore, which runs in the command itself, died of either signal and ignored `--stop-at`.

**The cause.** Jobs ignored only SIGINT, nobody ignored SIGPIPE, and signals were caught only while jobs ran.

**The fix.** Jobs and walkers ignore both, and leave it to their command. SIGPIPE is ignored while a run is driven, and all along in `backup` and
`join`. A run in memory is stopped like any other wait.

**Tests.** The last three of `test_deadlines.py`.
