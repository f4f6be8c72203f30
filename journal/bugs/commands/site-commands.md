# One function runs the site's commands

**Found by** a reviewer of the code, and a tester of stores.

**How it showed.** `--changes-command` saw the password and the S3 keys. It, and a `credential_process`, could hang past `--stop-at` in silence.

**The cause.** There were three ways to run a command, two of them `popen`.

**The fix.** `base/site_command.cpp` runs them all: without secrets, under a limit, and in a process group that is killed when the wait is given up.
At a terminal the command stays in the foreground group, since it may ask for a code. While keys are being renewed, other requests use the old ones.

**What it costs.** A list's command that needs AWS keys must now fetch its own.

**Tests.** `test_site_commands.py`.
