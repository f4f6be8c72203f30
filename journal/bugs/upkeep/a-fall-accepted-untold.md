# `forget --force` accepted a fall that nobody had been told of

**Found by** a tester of the operator's tools. One source had fallen, and the message advised `--force`. Another had been wiped by accident, and none of its snapshots was due yet.
Later plain runs dropped all that had its files.

**Cause.** The flag went to every source.

**Fix.** It needs `--source` if it could concern two, the message spells that out, and a run says what it has accepted.

A lead that `--keep-last` drops the last complete snapshot for partial ones was unreal: `Retention.NoRunOfOtherNights…` tries every series of five.

**Test.** `test_force_accepts_no_fall_that_was_not_named`.
