# A test could kill another test's command

**Found by** reading the tests' harness, after `top` had shown that pids start over within a minute: `pid_max` was 32,768, and every thread takes one.
No failure was traced to it, since the victim only dies of SIGKILL.

**The cause.** Each command that a test starts leads a session. At its end the test kills the members of all those sessions, also of a command that it waited for minutes ago.
By then the number can be that of another worker's backup, MinIO or etcd. With 60 such leaders alive, each late kill had about one chance in 500 of hitting one.

**The fix.** The kernel gives out no pid that still names a session. So once a command has been waited for, a process with its pid proves that its session has ended. So does an empty list. `Background` remembers either, and signals nothing after that.
Leaving the leader a zombie would also reserve the number, but tests use `Popen`'s own `wait` and `poll`, which reap it.

Sheaf itself signals only children that it has not reaped, and `simfs down` asks a lock for the pid.

`tests/system/project/test_harness.py` hands a pid out twice, in a namespace of its own. It fails without the fix.
