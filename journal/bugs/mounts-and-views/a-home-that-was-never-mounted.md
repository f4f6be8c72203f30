# A home that had never been mounted was not saved

**Found by** a tester of connectors, under a real automounter with Debian's settings. Bob was never logged in at night, and every snapshot was `complete` without his home. The [first fix](a-home-that-could-not-be-mounted.md) only warned.

**Cause.** Without `browse_mode` the automounter's directory lists only what is mounted.

**Fix.** The table of mounts names the automounter's map. If that is a plain file, its keys join the listing, so Sheaf mounts and saves those homes. For any other map, an idle name in the listing shows that it browses, and so does `/etc/autofs.conf`. Without either sign, or if the map has a `*`, the directory is listed as `unlisted_mounts`, and the snapshot is `partial`.

**Not taken.** Calling the listing a failed one would keep the saved homes from being checked, and `forget` from thinning. Trying the names of all accounts for a `*` is a guess, and proves nothing.

**Costs.** With a `*`, no snapshot is `complete`: back up the server's export. A key that can no longer be mounted is an error until it is excluded. A `*` in a browsed map that is no file cannot be seen.

**Tests.** `Automounter.ListsTheNamesOfItsMapOrSaysThatItMayHaveMore`, on a tmpfs with an automounter's traits.
