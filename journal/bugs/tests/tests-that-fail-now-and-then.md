# Tests that failed now and then, or skipped in silence

**Found by** CI, which refused a whole change for it.

**`Writers.LongWriteTearsNoCopy`** demanded that at least one of 1,500 captures be accepted beside a writer that rests for under 1 ms. Under a
sanitizer on a busy machine each capture takes longer than that, so all were rightly called busy. The test was wrong: no promise says that
such a file is saved. Its two siblings with mappings had the opposite fault, and passed with no capture accepted at all.

The 1,500 captures stay as they were. After them, 100 more repeat until they are accepted, and the writer comes to rest between two rounds while
those are under way. So each of the three tests now judges at least 100 accepted copies, also across the moment at which the writer stops, and
waits for that event and not for luck. The old test with mappings judged next to none: 0 to 3 of 1,500.

**`test_stop_at_closes_the_run_on_joined_machines_too`** failed once at a load of over 100. It demanded exit 0 of `join`, which exited with 4 and printed the summary.
That is what `join` must do when no job of a driving command is in the run as it ends; presumably that job had not yet connected, in a night of 4 s. The test now
accepts just the two right outcomes: exit 0 with no summary, or exit 4 with an `incomplete` one.

**Skips.** A test that needed root or a mount was skipped even with `CI` set, and ctest does not show a skip of GoogleTest's. Now
`tests/conftest.py` turns every skip of a system test into a failure under `CI`, but for Lustre, CephFS and the guest, and `./dev` names the
skips of the C++ tests.
