# Summaries and `status` tell the truth

**Found by** testers of the cluster core and of administration.

**How it showed.** A resumed run that was aborted had read 18 quintillion files. One that stopped while etcd was down had saved none. Root's
`status` missed the check of root's timer.

**The cause.** The summary subtracted a survey from a record that lacked the last stage, and fell back on the counts from before the command. The
timers and a login shell had different caches.

**The fix.** The command keeps the last counts that it was told. Root's checkpoints go to `/var/cache/sheaf` by default.

**Tests.** The first three of `test_run_control.py`.
