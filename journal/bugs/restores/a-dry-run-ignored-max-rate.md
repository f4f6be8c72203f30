# A restore's dry run ignored --max-rate

**Who found it.** A tester of the mend that had made dry runs obey the caps, in plain use.

**How it showed.** With `--overwrite if-changed --max-rate 4M`, the dry run read 76 MiB a second from the target, and the real restore 3.5.

**The cause.** Requests pay the throttle inside the target, but bytes are paid by the caller, and the dry run's `admit` was empty. The earlier test bound only `--max-ops`.

**The mend.** It pays for what it compares, as a restore does. Without a cap that costs nothing.

**The test.** `test_restore_dry_run_rate.py`.
