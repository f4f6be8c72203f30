# A network narrowed the windows

**Found by** testers of scale and of restores, on VMs and behind a relay.

**How it showed.** A default walk left idle servers 70% idle and more. A machine that joined over a slow link cut the whole run's pace to a third or less.

**Cause.** The window allowed a fifth more than the base, and packets alone wait longer than that. The delays of all jobs went into one mean, and the window was dealt evenly, so far walkers held shares that never reached the server.

**Fix.** A far server gets a larger allowance, and far jobs count for less ([the way to a server](../../the-way-to-a-server.md)). Mounts get only the second. [Soundings](users-beside-a-quick-server.md) have since replaced the first.

**Tests.** `Window.AnEvenNetworkThatSlowsDownUnderLoadIsNotTakenForAQueue`, `Governor.FarMachinesNeitherHoldBackANearOneNorFloodTheServer`.
