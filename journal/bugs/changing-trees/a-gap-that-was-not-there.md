# A gap that was not there

**Found by** one of 3,000 seeds of `simulate nights`. Its second night became a rescan, for "a gap since the last snapshot", and the simulation had made none. The cost was the rescan.

**Cause.** The order of the calls, as a debugger printed it, showed two leads opening the run. On Lustre a lead copies a long log into the store and clears it, before its first commit. The new lead read how far the copies went. The old one, which did not know of it, then copied and cleared more. So the log no longer continued from the place that the new one asked about.

**Wrong guess:** that one lead had left the log's registration changed.

**Fix.** After such an answer the lead reads the copies again, and asks again if they have grown. A true gap costs one more listing.

**Test:** `Lustre.WhatAReplacedLeadClearsWhileItsSuccessorOpensTheRunIsNoGap`. The seed draws otherwise by now.

**The second reading.** The pinned seed was an expected failure, and held nothing once the simulator drew otherwise. The test that replaces it stages the race itself, and asks for a night from the log. It is stricter.
