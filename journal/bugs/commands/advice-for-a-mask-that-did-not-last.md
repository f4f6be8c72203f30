# The advice for Lustre's mask did not outlast the failover

**Found by** a tester of connectors, on the mock. A summary advised `lctl set_param` without `-P`, and the next one a failover. That takes such a mask away, so the opens that are replayed are not logged. If the mask was set again before the next night, Sheaf took all opens for known.

**Cause.** The message was written apart from the manual, which has `-P`.

**Fix.** It prints the manual's command. Sheaf cannot read the mask from a client, so it still has to trust that it was in force during the failover.

**Test.** `test_lustre_mock.py` requires that command in the summary.
