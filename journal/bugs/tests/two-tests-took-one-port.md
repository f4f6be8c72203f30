# Two tests took one port

**Found by** a full run of `.ci/run`: a MinIO of the sanitized tests did not start, as its port was "already in use".

**Cause.** `free_port` probed a random port and let it go, and the server bound it up to a second later. Meanwhile any other test could draw it, and so could `simfs up`,
whose range overlapped. Which of them it was is not known. More tests side by side had made that likelier.

**Fix.** Servers now take ports below those of simfs, and each is claimed by the name of an abstract socket, which every test process sees.

**Test.** `test_ports.py` has another process draw the very port that this one was given. It fails without the claim.
By hand, 30 processes that each drew 90 ports at once got none twice; before the fix they did.
