# One bad sector or bit stopped everything

**Found.** A reader of the design, and testers of stores and of the field. EIO on one object ended a restore or a check;
a flipped bit in the config's version locked the repository; a leftover of rclone hid a pack and the ledger's note;
`check` passed with every twin gone; `--repair --from` mended nothing of a pack that the other side had pruned.

**Cause.** Only missing or unauthentic bytes counted as damage, only the latest name was tried, and a pack was mended
whole or not at all.

**Fix.** An object that gives EIO three times, while the config can be read past the page cache, is damaged. A config
that calls itself newer than its twin is damaged. Readers try every well-formed copy of a pack, and every note of the
ledger. A missing twin of a manifest or segment of format 2 is a problem. A repair takes each block from the side that
has more of it.

**What did not work, and what is left.** The first version proved the disk by a config that came from the page cache,
and a tester of sources showed that an outage of two seconds was then recorded as damage. A tester of the core showed
that EIO from a mount that reconnects ended the night; it is now waited for, for up to two minutes.

**Tests.** `DirectoryStore.ABadSectorIsDamageOfItsObjectButADeadDiskIsNot`,
`DirectoryStore.AWriteToAMountThatReconnectsCanBeRepeated`, `tests/system/upkeep/test_mending.py`.
