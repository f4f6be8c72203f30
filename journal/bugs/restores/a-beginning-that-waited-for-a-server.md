# A dead simfs server put off the beginning of `--overwrite`

**Found by** a tester of the connectors. With one server down as the restore started, 8 of 8 files that users edited on the others were replaced, with exit 0. It was a regression of the probes on each server's clock.

**Cause.** The beginning was what the probes showed, and they were made only once all servers answered. A stop meanwhile left no record.

**Fix.** Each reading is taken back to the moment before the first call, by this machine's monotonic clock. The time is taken after the answer, so an error makes the beginning earlier, and only keeps more. A probe that took over 20 ms is repeated, at most twice.
Before the probes, a symlink is left among the temporary files. If no record follows, the next attempt takes its stamp for the beginning.

**Cost.** Three more requests, and under load up to three probes on each server.

**Test.** `test_a_server_that_is_away_does_not_put_off_the_beginning`. Both cases failed before.

**A test that forgot this.** `test_new_work_is_kept_on_a_server_whose_clock_is_behind` damaged its files just before the restore, and failed when all three probes lagged. It now damages them with the servers' clocks two minutes back. So it can also require them to be mended below another mount.
