# A slow store emptied the reason of a failure

**Found by** a tester with a store that took 0.4 s for each write.

**How it showed.** `status` said that a backup had failed, with an empty reason.

**Cause.** With etcd the message goes to the store, which is given a second. Only an error was replaced by a pointer to the log, and a timeout was not.

**Fix.** A timeout gives that pointer too.

The same tester saw `forget` and `hold` exit with 1 while the store was down or full, since only commands with runs were listed for 4. They now exit with 4. Commands that only read, such as `snapshots`, still exit with 1, and the manual now says which do what.

**Tests.** `stores/test_outages.py`.
