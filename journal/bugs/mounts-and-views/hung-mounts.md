# Mounts that hang

**Found by** testers of the cluster core and of administration, who stopped a FUSE server.

**How it showed.** A lead whose ledger or store hung was never replaced. A joiner with three jobs and a hung source stalled the run beside an idle,
healthy machine. One source's dead server left every other configured source without a backup.

**The cause.** Heartbeats went on while a call was out, so nothing looked wrong. Speculative copies went to the hung machine's other jobs.

**The fix.** Every blocking call passes through `offload`, so its oldest one tells of any hung mount. After 15 s the job says so, and all jobs of its
command count as unhealthy: they lose their shards and the lead's role if another machine is well. The patience doubles, so work that is merely slow
everywhere still ends. A limit on the lead's own steps was the first idea, but some of those rightly take minutes.

A source's path is looked up on a thread that can be left behind. A run that cannot reach a server and stands still gives way to the other sources, and has a
second turn; sources with an open run go last.

**What it costs.** A call that takes over 15 s, such as a recall from tape, moves work between machines a few times.

**Tests.** `test_hung_mounts.py`.
